package admin

import (
	"context"
	"io"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/transport"
)

// newRuntime returns the clock and the network of one command, and a function that releases them. Tests replace it.
var newRuntime = func(ctx context.Context, key identity.PrivateKey) (control.Runtime, func() error) {
	client := transport.NewClient(key, nil)
	return control.SystemRuntime{Context: ctx, Call: client.Call}, client.Close
}

// runCommand calls command for the collector's node of cfg, once its files have the format of this release.
func runCommand(ctx context.Context, output io.Writer, cfg *config.Config, command func(*control.Node) error) error {
	key, err := config.LoadKey(cfg.IdentityKey)
	if err != nil {
		return err
	}
	if err := migrate.CheckRunningNode(cfg); err != nil {
		return err
	}
	if err := migrate.ImportInstalledFiles(cfg); err != nil {
		return err
	}
	runtime, closeRuntime := newRuntime(ctx, key)
	defer func() { _ = closeRuntime() }()
	return command(&control.Node{Files: installed.Open(cfg), Runtime: runtime, Key: key, Slot: cfg.NodeIndex, Output: output})
}

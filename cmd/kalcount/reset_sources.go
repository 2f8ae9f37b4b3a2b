package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// A relay looks for a reset once a second.
const resetTimeout, resetPollInterval = 10 * time.Second, 200 * time.Millisecond

func newResetSourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-sources --config FILE",
		Short: "Apply a change of the daemons that feed a relay",
		Long: `Make a running relay reload sources, source_count, source_mode and event_types from its configuration, and wait for that.
A change of the sources costs the relay each round that has started and has no report.
The command also deletes the number of daemons that a release up to v0.3.0 has learned.`,
		Example: "  kalcount reset-sources --config myrelay/config.toml",
		Args:    cobra.NoArgs,
	}
	return runWithConfig(command, []config.Role{config.Relay}, func(cfg *config.Config, _ []string) error {
		statePath := filepath.Join(cfg.StateDirectory, relay.SourcesName)
		// An earlier reset that the relay is still applying must not confirm this one.
		wasReady := waitForRelayFile(command.Context(), cfg, statePath)
		// The relay notices the removal of the last file.
		for _, path := range append(migrate.ListSourceCountPaths(cfg), statePath) {
			if err := removeDurably(path); err != nil {
				return err
			}
		}
		if !wasReady || !waitForRelayFile(command.Context(), cfg, statePath) {
			return fmt.Errorf("the running relay has not reloaded its sources within %s: restart it", resetTimeout)
		}
		text := "Rounds now need no daemon."
		if names := cfg.ListSources(); len(names) > 0 {
			text = fmt.Sprintf("Rounds now need these sources: %s.", strings.Join(names, ", "))
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), text)
		return err
	})
}

// waitForRelayFile reports whether, within resetTimeout, the file at path exists or no relay serves the status socket.
// Each connection to that socket makes the relay look for the file.
func waitForRelayFile(ctx context.Context, cfg *config.Config, path string) bool {
	for deadline := time.Now().Add(resetTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(resetPollInterval) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
		if connection, err := unixsocket.Dial(ctx, cfg.GetStatusSocket()); err == nil {
			_ = connection.Close()
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
	}
	return false
}

// removeDurably takes a missing file or directory for no error.
func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := storage.SyncDirectory(filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
)

const runFileSyncInterval = time.Second

// sourceDeclarer reads a relay's declared sources from its configuration, and keeps their run files.
type sourceDeclarer struct {
	key     identity.PublicKey
	groupID int
	logger  *slog.Logger

	mutex  sync.Mutex
	config *config.Config
	// err is that of the latest update of the run files.
	err error
}

// declare creates the run files of the sources in cfg, and returns their declaration.
func (d *sourceDeclarer) declare(cfg *config.Config) (relay.Declaration, error) {
	learnedCount, err := installed.Open(cfg).ReadSourceCount()
	if err != nil {
		return relay.Declaration{}, err
	}
	declaration := relay.Declaration{EventTypes: cfg.EventTypes, LearnedCount: learnedCount}
	for _, name := range cfg.ListSources() {
		declaration.Sources = append(declaration.Sources, stream.FormatSource(name, stream.FormatKey(d.key[:])))
	}
	d.mutex.Lock()
	d.config = cfg
	d.mutex.Unlock()
	d.syncRunFiles()
	return declaration, nil
}

// reload declares the sources that the file of running, the relay's configuration at its start, has now.
func (d *sourceDeclarer) reload(running *config.Config) (relay.Declaration, error) {
	cfg, err := config.Load(running.Path)
	if err == nil {
		err = cfg.RequireRole(config.Relay)
	}
	if err != nil {
		return relay.Declaration{}, err
	}
	// The socket moves only at a restart.
	cfg.EventSocket = running.EventSocket
	return d.declare(cfg)
}

func (d *sourceDeclarer) syncRunFiles() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := installed.Open(d.config).SyncRunFiles(d.key, d.groupID)
	if err != nil && d.err == nil {
		d.logger.Error("cannot update the run files beside the event socket", "error", err)
	}
	d.err = err
}

// keepRunFiles creates removed run files again, until ctx ends.
func (d *sourceDeclarer) keepRunFiles(ctx context.Context) {
	ticker := time.NewTicker(runFileSyncInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			d.syncRunFiles()
		}
	}
}

// addProblem reports run files that cannot be updated.
func (d *sourceDeclarer) addProblem(health node.Health) node.Health {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.err != nil {
		health.Problems = append(health.Problems, node.Problem{
			Kind: node.StorageFailing, Description: fmt.Sprintf("The run files cannot be updated: %v.", d.err),
			Action: "Let the relay write to the directory of its event socket. A daemon without a run file costs each round.",
		})
	}
	return health
}

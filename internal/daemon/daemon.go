// Package daemon runs a relay, keeper or tally on the real clock, disk and network.
package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keyexpiry"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/reload"
	"github.com/kalvane/kalcount/internal/service"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/tally"
)

// Options lets the test network inject faults. The kalcount command sets only a keeper's Logger and WrapRuntime.
type Options struct {
	// Logger replaces the default, which writes text to standard error at the configured level.
	Logger *slog.Logger
	// Dial opens connections to collectors.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapListener receives a collector's TLS listener, and no other.
	WrapListener func(net.Listener) net.Listener
	WrapStore    func(node.Store) node.Store
	// WrapRuntime receives a runtime whose Exit exits the process with status 1.
	WrapRuntime func(node.Runtime) node.Runtime
	WrapServer  func(node.Server) node.Server
	// Masker replaces the one that draws noise from the operating system's generator.
	Masker node.Masker
	// DrawNoiseSeed replaces the tally's, which reads that generator too.
	DrawNoiseSeed func(protocol.RoundID) [32]byte
	WrapRoundKeys func(node.RoundKeys) node.RoundKeys
	// Settings is the result of Config.LoadSettings, for nodes that share their files. Later changes are reloaded.
	Settings *node.Settings
}

// daemon is one running node.
type daemon struct {
	config      *config.Config
	options     Options
	logger      *slog.Logger
	settings    *reload.Watcher
	runtime     *system.Runtime
	environment *node.Environment
	descriptors system.DescriptorBudget
	services    *service.Group
	// replicator is nil on a relay.
	replicator *control.Replicator
	// roundKeys is nil unless the node is a keeper.
	roundKeys *keystore.RoundKeys
	keyEraser keyexpiry.Eraser

	corruptLogCount atomic.Int64
}

// Run runs one node until ctx ends, and returns nil after a clean stop. One process may run many nodes.
func Run(ctx context.Context, cfg *config.Config, options Options) (err error) {
	d := &daemon{config: cfg, options: options, logger: options.Logger}
	d.descriptors = system.DivideOpenFileLimit(cfg.MetricsListen != "")
	if d.logger == nil {
		d.logger = system.NewLogger(cfg.LogLevel)
	}
	// Start-up is not interrupted: a relay that has consumed its checkpoint must get to write the next one.
	services, nodeContext := service.NewGroup(ctx, d.logger)
	d.services = services
	hasStarted, stopStartWatch := false, func() {}
	if cfg.Role == config.Keeper {
		d.keyEraser = keyexpiry.Eraser{Config: cfg, Logger: d.logger, Dial: options.Dial, RawClock: system.OpenRawClock(d.logger)}
		stopStartWatch = d.keyEraser.WatchStart(ctx)
	}
	defer func() {
		stopStartWatch()
		hasFailedToStart := err != nil && !hasStarted
		err = errors.Join(err, services.Stop())
		if hasFailedToStart && cfg.Role == config.Keeper {
			err = errors.Join(err, d.keyEraser.EraseKeysAfterFailedStart(ctx, err))
		}
	}()

	if err := d.openEnvironment(); err != nil {
		return err
	}
	if cfg.Role == config.Keeper {
		d.roundKeys, err = d.openRoundKeys(ctx)
		if d.roundKeys == nil {
			return err
		}
		d.services.AddCloser(d.roundKeys.Close)
		d.roundKeys.SetCorruptionHandler(d.reportCorruption)
	}
	start := d.startCollector
	if cfg.Role == config.Relay {
		start = d.startRelay
	}
	machine, err := start(nodeContext)
	if err != nil {
		return err
	}
	hasStarted = true
	stopStartWatch()
	if keeperMachine, isKeeper := machine.(*keeper.Keeper); isKeeper {
		go d.keyEraser.ClearEscrowMarks(nodeContext, keeperMachine)
	}
	d.logger.Info("started", "role", cfg.Role, "public_key", d.environment.Key.Public(), "version", status.GetVersion())

	stop := func() { services.Cancel(nil) }
	if tallyMachine, isTally := machine.(*tally.Tally); isTally {
		stop = func() { tallyMachine.Drain(func() { services.Cancel(nil) }) }
	}
	defer context.AfterFunc(ctx, stop)()
	d.services.Go(func() { d.settings.Run(nodeContext, d.environment.Wake) })
	d.runtime.RunSteps(nodeContext, machine, d.environment.Now)
	d.logger.Info("stopping")
	if cause := context.Cause(nodeContext); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

// buildReport adds what the daemon knows to a role's health.
func (d *daemon) buildReport(health node.Health) *status.Report {
	health.Problems = slices.Concat(health.Problems, d.settings.ListProblems())
	return &status.Report{
		Role: d.config.Role, PublicKey: d.environment.Key.Public(), Version: status.GetVersion(),
		Health: health, CorruptLogCount: d.corruptLogCount.Load(),
	}
}

// wrap returns value itself if wrapper is nil.
func wrap[Value any](wrapper func(Value) Value, value Value) Value {
	if wrapper == nil {
		return value
	}
	return wrapper(value)
}

package daemon

import (
	"context"
	"time"

	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/relay/eventsocket"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/worker"
)

const (
	stopPollInterval = 20 * time.Millisecond
)

// inputDrainTimeout bounds a stopping relay's wait for a connection that it cannot read to its end. A test raises it.
var inputDrainTimeout = time.Second

// startRelay opens every listener first. Creating the relay consumes its checkpoint, so nothing may fail after that.
func (d *daemon) startRelay(ctx context.Context) (node.Machine, error) {
	socket, err := eventsocket.Listen(ctx, d.config, d.environment.Key.Public(), d.logger)
	if err != nil {
		return nil, err
	}
	d.services.AddCloser(socket.Close)
	declaration, err := socket.DeclareSources(d.config)
	if err != nil {
		return nil, err
	}
	listeners, err := d.services.ListenForStatus(ctx, d.config)
	if err != nil {
		return nil, err
	}
	countRestores, err := system.OpenRestoreCounter()
	if err != nil {
		return nil, err
	}
	masker := d.options.Masker
	if masker == nil {
		masker = worker.NewMasker(worker.DrawNoiseSeed)
	}
	d.environment.RawClock = system.OpenRawClock(d.logger)
	machine := relay.New(d.environment, relay.Options{
		Masker: masker, NetworkBackup: installed.Open(d.config), LossMarkers: eventsocket.LossMarkers(d.config.EventSocket),
		LockID:      system.IdentifyLock(d.config.StateDirectory, d.environment.RawClock.BootID),
		Declaration: declaration, ReloadDeclaration: socket.ReloadSources, CheckOrphanedDaemons: socket.CheckOrphanedDaemons,
		CountRestores: countRestores,
	})
	d.services.Go(func() { socket.KeepRunFiles(ctx) })
	hasShutDown := make(chan struct{})
	d.services.Go(func() {
		<-ctx.Done()
		for {
			select {
			case <-hasShutDown:
				return
			case <-time.After(stopPollInterval):
				machine.ObserveClock()
			}
		}
	})
	// Closers run in reverse order: stopping sources finish, the relay reads the rest of its input, the listeners close, the relay
	// writes its checkpoint, and then its tasks end.
	d.services.AddCloser(d.runtime.StopTasks)
	d.services.AddCloser(func() error {
		defer close(hasShutDown)
		prepared := make(chan struct{})
		machine.PrepareShutdown(func() { close(prepared) })
		<-prepared
		return machine.Shutdown()
	})
	d.services.ServeConnections(socket, machine.ServeConnection)
	d.services.ServeStatus(listeners, d.descriptors.Metrics, func() *status.Report { return d.buildReport(socket.AddProblems(machine.GetHealth())) })
	d.services.AddCloser(func() error { return socket.Drain(inputDrainTimeout) })
	d.services.AddCloser(func() error {
		for signaledAt := d.environment.Now(); machine.HasStoppingSource(signaledAt); {
			time.Sleep(stopPollInterval)
		}
		return nil
	})
	return machine, nil
}

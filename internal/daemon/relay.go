package daemon

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"os/user"
	"strconv"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"github.com/kalvane/kalcount/internal/worker"
)

const (
	stopPollInterval = 20 * time.Millisecond
	// inputDrainTimeout bounds a stopping relay's wait for a connection that it cannot read to its end.
	inputDrainTimeout = time.Second
)

// startRelay opens every listener first. Creating the relay consumes its checkpoint, so nothing may fail after that.
func (d *daemon) startRelay(ctx context.Context) (node.Machine, error) {
	groupID, err := lookUpGroup(d.config.EventSocketGroup)
	if err != nil {
		return nil, fmt.Errorf("event_socket_group: %w", err)
	}
	eventListener, err := unixsocket.Listen(ctx, d.config.EventSocket, 0o660, groupID)
	if err != nil {
		return nil, fmt.Errorf("event_socket: %w", err)
	}
	d.addCloser(eventListener.Close)
	// Only the owner of the socket may touch its run files. They exist before it answers a connection.
	sources := &sourceDeclarer{key: d.environment.Key.Public(), groupID: groupID, logger: d.logger}
	declaration, err := sources.declare(d.config)
	if err != nil {
		return nil, err
	}
	eventListener.OnRebind = func(err error) {
		if err != nil {
			d.logger.Error("the event socket has been removed, and cannot be created again", "path", d.config.EventSocket, "error", err)
		} else {
			d.logger.Warn("the event socket had been removed, and has been created again", "path", d.config.EventSocket)
		}
	}
	listeners, err := d.listenForStatus(ctx)
	if err != nil {
		return nil, err
	}
	masker := d.options.Masker
	if masker == nil {
		masker = worker.NewMasker(worker.DrawNoiseSeed)
	}
	d.environment.RawClock = openRawClock(d.logger)
	machine := relay.New(d.environment, relay.Options{
		Masker: masker, NetworkBackup: installed.Open(d.config), LossMarkers: lossMarkers(d.config.EventSocket),
		LockID:      identifyLock(d.config.StateDirectory, d.environment.RawClock.BootID),
		Declaration: declaration, ReloadDeclaration: func() (relay.Declaration, error) { return sources.reload(d.config) },
	})
	d.services.Go(func() { sources.keepRunFiles(ctx) })
	// Closers run in reverse order: stopping sources finish, the relay reads the rest of its input, the listeners close, the relay
	// writes its checkpoint, and then its tasks end.
	d.watchContinuations(machine)
	d.addCloser(d.runtime.tasks.stop)
	d.addCloser(func() error {
		prepared := make(chan struct{})
		machine.PrepareShutdown(func() { close(prepared) })
		<-prepared
		return machine.Shutdown()
	})
	d.serveConnections(eventListener, machine.ServeConnection)
	d.serveStatus(listeners, func() *status.Report {
		return d.buildReport(addSocketProblem(sources.addProblem(machine.GetHealth()), eventListener.GetError()))
	})
	d.addCloser(func() error { return eventListener.Drain(inputDrainTimeout) })
	d.addCloser(func() error {
		for signaledAt := d.environment.Now(); machine.HasStoppingSource(signaledAt); {
			time.Sleep(stopPollInterval)
		}
		return nil
	})
	return machine, nil
}

// watchContinuations passes each SIGCONT to machine, until the node stops.
func (d *daemon) watchContinuations(machine *relay.Relay) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCONT)
	go func() {
		for range signals {
			machine.RecordContinuation()
		}
	}()
	d.addCloser(func() error {
		signal.Stop(signals)
		close(signals)
		return nil
	})
}

// identifyLock returns relay.Options.LockID for a locked directory, or "" if it is unknown. The kernel reuses neither number
// while a process holds the directory open, so a copy never has the value of a running relay.
func identifyLock(directory, bootID string) string {
	var stat syscall.Stat_t
	if err := syscall.Stat(directory, &stat); err != nil || bootID == "" {
		return ""
	}
	return fmt.Sprintf("%s/%016x/%016x", bootID, stat.Dev, stat.Ino)
}

// addSocketProblem reports an event socket that has been removed, and that err keeps the relay from creating again.
func addSocketProblem(health node.Health, err error) node.Health {
	if err != nil {
		health.Headline = "No source can connect to this relay, because its event socket is gone."
		health.Problems = append([]node.Problem{{
			Kind: node.NoSource, Description: fmt.Sprintf("The event socket has been removed, and cannot be created again: %v.", err),
			Action: "Restore its directory and restart the relay, or set event_socket to a directory that no other service removes.",
		}}, health.Problems...)
	}
	return health
}

// lookUpGroup returns the ID of a group given by name or number, and -1 for the empty string.
func lookUpGroup(name string) (int, error) {
	if name == "" {
		return -1, nil
	}
	if id, err := strconv.ParseUint(name, 10, 31); err == nil {
		return int(id), nil
	}
	group, err := user.LookupGroup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(group.Gid)
}

// Package system adapts a real process to a node: its clocks, goroutines, log, file descriptors and garbage collector.
package system

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

const (
	// maxSleep bounds the time for which a step of the wall clock, or a suspended machine, goes unnoticed.
	maxSleep = time.Second
	// Each request of a burst calls Wake, and a Step costs as much as several requests. After stepBurstLength steps in quick
	// succession, one therefore runs per stepInterval. See journal/tally-cpu.md.
	stepInterval    = 2 * time.Millisecond
	stepBurstLength = 32
)

// Runtime is the node.Runtime of a real process.
type Runtime struct {
	client    *transport.Client
	logger    *slog.Logger
	startedAt time.Time
	// wakeups has capacity 1, so that any number of Wake calls during a Step cause one more Step.
	wakeups chan struct{}
	tasks   taskGroup
}

// NewRuntime returns a runtime that sends its requests through client.
func NewRuntime(client *transport.Client, logger *slog.Logger) *Runtime {
	return &Runtime{client: client, logger: logger, startedAt: time.Now(), wakeups: make(chan struct{}, 1)}
}

// Now strips the monotonic reading, with which comparisons would ignore steps of the wall clock.
func (r *Runtime) Now() time.Time { return time.Now().Round(0) }

// GetUptime implements node.Runtime.
func (r *Runtime) GetUptime() time.Duration { return time.Since(r.startedAt) }

// DrawRandom implements node.Runtime.
func (r *Runtime) DrawRandom() uint64 {
	var data [8]byte
	_, _ = rand.Read(data[:])
	return binary.LittleEndian.Uint64(data[:])
}

// Call implements node.Runtime.
func (r *Runtime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	r.client.Call(peer, request, timeout, func(response protocol.Message, err error) {
		r.tasks.run(func() { done(response, err) })
	})
}

// Go implements node.Runtime.
func (r *Runtime) Go(task func()) { r.tasks.start(task) }

// StopTasks drops new tasks, and waits for the running ones. It never fails.
func (r *Runtime) StopTasks() error { return r.tasks.stop() }

// Wake implements node.Runtime.
func (r *Runtime) Wake() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

// Exit exits without cleanup: the caller may hold locks, and no other goroutine may act on unsaved state.
func (r *Runtime) Exit(err error) {
	r.logger.Error("stopping after a fatal error", "error", err)
	os.Exit(1)
}

// RunSteps calls machine.Step until ctx ends. getTime is the clock that machine reads.
func (r *Runtime) RunSteps(ctx context.Context, machine node.Machine, getTime func() time.Time) {
	timer := time.NewTimer(maxSleep)
	defer timer.Stop()
	// earliestUptime is that of the next Step.
	earliestUptime := -stepBurstLength * stepInterval
	for ctx.Err() == nil {
		earliestUptime = max(earliestUptime, r.GetUptime()-stepBurstLength*stepInterval) + stepInterval
		next := machine.Step()
		time.Sleep(earliestUptime - r.GetUptime())
		timer.Reset(min(next.Sub(getTime()), unixsocket.ComputeAlignedDelay(maxSleep)))
		select {
		case <-ctx.Done():
		case <-r.wakeups:
		case <-timer.C:
		}
	}
}

// taskGroup tracks the callbacks of a state machine. Once stopped it drops new ones, which to the state machine
// is the same as a crash.
type taskGroup struct {
	mutex     sync.RWMutex
	isStopped bool
	running   sync.WaitGroup
}

func (g *taskGroup) tryAdd() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if !g.isStopped {
		g.running.Add(1)
	}
	return !g.isStopped
}

// run calls task on the calling goroutine.
func (g *taskGroup) run(task func()) {
	if g.tryAdd() {
		defer g.running.Done()
		task()
	}
}

// start calls task on a new goroutine.
func (g *taskGroup) start(task func()) {
	if g.tryAdd() {
		go func() {
			defer g.running.Done()
			task()
		}()
	}
}

// stop waits for the tasks that have been admitted. It never fails.
func (g *taskGroup) stop() error {
	g.mutex.Lock()
	g.isStopped = true
	g.mutex.Unlock()
	g.running.Wait()
	return nil
}

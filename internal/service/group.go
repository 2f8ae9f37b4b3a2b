// Package service runs the listeners and background tasks of one node, and stops them in order.
package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"
)

const drainTimeout = time.Second

// Group holds what runs beside a node's state machine.
type Group struct {
	logger *slog.Logger
	// cancel ends the node's context. Its cause is the error of a service that failed.
	cancel  context.CancelCauseFunc
	closers []func() error
	tasks   sync.WaitGroup
	// connections counts the connections of Unix sockets that are being served.
	connections sync.WaitGroup
}

// NewGroup returns a group and the node's context, which does not end with parent.
func NewGroup(parent context.Context, logger *slog.Logger) (*Group, context.Context) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	return &Group{logger: logger, cancel: cancel}, ctx
}

// Cancel ends the node's context. cause is nil for a clean stop.
func (g *Group) Cancel(cause error) { g.cancel(cause) }

// Go runs task on a new goroutine, for which Stop waits.
func (g *Group) Go(task func()) { g.tasks.Go(task) }

// AddCloser adds a function that Stop calls, in reverse order of addition.
func (g *Group) AddCloser(closer func() error) { g.closers = append(g.closers, closer) }

// Start runs serve until Stop calls closer. If serve fails earlier, the node's context ends.
func (g *Group) Start(name string, serve, closer func() error) {
	g.AddCloser(closer)
	g.Go(func() {
		if err := serve(); err != nil {
			g.cancel(fmt.Errorf("%s: %w", name, err))
		}
	})
}

// Stop ends the node's context, calls the closers, and waits for the tasks.
func (g *Group) Stop() (err error) {
	g.cancel(nil)
	for _, closer := range slices.Backward(g.closers) {
		if closeErr := closer(); !errors.Is(closeErr, net.ErrClosed) {
			err = errors.Join(err, closeErr)
		}
	}
	g.tasks.Wait()
	// A stopped relay's last acknowledgments are still being written. A source that does not read is not awaited.
	drainContext, cancel := context.WithTimeout(context.Background(), drainTimeout)
	go func() {
		g.connections.Wait()
		cancel()
	}()
	<-drainContext.Done()
	return err
}

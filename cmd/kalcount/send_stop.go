package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/node"
)

// sendShutdownTimeout bounds the wait for the relay's answer after a signal, once the relay has everything.
const sendShutdownTimeout = 5 * time.Second

var errInterrupted = errors.New("interrupted again")

// listStopSignals returns the signals that stop a node or a source cleanly. It also ignores SIGPIPE, because the reader of
// standard error may go away, as when journald restarts.
func listStopSignals() []os.Signal {
	signal.Ignore(syscall.SIGPIPE)
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// A closed terminal must not cost a relay its round, and nohup must keep its effect.
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signals
}

// watchSignals returns a context that ends at the first signal, and one that ends at a later SIGINT. Other signals can
// come in pairs, from a service manager or a closing terminal. extraSignals stop it too.
func watchSignals(parent context.Context, extraSignals ...os.Signal) (stopping, interrupted context.Context, release func()) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, append(listStopSignals(), extraSignals...)...)
	stopping, stop := context.WithCancelCause(parent)
	interrupted, interrupt := context.WithCancelCause(context.WithoutCancel(parent))
	go func() {
		for received := range signals {
			if stopping.Err() != nil && received == os.Interrupt {
				interrupt(errInterrupted)
			}
			stop(fmt.Errorf("%v signal received", received))
		}
	}()
	return stopping, interrupted, func() { signal.Stop(signals); close(signals); stop(nil); interrupt(nil) }
}

// watchPendingSignals returns a function that reports whether the process has got one of stopSignals, even if no goroutine has handled
// it yet, as just after SIGCONT.
func watchPendingSignals(stopSignals []os.Signal) (hasSignal func() bool) {
	received := make(chan os.Signal, 1)
	signal.Notify(received, stopSignals...)
	return func() bool {
		flushSignals()
		return len(received) > 0
	}
}

// flushSignals returns once each of forwardedSignals that the process has got is in its channels. It sends the process a signal with a
// higher number, which the kernel delivers after those. It then signals each thread, which may be suspended within a handler.
func flushSignals() {
	// Go's runtime unblocks this signal in each thread, whatever mask the process has inherited.
	const markerSignal = syscall.SIGCHLD
	markers := make(chan os.Signal, 1)
	signal.Notify(markers, markerSignal)
	defer signal.Stop(markers)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	waitForMarker := func() {
		select {
		case <-markers:
		case <-ctx.Done(): // The thread may have ended.
		}
	}
	_ = syscall.Kill(os.Getpid(), markerSignal) // A process may signal itself.
	waitForMarker()
	signalEachThread(markerSignal, waitForMarker)
}

// closeSource closes source, and waits until --timeout passes without a rejection, or aborted ends. Once stopping has
// ended, it does not wait long for an answer that the relay withholds. With waitsForOutcome, the timeout leaves no batch undecided.
func (s *eventSender) closeSource(stopping, aborted context.Context, source *client.Client) error {
	ctx, cancel := context.WithCancelCause(aborted)
	defer cancel(nil)
	// waitWhileRejecting reports whether ctx has outlasted the first interval without a rejection.
	waitWhileRejecting := func(interval time.Duration) bool {
		for hasRejected := true; hasRejected; {
			token := s.rejectionToken.Load()
			if !node.WaitForDelay(ctx, interval) {
				return false
			}
			hasRejected = token != s.rejectionToken.Load()
		}
		return true
	}
	go func() {
		for isFirst := true; waitWhileRejecting(s.timeout); isFirst = false {
			if s.waitsForOutcome == nil || !s.waitsForOutcome() {
				cancel(s.buildTimeoutError())
			} else if !source.CancelBatch(s.buildTimeoutError()) && isFirst {
				fmt.Fprintf(s.stderr, "%s: the batch may have committed, so this command waits for its outcome\n", s.inputName)
			}
		}
	}()
	defer context.AfterFunc(stopping, func() {
		for waitWhileRejecting(sendShutdownTimeout) {
			if source.GetStatus().IsDelivered {
				cancel(context.Cause(stopping))
			}
		}
	})()
	return source.Close(ctx)
}

func (s *eventSender) buildTimeoutError() error { return fmt.Errorf("--timeout %v expired", s.timeout) }

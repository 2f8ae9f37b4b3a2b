package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// sendShutdownTimeout bounds the wait for the relay's bye after a failed start, or after a signal once the relay has everything.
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
// come in pairs, from a service manager or a closing terminal.
func watchSignals(parent context.Context) (stopping, interrupted context.Context, release func()) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, listStopSignals()...)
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

// startWriterWait is for a command that was stopped before its daemon, which may still write its last events. The channel
// is closed when the wait is given up.
func (s *eventSender) startWriterWait() (expired <-chan struct{}, release func()) {
	ctx, cancel := context.WithCancel(s.interrupted)
	if s.writerTimeout > 0 {
		time.AfterFunc(s.writerTimeout, cancel)
	}
	notice := time.AfterFunc(sendShutdownTimeout, func() {
		fmt.Fprintf(s.stderr, "%s: waiting for the daemon to stop; Ctrl-C gives up the current round\n", s.inputName)
	})
	return ctx.Done(), func() { notice.Stop(); cancel() }
}

// closeSource says goodbye and waits until timeout passes without a rejection. Once ctx has ended, it does not wait long for a bye that the relay withholds.
func (s *eventSender) closeSource(ctx context.Context, timeout time.Duration) error {
	closeContext, cancel := context.WithCancelCause(s.interrupted)
	defer cancel(nil)
	// waitWhileRejecting reports whether closeContext has outlasted the first interval without a rejection.
	waitWhileRejecting := func(interval time.Duration) bool {
		for rejectedCount := int64(-1); rejectedCount != s.source.GetStatus().RejectedCount; {
			rejectedCount = s.source.GetStatus().RejectedCount
			select {
			case <-closeContext.Done():
				return false
			case <-time.After(interval):
			}
		}
		return true
	}
	go func() {
		if waitWhileRejecting(timeout) {
			cancel(fmt.Errorf("--timeout %v expired", timeout))
		}
	}()
	defer context.AfterFunc(ctx, func() {
		for isDone := false; !isDone; {
			isDone = !waitWhileRejecting(sendShutdownTimeout) || s.source.GetStatus().IsDelivered
		}
		cancel(nil)
	})()
	return s.source.Close(closeContext)
}

// abortRun stops without a goodbye, because the daemon's later events will be missed.
func (s *eventSender) abortRun(cause string) error {
	s.source.Abort()
	return fmt.Errorf("%s: stopped, and the current round will not count: %s", s.inputName, cause)
}

package supervisor

import (
	"context"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

// withDeadline is context.WithDeadline for a true time.
func withDeadline(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, deadline.Sub(truetime.Now()))
}

// sleepUntil reports whether instant came before ctx ended.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	return node.WaitForDelay(ctx, instant.Sub(truetime.Now())) && ctx.Err() == nil
}

// waitForChannel reports whether channel was closed before ctx ended.
func waitForChannel(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// pollUntil reports whether condition held before ctx ended. It evaluates condition at least once.
func pollUntil(ctx context.Context, interval time.Duration, condition func() bool) bool {
	for !condition() {
		if !sleepUntil(ctx, truetime.Now().Add(interval)) {
			return false
		}
	}
	return true
}

// forEach calls visit for all values at once and waits for the calls.
func forEach[Value any](values []Value, visit func(Value)) {
	var group sync.WaitGroup
	for _, value := range values {
		group.Go(func() { visit(value) })
	}
	group.Wait()
}

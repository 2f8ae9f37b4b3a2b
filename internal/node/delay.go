package node

import (
	"context"
	"time"
)

// WaitForDelay returns false if ctx ends before delay has passed.
func WaitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
}

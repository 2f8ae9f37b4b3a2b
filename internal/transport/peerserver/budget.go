package peerserver

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// budget is a number of bytes that frames reserve in order of arrival.
type budget struct {
	size        int64
	semaphore   *semaphore.Weighted
	waiterCount atomic.Int64
}

func newBudget(size int64) *budget {
	return &budget{size: size, semaphore: semaphore.NewWeighted(size)}
}

// computeCost returns the memory that a payload occupies: its encoded and its decoded form.
func (b *budget) computeCost(payloadSize int64) int64 { return min(2*payloadSize, b.size) }

func (b *budget) acquire(ctx context.Context, cost int64) error {
	b.waiterCount.Add(1)
	defer b.waiterCount.Add(-1)
	return b.semaphore.Acquire(ctx, cost)
}

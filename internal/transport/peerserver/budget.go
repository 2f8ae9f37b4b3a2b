package peerserver

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// budget is a number of bytes that frames reserve in order of arrival.
type budget struct {
	size int64
	// maxCost lets a minimum number of frames hold the budget at once, however large they are.
	maxCost     int64
	semaphore   *semaphore.Weighted
	waiterCount atomic.Int64
}

func newBudget(size, minFrameCount int64) *budget {
	return &budget{size: size, maxCost: size / minFrameCount, semaphore: semaphore.NewWeighted(size)}
}

// computeCost returns the memory that a payload occupies: its encoded and its decoded form.
func (b *budget) computeCost(payloadSize int64) int64 { return min(2*payloadSize, b.maxCost) }

// tryAcquireBudget is acquireBudget without waiting.
func (c *serverConnection) tryAcquireBudget(cost int64) bool {
	if c.isRelay {
		select {
		case c.share.upload <- struct{}{}:
		default:
			return false
		}
	}
	isAcquired := c.budget.semaphore.TryAcquire(cost)
	if c.isRelay && !isAcquired {
		<-c.share.upload
	}
	return isAcquired
}

// acquireBudget lets one request of a relay's key hold or await the budget at a time. It fails once the server is closed.
func (c *serverConnection) acquireBudget(cost int64) error {
	if c.isRelay {
		c.share.waiterCount.Add(1)
		c.share.upload <- struct{}{}
		c.share.waiterCount.Add(-1)
	}
	c.budget.waiterCount.Add(1)
	defer c.budget.waiterCount.Add(-1)
	err := c.budget.semaphore.Acquire(c.server.ctx, cost)
	if c.isRelay && err != nil {
		<-c.share.upload
	}
	return err
}

// releaseBudget does nothing for a cost of 0, which is that of a request that has acquired nothing.
func (c *serverConnection) releaseBudget(cost int64) {
	if cost == 0 {
		return
	}
	c.budget.semaphore.Release(cost)
	if c.isRelay {
		<-c.share.upload
	}
}

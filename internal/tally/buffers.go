package tally

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// maxPendingSize bounds the bytes of the relays' operations that wait for a commit. Each counts operationSize beside
	// its vector. The grants stop well below it, so only uploads without one can reach it.
	maxPendingSize = 320 << 20
	operationSize  = 1 << 10
	// busyDelay is the RetryAfter of a refusal at that limit.
	busyDelay = 250 * time.Millisecond
)

// operationBuffers accounts for the memory of one node's operations, and reuses that of their reports.
type operationBuffers struct {
	pendingSize atomic.Int64
	// pools holds a *sync.Pool of *vector.Vector for each size in bytes.
	pools sync.Map
}

func computeOperationSize(report vector.Vector) int { return operationSize + len(report.Bytes()) }

// reserve returns a copy of report, which may be the zero value, and the function that releases it.
// It returns no function if the memory is used up.
func (b *operationBuffers) reserve(report vector.Vector) (_ vector.Vector, release func()) {
	size := int64(computeOperationSize(report))
	if b.pendingSize.Add(size) > maxPendingSize {
		b.pendingSize.Add(-size)
		return vector.Vector{}, nil
	}
	if !report.IsAllocated() {
		return report, func() { b.pendingSize.Add(-size) }
	}
	shape := report.GetShape()
	stored, found := b.pools.Load(size)
	if !found {
		stored, _ = b.pools.LoadOrStore(size, new(sync.Pool))
	}
	pool := stored.(*sync.Pool)
	buffer, isReused := pool.Get().(*vector.Vector)
	if !isReused || !buffer.GetShape().Equal(shape) {
		buffer = new(vector.New(shape))
	}
	copy(buffer.Bytes(), report.Bytes())
	return *buffer, func() {
		clear(buffer.Bytes())
		pool.Put(buffer)
		b.pendingSize.Add(-size)
	}
}

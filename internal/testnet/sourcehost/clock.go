package sourcehost

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

// sourceClock is the wall clock that dates a source's heartbeats. From its readings and the true time, it derives the cuts.
type sourceClock struct {
	schedule measurement.Schedule
	// offset is the error that faults add, and currentRound the round of the latest cut.
	offset, currentRound atomic.Int64

	mutex           sync.Mutex
	previousReading time.Time
}

func (c *sourceClock) readWallTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reading := time.Now().Add(time.Duration(c.offset.Load()))
	if reading.Unix() != c.previousReading.Unix() {
		// A reading that passes a boundary over max_source_gap too early is no cut.
		reached := min(c.findRound(reading), c.findRound(truetime.Now().Add(c.schedule.GetMaxSourceGap())))
		if reached > max(c.findRound(c.previousReading), c.getCurrentRound()) {
			c.currentRound.Store(int64(reached))
		}
	}
	c.previousReading = reading
	return reading
}

func (c *sourceClock) getCurrentRound() protocol.RoundID {
	return protocol.RoundID(c.currentRound.Load())
}

func (c *sourceClock) findRound(instant time.Time) protocol.RoundID {
	return protocol.RoundID(instant.Unix() - instant.Unix()%int64(c.schedule.RoundDuration/time.Second))
}

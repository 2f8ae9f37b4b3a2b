package sourcehost

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

// sourceClock is the wall clock that dates a source's heartbeats. From its readings and the true time, it derives the crossings.
type sourceClock struct {
	schedule measurement.Schedule
	// offset is the error that faults add.
	offset atomic.Int64

	mutex           sync.Mutex
	previousReading time.Time
	latestCrossing  record.Crossing
	// repeatedCrossings holds those with a positive index that are not yet recorded.
	repeatedCrossings []record.Crossing
}

func (c *sourceClock) readWallTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reading := time.Now().Add(time.Duration(c.offset.Load()))
	if reading.Unix() != c.previousReading.Unix() {
		// A reading that passes a boundary over max_source_gap too early is no cut.
		reached := min(c.findRound(reading), c.findRound(truetime.Now().Add(c.schedule.GetMaxSourceGap())))
		switch {
		case reached <= c.findRound(c.previousReading):
		case reached > c.latestCrossing.Filed:
			c.latestCrossing = record.Crossing{Filed: reached}
		case reached == c.latestCrossing.Filed:
			c.latestCrossing.CrossingIndex++
			c.repeatedCrossings = append(c.repeatedCrossings, c.latestCrossing)
		}
	}
	c.previousReading = reading
	return reading
}

func (c *sourceClock) getLatestCrossing() record.Crossing {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latestCrossing
}

func (c *sourceClock) takeRepeatedCrossings() []record.Crossing {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.repeatedCrossings
	c.repeatedCrossings = nil
	return taken
}

func (c *sourceClock) findRound(instant time.Time) protocol.RoundID {
	return protocol.RoundID(instant.Unix() - instant.Unix()%int64(c.schedule.RoundDuration/time.Second))
}

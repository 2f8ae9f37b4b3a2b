package relay_test

import (
	"maps"
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestSourceMayDropTheEventsOfAWithheldAcknowledgment(t *testing.T) {
	for isCrash, expected := range map[bool]int64{false: 60, true: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.useTimedDaemons()
		f.tally.areKeepersDown = true
		d := f.startDaemon()
		d.hello.Receipts = true
		f.advanceTo(30)
		if d.hello.Received = int64(findReply[tick.Received](d)); d.hello.Received != startTick+20 || d.hello.Acknowledged >= startTick {
			t.Fatalf("hello is %+v, expected a receipt for each tick that is 10 s old, and no acknowledgment", d.hello)
		}
		maps.DeleteFunc(d.eventCounts, func(tick int64, _ int) bool { return tick <= d.hello.Received })
		if isCrash {
			f.startRelay()
		} else {
			f.restartCleanly()
		}
		if f.advanceTo(35); d.hello.Acknowledged >= startTick {
			t.Errorf("hello is %+v, expected no acknowledgment without the keepers", d.hello)
		}
		f.tally.areKeepersDown = false
		f.requireCounts(expected)
	}
}

func TestBacklogOfASourceThatStatesNoTimeIsNoLag(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.advanceTo(0)
	session := f.connectSource(prologue)
	for second, next := int64(25), int64(0); second < 68; second++ {
		f.advanceTo(float64(second))
		for end := min(next+2, second); next < end; next++ {
			session.Consume([]byte(formatTicks(next, next, 1)))
		}
	}
	f.requireCounts(60)
}

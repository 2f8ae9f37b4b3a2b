package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestSourceIsOptionalIfItsAbsenceWouldBeNoGap(t *testing.T) {
	expectOptional := func(d *daemon, expected bool) {
		t.Helper()
		if welcome := findReply[tick.Welcome](d); welcome.IsOptional != expected {
			t.Errorf("welcome is %+v, expected IsOptional %t", welcome, expected)
		}
	}
	f := newDescribedFixture(t, relay.ContinuousMode)
	first, second := f.startDaemon(), f.startDaemon()
	f.advanceBy(timeStep)
	expectOptional(first, false)
	expectOptional(second, true)

	f = newDescribedFixture(t, relay.BatchMode)
	first = f.startRecordableDaemon()
	f.advanceBy(timeStep)
	expectOptional(first, true)
	f.advanceTo(20)
	var last tick.Ack
	for _, reply := range first.replies {
		if ack, isAck := reply.(tick.Ack); isAck {
			last = ack
		}
	}
	if last.Tick == 0 || last.IsOptional {
		t.Errorf("the last ack is %+v, expected that the relay has learned of the daemon", last)
	}
}

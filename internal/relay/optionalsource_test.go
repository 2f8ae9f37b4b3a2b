package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestSourceIsRequiredOnlyIfItIsALastingDaemonThatTheRelayNeeds(t *testing.T) {
	expectRequirement := func(d *daemon, expectedFirst, expectedLast tick.Requirement) {
		t.Helper()
		var last tick.Ack
		for _, reply := range d.replies {
			if ack, isAck := reply.(tick.Ack); isAck {
				last = ack
			}
		}
		if welcome := findReply[tick.Welcome](d); welcome.Requirement != expectedFirst || last.Requirement != expectedLast {
			t.Errorf("the replies are %+v and %+v, expected %q and %q", welcome, last, expectedFirst, expectedLast)
		}
	}
	for mode, expectedFirst := range map[relay.SourceMode]tick.Requirement{relay.ContinuousMode: "", relay.BatchMode: tick.Optional} {
		f := newDescribedFixture(t, mode)
		first := f.startRecordableDaemon()
		f.advanceTo(20)
		expectRequirement(first, expectedFirst, tick.Required)
		job := f.startDaemon()
		f.advanceTo(21.5)
		expectRequirement(job, tick.Optional, tick.Optional)
		expectRequirement(first, expectedFirst, "")
	}
}

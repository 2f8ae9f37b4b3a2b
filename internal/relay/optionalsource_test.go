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

// A follower whose log has no more heartbeats is a batch source.
func TestBatchSourceIsOptionalOnlyBesideTheLastingDaemonsThatTheRelayNeeds(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	follower := f.startDaemon()
	follower.hello.Batch = true
	requireRequirementAt := func(second float64, expected tick.Requirement) {
		t.Helper()
		f.advanceTo(second)
		if ack := findReply[tick.Ack](follower); ack.Tick < startTick+int64(second)-1 || ack.Requirement != expected {
			t.Fatalf("at second %v the latest ack is %+v, expected the requirement %q", second, ack, expected)
		}
	}
	first := f.startDaemon()
	requireRequirementAt(10.5, tick.Optional)
	first.stop()
	requireRequirementAt(11.5, "")
	f.startDaemon()
	requireRequirementAt(12.5, "")
	requireRequirementAt(16.5, tick.Optional)
}

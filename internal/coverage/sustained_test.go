package coverage

import "testing"

// The tally's time is 8 s behind for 1 s. Its second answer of that second arrives 12 s late.
func TestStaleReadingThatArrivesLateIsNotSustained(t *testing.T) {
	const source, origin = "daemon-1@key", 1_000_000
	round := NewRound([]string{source})
	round.Schedule = Schedule{Start: origin + 20_000, End: origin + 80_000, Allowance: 2000, MaxStaleTime: 10_000}
	cut := &round.Sources[source].StartCut
	cut.Heartbeat = Heartbeat{Source: source, Run: "run", Date: round.Start, Instant: Instant{"boot", 20_000}}
	cut.Anchor = anchor{Instant: cut.Heartbeat.Instant, Earliest: round.Start, BestCase: round.Start}
	tracker := new(Tracker)
	tracker.Start(Instant{Boot: "boot"}, origin)
	tracker.AddRound(round)
	for _, answer := range []struct{ sentAt, receivedAt, lag int64 }{{10_000, 10_000, 0}, {30_000, 30_000, 8000}, {31_000, 43_000, 8000}} {
		tracker.Timeline.Advance(answer.receivedAt, origin+answer.receivedAt)
		tracker.AddReading(answer.sentAt, origin+answer.sentAt-answer.lag)
		tracker.ApplySustainedReadings()
	}
	if cut.Anchor.Earliest != round.Start {
		t.Errorf("the first cut can be %d ms early, expected 0", round.Start-cut.Anchor.Earliest)
	}
}

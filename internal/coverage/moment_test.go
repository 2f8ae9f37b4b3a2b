package coverage

import "testing"

// The uptime runs 400 ppm fast through 10 hours without a reading.
func TestDriftOfTheUptimeCorrectsNoRightClock(t *testing.T) {
	const start, elapsed, drift = 1_800_000_000_000, 36_000_000, 14_400
	for _, offset := range []int64{-60_000, 0} {
		var tracker Tracker
		tracker.Timeline.Start(Instant{"boot", 0}, start+offset)
		round := NewRound(nil)
		round.Schedule = Schedule{Start: start, End: start + 2*elapsed, Allowance: 840_000}
		tracker.AddRound(round)
		tracker.AddReading(0, start)
		tracker.Timeline.Advance(elapsed+drift, start+offset+elapsed)
		if date := tracker.GetNow().date; date != start+elapsed {
			t.Errorf("with an offset of %d ms, the corrected date is wrong by %d ms, expected 0", offset, date-start-elapsed)
		}
	}
}

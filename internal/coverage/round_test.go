package coverage

import "testing"

func TestRepeatedHeartbeatFromBeforeTheFirstCutIsNoBreak(t *testing.T) {
	const source = "daemon-1@key"
	newHeartbeat := func(sequence, date int64) Heartbeat {
		return Heartbeat{Source: source, Run: "run", Sequence: sequence, Date: date, Instant: Instant{Boot: "boot", Uptime: 1000 * sequence}}
	}
	round := NewRound([]string{source})
	round.Schedule = Schedule{Start: 20_000, End: 40_000, Allowance: 4000}
	round.Sources[source].StartCut.Heartbeat = newHeartbeat(20, 20_000)
	tracker := Tracker{Timeline: Timeline{Boots: []boot{{ID: "boot", Until: 22_000}}}}
	tracker.AddRound(round)

	// The clock was 7 s ahead at heartbeat 14.
	tracker.DateHeartbeat(&Connection{Latest: newHeartbeat(14, 21_000)})
	if problem := round.Sources[source].Break; problem != nil {
		t.Errorf("heartbeat 14 gives the problem %+v, expected none", problem)
	}
	tracker.DateHeartbeat(&Connection{Latest: newHeartbeat(22, 22_000)})
	if round.Sources[source].Break == nil {
		t.Error("heartbeat 22 gives no problem, expected one for the missing heartbeat 21")
	}
}

func TestClockThatStepsBackBeforeTheStartLeavesNoBreak(t *testing.T) {
	const source = "daemon-1@key"
	round := NewRound([]string{source})
	round.Schedule = Schedule{Start: 20_000, End: 40_000, Allowance: 4000}
	tracker := Tracker{Timeline: Timeline{Boots: []boot{{ID: "boot", Until: 20_000}}, WallTime: 20_000}}
	tracker.AddRound(round)
	var connection Connection
	for index, date := range []int64{12_000, 20_000, 21_000, 15_000} {
		sequence := int64(12 + index)
		tracker.AcceptHeartbeat(&connection, Heartbeat{Source: source, Run: "run", Sequence: sequence, Date: date, Instant: Instant{Boot: "boot", Uptime: 1000 * sequence}})
	}
	if progress := round.Sources[source]; progress.Break != nil || progress.StartCut.Rejection != nil {
		t.Errorf("the source has the progress %+v before its cut has arrived, expected no break or rejection", progress)
	}
}

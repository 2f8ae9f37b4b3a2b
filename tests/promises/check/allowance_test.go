package check

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

func getMillisecond(offset int) time.Time {
	return firstStart.Add(time.Duration(offset) * time.Millisecond)
}

// addUnseenRun adds a run of the daemon of relay-0 that no relay has heard of. It has events at its start and in each later second.
func addUnseenRun(beginMilliseconds, endMilliseconds int) func(*record.Record) {
	return func(r *record.Record) {
		begin, end := getMillisecond(beginMilliseconds), getMillisecond(endMilliseconds)
		source := "unseen at " + begin.String()
		r.Faults = append(r.Faults, record.Fault{Node: "relay-0", Action: record.WrongSocket, Begin: begin, End: end})
		r.SourceEnds = append(r.SourceEnds, record.SourceEnd{Source: source, Time: end})
		for frameStart := begin; frameStart.Before(end); frameStart = frameStart.Truncate(time.Second).Add(time.Second) {
			if moment := frameStart.Add(200 * time.Millisecond); moment.Before(end) {
				bin := moment.Second() % 20 * fixtureRelayCount
				r.Ticks = append(r.Ticks, record.Tick{Relay: "relay-0", Source: source, Time: moment, FrameStart: frameStart, Tick: moment.Unix(), Bin: bin, Sum: 8 * record.Unit})
			}
		}
	}
}

// restartOtherDaemon starts a run of another daemon of relay-0 at 3.3 s, with one tick whose sum is 0.
func restartOtherDaemon(r *record.Record) {
	moment := getMillisecond(3300)
	r.Ticks = append(r.Ticks, record.Tick{Relay: "relay-0", Source: "other", SourceName: "other", Time: moment, FrameStart: moment, Tick: moment.Unix(), IsForwarded: true})
	r.RecordedSources = append(r.RecordedSources, "other")
}

// addSecondDaemon gives relay-0 a daemon with the times of its first, and twice the values.
func addSecondDaemon(r *record.Record) {
	for _, tick := range slices.Clone(r.Ticks) {
		if tick.Relay == "relay-0" {
			tick.Source = "second"
			tick.SourceName = "second"
			tick.IsForwarded = true
			tick.Sum *= 2
			getCounter(r, int(tick.Time.Sub(firstStart)/(20*time.Second)), tick.Bin).Value += tick.Sum
			r.Ticks = append(r.Ticks, tick)
		}
	}
	r.RecordedSources = append(r.RecordedSources, "second")
}

// moveCut steps the clock of relay-0, so that its daemons pass from round 0 to round 1 that many seconds late, or early if negative.
// Their events follow each heartbeat by 0.1 s, and by a further millisecond in each second.
func moveCut(seconds int) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("relay-0", record.WrongClock, 10, 21+max(seconds, 0)))
		for index := range r.Ticks {
			tick := &r.Ticks[index]
			second := int(tick.FrameStart.Sub(firstStart) / time.Second)
			if tick.Relay != "relay-0" || !slices.Contains(r.RecordedSources, tick.Source) {
				continue
			}
			tick.Time = getMillisecond(1001*second + 100)
			if roundIndex := second / 20; (second < 20) != (second < 20+seconds) {
				tick.Tick -= int64(seconds)
				getCounter(r, roundIndex, tick.Bin).Value -= tick.Sum
				getCounter(r, 1-roundIndex, tick.Bin).Value += tick.Sum
			}
		}
	}
}

func combineEdits(edits ...func(*record.Record)) func(*record.Record) {
	return func(r *record.Record) {
		for _, edit := range edits {
			edit(r)
		}
	}
}

func TestEachDaemonMustFitTheAllowance(t *testing.T) {
	checkEditedRecords(t, newValidRecord, []editedRecord{
		{"unseen run of 4 s", "", addUnseenRun(0, 4000)},
		{"unseen run of 5 s", "exact", addUnseenRun(0, 5000)},
		{"unseen run of 4.01 s with four events", "exact", addUnseenRun(1990, 6000)},
		{"unseen run of 4.04 s that ends within a rounded heartbeat", "", addUnseenRun(348, 4392)},
		{"unseen runs of 3.99 s together", "", combineEdits(addUnseenRun(2500, 4490), addUnseenRun(9000, 11_000))},
		{"unseen runs of 4.01 s together", "exact", combineEdits(addUnseenRun(2490, 4500), addUnseenRun(9000, 11_000))},
		{"unseen run from before the round until 3.99 s", "", addUnseenRun(-3000, 3990)},
		{"unseen run from before the round until 4.1 s", "exact", addUnseenRun(-3000, 4100)},
		{"unseen run until 4.2 s with a restart of another daemon", "exact", combineEdits(addUnseenRun(-3000, 4200), restartOtherDaemon)},
		{"unseen run until 7.5 s with a restart of another daemon", "exact", combineEdits(addUnseenRun(-3000, 7500), restartOtherDaemon)},
		{"unseen run of 3.5 s in each round", "", addUnseenRun(16_500, 23_500)},
		{"events of a recorded run lost within the allowance", "exact", combineEdits(addUnseenRun(0, 1000), func(r *record.Record) {
			r.RecordedSources = append(r.RecordedSources, r.SourceEnds[0].Source)
		})},
		{"cut 4 s early", "", moveCut(-4)},
		{"cut 5 s early", "exact", moveCut(-5)},
		{"cut 4 s late", "", moveCut(4)},
		{"cut 5 s late", "exact", moveCut(5)},
		{"cuts of two daemons 3 s early", "", combineEdits(addSecondDaemon, moveCut(-3))},
		{"cut 3 s early after an unseen run of 0.99 s", "", combineEdits(addUnseenRun(2000, 2990), moveCut(-3))},
		{"cut 3 s early after an unseen run of 1.01 s", "exact", combineEdits(addUnseenRun(1990, 3000), moveCut(-3))},
		{"cut 3 s late before an unseen run of 0.99 s", "", combineEdits(addUnseenRun(32_000, 32_990), moveCut(3))},
		{"cut 3 s late before an unseen run of 1.01 s", "exact", combineEdits(addUnseenRun(31_990, 33_000), moveCut(3))},
	})
}

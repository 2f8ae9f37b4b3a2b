package check

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// heartbeatResolution is the manual's rounding of heartbeats. A relay may take a run's end for that much earlier.
const heartbeatResolution = 100 * time.Millisecond

// Uptimes and readings are whole milliseconds. A relay's sum of its time errors can therefore be too low by under 1 ms for
// each run of a source, and by under 3 ms for the round's two cuts.
const roundingPerRun, roundingOfCuts = time.Millisecond, 3 * time.Millisecond

// daemonKey identifies a declared source, which has an allowance of its own.
type daemonKey struct{ relay, sourceName string }

// timeErrors holds the time of a daemon's traffic that a result lacks, and that of other rounds that it has.
type timeErrors struct {
	missing, foreign time.Duration
	runCount         int
}

// checkAllowance reports whether the time errors of each included relay's daemons fit within max_source_gap. countedTicks holds
// the events that the result of r has.
func (c *checker) checkAllowance(r round, included []string, countedTicks []record.Tick) bool {
	countedSeconds := map[string][]int64{}
	for _, tick := range countedTicks {
		countedSeconds[tick.Source] = append(countedSeconds[tick.Source], tick.Time.Unix())
	}
	runs := map[string][]record.Tick{}
	for _, tick := range slices.SortedStableFunc(slices.Values(c.Ticks), compareTickTimes) {
		if slices.Contains(included, tick.Relay) {
			runs[tick.Source] = append(runs[tick.Source], tick)
		}
	}
	var daemons []daemonKey
	errorsByDaemon := map[daemonKey]*timeErrors{}
	for _, source := range slices.Sorted(maps.Keys(runs)) {
		daemon := daemonKey{runs[source][0].Relay, runs[source][0].SourceName}
		if errorsByDaemon[daemon] == nil {
			daemons = append(daemons, daemon)
			errorsByDaemon[daemon] = &timeErrors{}
		}
		c.addTimeErrors(errorsByDaemon[daemon], r, runs[source], countedSeconds[source])
	}

	isCovered := true
	for _, daemon := range daemons {
		sum := errorsByDaemon[daemon]
		if max(sum.missing, sum.foreign) > c.maxSourceGap+roundingOfCuts+time.Duration(sum.runCount)*roundingPerRun {
			c.addViolation("exact", "round %s includes %s, but lacks %s of the traffic of its %s and has %s of other rounds; max_source_gap is %s",
				r.id, daemon.relay, sum.missing, daemon.sourceName, sum.foreign, c.maxSourceGap)
			isCovered = false
		}
		c.report.LongestGap = max(c.report.LongestGap, sum.missing)
	}
	return isCovered
}

func compareTickTimes(a, b record.Tick) int { return a.Time.Compare(b.Time) }

// addTimeErrors adds the time of one run's frames that are on the wrong side of the cuts of r. A frame counts whole, and so does
// the time between two such frames. ticks is ordered by time.
func (c *checker) addTimeErrors(sum *timeErrors, r round, ticks []record.Tick, countedSeconds []int64) {
	runEnd := ticks[len(ticks)-1].Time
	if index := slices.IndexFunc(c.SourceEnds, func(end record.SourceEnd) bool { return end.Source == ticks[0].Source }); index >= 0 {
		runEnd = c.SourceEnds[index].Time
	}
	runEnd = runEnd.Truncate(heartbeatResolution)
	if len(countedSeconds) == 0 && !slices.ContainsFunc(ticks, func(tick record.Tick) bool { return r.containsTick(tick.Time.Unix()) }) {
		return
	}
	sum.runCount++
	// A run that has reached no relay is missing whole, also after its last events.
	if len(countedSeconds) == 0 && !slices.Contains(c.RecordedSources, ticks[0].Source) {
		sum.missing += max(getEarlier(runEnd, r.end).Sub(getLater(ticks[0].FrameStart, r.start)), 0)
		return
	}
	isCounted := func(tick record.Tick) bool { return slices.Contains(countedSeconds, tick.Time.Unix()) }
	getFrameEnd := func(tick record.Tick) time.Time { return getEarlier(time.Unix(tick.Time.Unix()+1, 0), runEnd) }
	for index, tick := range ticks {
		if isCounted(tick) == r.containsTick(tick.Time.Unix()) {
			continue
		}
		begin := tick.FrameStart
		if index > 0 && isCounted(ticks[index-1]) == isCounted(tick) {
			begin = getFrameEnd(ticks[index-1])
		}
		duration := max(getFrameEnd(tick).Sub(getLater(begin, c.findRoundAt(tick.Time).start)), 0)
		if isCounted(tick) {
			sum.foreign += duration
		} else {
			sum.missing += duration
		}
	}
}

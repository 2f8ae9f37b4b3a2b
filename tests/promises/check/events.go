package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// maxUndatedDelay is the most by which the cut of a plain pipe may follow its boundary.
const maxUndatedDelay = 500 * time.Millisecond

// eventMatcher compares the tick bins of one result with the events that the daemons handled.
type eventMatcher struct {
	// truth holds, by bin, the sum of the included relays' events of the round, by the true clock.
	truth map[int]int64
	// deviations holds, by bin, the ways in which a counter can differ from truth at the cost of the allowance.
	deviations map[int][]deviation
	// countedTicks holds the events of the truth, and after matchBin those that the result has.
	countedTicks []record.Tick
}

type deviation struct {
	record.Tick
	isForeign bool
}

// newEventMatcher lets events deviate only if their source wrote no run file, a copy of the relay was running, or a
// wrong clock put them on the other side of a cut. All others must count exactly once.
func (c *checker) newEventMatcher(r round, included []string) *eventMatcher {
	matcher := &eventMatcher{truth: map[int]int64{}, deviations: map[int][]deviation{}}
	for _, tick := range c.Ticks {
		isTrue, isFiled := r.containsTick(tick.Time.Unix()), r.containsTick(c.findFiledSecond(tick))
		if !slices.Contains(included, tick.Relay) || (!isTrue && !isFiled) {
			continue
		}
		if isTrue {
			matcher.truth[tick.Bin] += tick.Sum
			matcher.countedTicks = append(matcher.countedTicks, tick)
		}
		if isTrue != isFiled || !slices.Contains(c.RecordedSources, tick.Source) || c.nodeFaults.hasFault(tick.Relay, tick.Time, tick.Time, record.Duplicate) {
			matcher.deviations[tick.Bin] = append(matcher.deviations[tick.Bin], deviation{tick, !isTrue})
		}
	}
	return matcher
}

// findFiledSecond returns a second of the round in which a wrong clock can have put tick, and otherwise its true second.
func (c *checker) findFiledSecond(tick record.Tick) int64 {
	r := c.findRoundAt(tick.Time)
	earliestCut := r.end.Add(-c.maxSourceGap)
	// A clock that was ahead has made the cut, even if it has been corrected since.
	mayFollowCut := tick.Tick >= r.end.Unix() || slices.ContainsFunc(c.nodeFaults, func(fault record.Fault) bool {
		return fault.Node == tick.Relay && fault.Action == record.WrongClock && fault.End.After(earliestCut) && fault.End.Before(tick.Time)
	})
	// A pipe's forwarder notices the correction of a slow clock only at its next line, which it cannot date.
	mayPrecedeCut := tick.Tick < r.start.Unix() || tick.IsUndated && tick.Time.Before(r.start.Add(maxUndatedDelay)) &&
		c.nodeFaults.hasFault(tick.Relay, r.start, r.start, record.WrongClock)
	switch {
	case mayFollowCut && !tick.Time.Before(earliestCut):
		return r.end.Unix()
	case mayPrecedeCut && !tick.Time.After(r.start.Add(c.maxSourceGap)):
		return r.start.Unix() - 1
	}
	return tick.Time.Unix()
}

// matchBin returns the sum of the events that value shows, or the truth if no set of deviations explains it.
func (m *eventMatcher) matchBin(bin int, value int64) int64 {
	truth := m.truth[bin]
	delete(m.truth, bin)
	for subset := range 1 << len(m.deviations[bin]) {
		sum := truth
		var selected []deviation
		for index, candidate := range m.deviations[bin] {
			if subset>>index&1 == 1 {
				selected = append(selected, candidate)
				sum += map[bool]int64{true: candidate.Sum, false: -candidate.Sum}[candidate.isForeign]
			}
		}
		if max(value-sum, sum-value) < record.Unit/2 {
			for _, entry := range selected {
				m.applyDeviation(entry)
			}
			return sum
		}
	}
	return truth
}

func (m *eventMatcher) applyDeviation(entry deviation) {
	if entry.isForeign {
		m.countedTicks = append(m.countedTicks, entry.Tick)
		return
	}
	m.countedTicks = slices.DeleteFunc(m.countedTicks, func(tick record.Tick) bool { return tick.Source == entry.Source && tick.Time.Equal(entry.Time) })
}

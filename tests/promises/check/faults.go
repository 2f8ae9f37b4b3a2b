package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

func getLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

func getFaultEnd(fault record.Fault) time.Time {
	if fault.End.IsZero() {
		return never
	}
	return fault.End
}

// hasFault reports whether node has a fault with one of actions between from and to.
func (c *checker) hasFault(node string, from, to time.Time, actions ...record.Action) bool {
	return slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == node && slices.Contains(actions, fault.Action) && fault.Begin.Before(to) && getFaultEnd(fault).After(from)
	})
}

// isFaultFree reports whether node runs and is connected between from and to. A source that replays
// or restarts cleanly does not affect that.
func (c *checker) isFaultFree(node string, from, to time.Time) bool {
	return !c.hasFault(node, from, to, record.Kill, record.Stop, record.Pause, record.Partition, record.DropInbound,
		record.Wipe, record.Rollback, record.SourceCrash, record.Duplicate,
		record.CorruptLengths, record.CorruptInboundLengths, record.CorruptResponseLengths, record.CorruptPayloads, record.SlowLink)
}

func (c *checker) areFaultFree(nodes []string, from, to time.Time) bool {
	return !slices.ContainsFunc(nodes, func(node string) bool { return !c.isFaultFree(node, from, to) })
}

// listWindowStarts returns, in order, earliest and the ends of faults up to latest: the only times
// at which a maximal fault-free window can begin.
func (c *checker) listWindowStarts(earliest, latest time.Time) []time.Time {
	starts := []time.Time{earliest}
	for _, fault := range c.Faults {
		if end := getFaultEnd(fault); end.After(earliest) && !end.After(latest) {
			starts = append(starts, end)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts
}

// findLastWindow returns the start of the last period before r in which nodes were fault-free for
// the settle time, which suffices to describe r and to fetch its descriptor.
func (c *checker) findLastWindow(nodes []string, r round) (time.Time, bool) {
	for _, start := range slices.Backward(c.listWindowStarts(r.start.Add(-c.roundDuration), r.start.Add(-c.settle))) {
		if c.areFaultFree(nodes, start, start.Add(c.settle)) {
			return start, true
		}
	}
	return time.Time{}, false
}

// findClosingTime returns the time by which the collectors have had the chance to close r: the end
// of their first fault-free period after the round that lasts a grace period plus the settle time,
// or that lasts from one grace period before the expiry to the expiry.
func (c *checker) findClosingTime(r round) (time.Time, bool) {
	for _, start := range c.listWindowStarts(r.end, r.expiry.Add(-c.grace)) {
		end := getEarlier(start.Add(c.grace+c.settle), r.expiry)
		if c.areFaultFree(c.Setup.ListCollectors(), start, end) {
			return end, true
		}
	}
	return r.expiry, false
}

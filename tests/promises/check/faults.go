package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

var (
	diskActions = []record.Action{record.Wipe, record.OldState, record.Rollback}
	// crashActions end a process without a checkpoint, and restartActions end it in any way.
	crashActions   = append([]record.Action{record.Kill}, diskActions...)
	restartActions = append([]record.Action{record.Stop}, crashActions...)
	// outageActions leave a node unable to answer any request.
	outageActions = append([]record.Action{record.Pause, record.Partition, record.DropInbound, record.DropOutbound}, restartActions...)
	// gapActions leave a relay without one of its sources.
	gapActions = []record.Action{record.SourceStop, record.WrongSocket}
)

func getLater(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func getEarlier(a, b time.Time) time.Time {
	return slices.MinFunc([]time.Time{a, b}, time.Time.Compare)
}

// faultList holds faults whose End is never zero.
type faultList []record.Fault

func newFaultList(faults []record.Fault) faultList {
	list := slices.Clone(faults)
	for index := range list {
		if list[index].End.IsZero() {
			list[index].End = never
		}
	}
	return list
}

// hasFault reports whether node has a fault with one of actions between from and to.
func (l faultList) hasFault(node string, from, to time.Time, actions ...record.Action) bool {
	return slices.ContainsFunc(l, func(fault record.Fault) bool {
		return fault.Node == node && slices.Contains(actions, fault.Action) && fault.Begin.Before(to) && fault.End.After(from)
	})
}

// hasFaultStart reports whether such a fault begins between from and to.
func (l faultList) hasFaultStart(node string, from, to time.Time, actions ...record.Action) bool {
	return slices.ContainsFunc(l, func(fault record.Fault) bool {
		return fault.Node == node && slices.Contains(actions, fault.Action) && fault.Begin.Before(to) && fault.Begin.After(from)
	})
}

// isDown reports whether one outage of node lasts from before from until after to.
func (l faultList) isDown(node string, from, to time.Time) bool {
	return slices.ContainsFunc(l, func(fault record.Fault) bool {
		return fault.Node == node && slices.Contains(outageActions, fault.Action) && fault.Begin.Before(from) && fault.End.After(to)
	})
}

// isDisruptive reports whether fault affects whether its node runs and is connected.
func isDisruptive(fault record.Fault) bool {
	if fault.Action == record.DiskFull {
		return !record.IsRelayName(fault.Node)
	}
	return !slices.Contains(gapActions, fault.Action) && !slices.Contains([]record.Action{record.Replay, record.WrongClock, record.Blocked}, fault.Action)
}

// isFaultFree reports whether each of nodes runs and is connected between from and to.
func (l faultList) isFaultFree(from, to time.Time, nodes ...string) bool {
	return !slices.ContainsFunc(l, func(fault record.Fault) bool {
		return slices.Contains(nodes, fault.Node) && isDisruptive(fault) && fault.Begin.Before(to) && fault.End.After(from)
	})
}

// listWindowStarts returns, in order, earliest and the ends of faults up to latest: the only times
// at which a maximal fault-free window can begin.
func (l faultList) listWindowStarts(earliest, latest time.Time) []time.Time {
	starts := []time.Time{earliest}
	for _, fault := range l {
		if fault.End.After(earliest) && !fault.End.After(latest) {
			starts = append(starts, fault.End)
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts
}

// listPartyFaults returns the faults of relays and of whole collectors. A replicated collector has a
// fault only while two of its nodes have one; a node counts as faulty for the settle time after its
// fault, but not while it is unlisted. If either has lost its disk, both faults count whole, because such a node joins through all others.
func (c *checker) listPartyFaults() (faults faultList) {
	nodeFaults := slices.DeleteFunc(slices.Clone(c.nodeFaults), func(fault record.Fault) bool { return fault.Action == record.Unlisted })
	for _, fault := range nodeFaults {
		collector := record.GetCollectorName(fault.Node)
		if !slices.Contains(c.collectors, collector) || len(c.Setup.ListNodes(collector)) == 1 {
			faults = append(faults, fault)
			continue
		}
		for _, other := range nodeFaults {
			begin, end := getLater(fault.Begin, other.Begin), getEarlier(fault.End, other.End).Add(c.settle)
			if other.Node == fault.Node || record.GetCollectorName(other.Node) != collector || !isDisruptive(fault) || !isDisruptive(other) || !begin.Before(end) {
				continue
			}
			if slices.Contains(diskActions, fault.Action) {
				end = getLater(fault.End, other.End)
			}
			faults = append(faults, record.Fault{Node: collector, Action: fault.Action, Begin: begin, End: end})
		}
	}
	return faults
}

// countNodes returns the number of collector's nodes that isMatch accepts, and of all its nodes.
func (c *checker) countNodes(collector string, isMatch func(node string) bool) (matchCount, nodeCount int) {
	nodes := c.Setup.ListNodes(collector)
	for _, node := range nodes {
		if isMatch(node) {
			matchCount++
		}
	}
	return matchCount, len(nodes)
}

// isMajorityDown reports whether most nodes of collector are down from before from until after to.
func (c *checker) isMajorityDown(collector string, from, to time.Time) bool {
	downCount, nodeCount := c.countNodes(collector, func(node string) bool { return c.nodeFaults.isDown(node, from, to) })
	return 2*downCount > nodeCount
}

// findLastWindow returns the start of the last period before r in which parties were fault-free for
// the settle time, which suffices to describe r and to fetch its descriptor.
func (c *checker) findLastWindow(parties []string, r round) (time.Time, bool) {
	for _, start := range slices.Backward(c.partyFaults.listWindowStarts(r.start.Add(-c.roundDuration), r.start.Add(-c.settle))) {
		if c.partyFaults.isFaultFree(start, start.Add(c.settle), parties...) {
			return start, true
		}
	}
	return time.Time{}, false
}

// findClosingTime returns the time by which the collectors have had the chance to close r: the end
// of their first fault-free period after the round that lasts a grace period plus the settle time,
// or that lasts from one grace period before the expiry to the expiry. A role with too few relays adds a grace period.
func (c *checker) findClosingTime(r round) (time.Time, bool) {
	closingTime, canClose := c.findClosingWindowEnd(r, c.grace+c.settle)
	if c.mayLackBridges(r, closingTime) {
		return c.findClosingWindowEnd(r, 2*c.grace+c.settle)
	}
	return closingTime, canClose
}

func (c *checker) findClosingWindowEnd(r round, duration time.Duration) (time.Time, bool) {
	for _, start := range c.partyFaults.listWindowStarts(r.end, r.expiry.Add(-c.grace)) {
		end := getEarlier(start.Add(duration), r.expiry)
		if c.partyFaults.isFaultFree(start, end, c.collectors...) {
			return end, true
		}
	}
	return r.expiry, false
}

package oracle

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// recoveryTime is the time that a relay gets after a fault to reconnect and create its masks.
	recoveryTime = time.Second
	// rejoinTime is the time after its fault for which a collector's node still counts as faulty.
	rejoinTime = 3 * time.Second
)

// roundTimes holds the scheduled instants of a round, and the time at which it closed.
type roundTimes struct {
	enroll, start, end, deadline, closed time.Time
}

// firedFault is a fault with the time during which it acted. ended is far in the future if it never ended.
type firedFault struct {
	*workload.Fault
	began, ended time.Time
}

func (f firedFault) overlaps(other firedFault, margin time.Duration) bool {
	return other.began.Before(f.ended.Add(margin)) && f.began.Before(other.ended.Add(margin))
}

// listOverlapping returns those of the given faults that acted between the enroll window and the close of a round.
func (o *oracle) listOverlapping(faultIndexes []int, times roundTimes) (faults []firedFault) {
	for _, index := range faultIndexes {
		span := o.record.Faults[index]
		fault := firedFault{&o.plan.Faults[index], span.Began, span.Ended}
		if span.Ended.IsZero() {
			fault.ended = times.closed.AddDate(1, 0, 0)
		}
		// A skewed clock reaches instants that much earlier or later.
		margin := fault.Amount.Abs()
		if !span.Began.IsZero() && fault.began.Before(times.closed.Add(margin)) && fault.ended.Add(margin+recoveryTime).After(times.enroll) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// listUnmaskedFaults returns the faults on collectors, from the description of a round until its close, that may show
// from outside. One faulty node at a time of a replicated collector must not, nor one collector's wrong clock.
func (o *oracle) listUnmaskedFaults(times roundTimes) (unmasked []firedFault) {
	times.enroll = times.enroll.Add(-o.plan.RoundDuration.Duration - rejoinTime)
	faults := slices.DeleteFunc(o.listOverlapping(o.collectorFaults, times), func(fault firedFault) bool { return fault.Action.IsInstant() })
	skewedCollectors := map[int]bool{}
	for _, fault := range faults {
		for _, node := range fault.SelectedNodes {
			if fault.Action == workload.Skew {
				skewedCollectors[node.Collector] = true
			}
		}
	}
	if len(skewedCollectors) == 1 {
		faults = slices.DeleteFunc(faults, func(fault firedFault) bool { return fault.Action == workload.Skew })
	}
	for _, fault := range faults {
		hitsSibling := func(other firedFault) bool {
			return fault.overlaps(other, rejoinTime) && containSiblings(fault.SelectedNodes, other.SelectedNodes)
		}
		if o.plan.Network.CountNodes(fault.Target) == 1 || slices.ContainsFunc(faults, hitsSibling) {
			unmasked = append(unmasked, fault)
		}
	}
	return unmasked
}

// containSiblings reports whether one of nodes and one of others are different nodes of one collector.
func containSiblings(nodes, others []workload.Node) bool {
	return slices.ContainsFunc(nodes, func(node workload.Node) bool {
		return slices.ContainsFunc(others, func(other workload.Node) bool { return other.Collector == node.Collector && other != node })
	})
}

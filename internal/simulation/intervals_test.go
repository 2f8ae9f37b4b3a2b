package simulation

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// rejoinTime is how long a node may take, after its fault has ended, until another node of its collector can fail.
const rejoinTime = 5 * time.Second

// effect is a set of consequences of faults.
type effect int

const (
	// unavailable: the host is down, paused or partitioned.
	unavailable effect = 1 << iota
	// degraded: any message may be late, without the tally being able to tell.
	degraded
	// tallyDuplicated: a second party acts with the tally's key.
	tallyDuplicated
	clockWrong
	// stateLost: the state directory is empty or, on a relay, lacks a checkpoint. stateReverted: it is old or corrupt.
	stateLost
	stateReverted
	keysLost
	// The remaining effects occur on relays only.
	eventsLost
	sourceAbsent
	// sourceStalled: a daemon runs, and writes no heartbeat.
	sourceStalled
	// backlogDelayed: a daemon runs, and reaches the relay only at the interval's end.
	backlogDelayed
	// rebooting: the machine is off.
	rebooting
	// paused: the relay's process does not run, which is also unavailable.
	paused
	// bootUnseen: the machine runs a boot in which the relay never starts.
	bootUnseen

	anyEffect = ^effect(0)
)

func (e effect) String() string {
	var names []string
	for index, name := range []string{"unavailable", "degraded", "tallyDuplicated", "clockWrong", "stateLost", "stateReverted", "keysLost", "eventsLost", "sourceAbsent", "sourceStalled", "backlogDelayed", "rebooting", "paused", "bootUnseen"} {
		if e>>index&1 != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "|")
}

// faultInterval is a period in which a fault has an effect. Without a collector and a relay, it affects the whole network.
type faultInterval struct {
	collector *collector
	relay     *relayIdentity
	// index is the slot of a collector's node, or the index of a relay's daemon.
	index    int
	effect   effect
	from, to time.Duration
}

type intervalList []*faultInterval

func (l intervalList) filter(effects effect, from, to time.Duration) (found intervalList) {
	for _, interval := range l {
		if interval.effect&effects != 0 && interval.from <= to && from <= interval.to {
			found = append(found, interval)
		}
	}
	return found
}

func (l intervalList) overlaps(effects effect, from, to time.Duration) bool {
	return len(l.filter(effects, from, to)) > 0
}

// findEnd returns the latest end of an interval that ends, and at least earliest.
func (l intervalList) findEnd(earliest time.Duration) time.Duration {
	for _, interval := range l {
		if interval.to < never {
			earliest = max(earliest, interval.to)
		}
	}
	return earliest
}

// addInterval ignores the faults of a host that has been replaced or is a copy.
func (h *host) addInterval(effect effect, from, to time.Duration) {
	if h.role == relayRole && h.identity.host != h || h.role != relayRole && h.collector.nodes[h.slot] != h {
		return
	}
	s := h.simulator
	s.writeLog(h.name, "effect %s from %.3f to %.3f", effect, from.Seconds(), to.Seconds())
	s.intervals = append(s.intervals, &faultInterval{h.collector, h.identity, h.slot, effect, from, to})
}

func (s *simulator) addNetworkInterval(effect effect, to time.Duration) {
	s.writeLog("simulator", "effect %s until %.3f", effect, to.Seconds())
	s.intervals = append(s.intervals, &faultInterval{effect: effect, from: s.now, to: to})
}

// addInterval records an effect on the daemon's source. One that never ends lasts until endSourceIntervals.
func (d *daemon) addInterval(effect effect, from, to time.Duration) {
	if h := d.host; h.identity.host == h {
		h.addInterval(effect, from, to)
		h.simulator.intervals[len(h.simulator.intervals)-1].index = d.index
	}
}

// endSourceIntervals follows the start of a run that reaches the relay.
func (r *relayIdentity) endSourceIntervals(daemonIndex int) {
	for _, interval := range r.listIntervals().filter(sourceAbsent|eventsLost, never, never) {
		if interval.index == daemonIndex {
			interval.to = r.host.simulator.now
		}
	}
}

func (r *relayIdentity) listIntervals() intervalList {
	return slices.DeleteFunc(slices.Clone(r.host.simulator.intervals), func(interval *faultInterval) bool { return interval.relay != r })
}

// listNodeIntervals returns the faults of the collector's nodes, apart from wrong clocks, ordered by their start.
func (s *simulator) listNodeIntervals(c *collector) intervalList {
	intervals := slices.DeleteFunc(slices.Clone(s.intervals), func(interval *faultInterval) bool {
		return interval.collector != c || interval.effect == clockWrong
	})
	slices.SortStableFunc(intervals, func(a, b *faultInterval) int { return cmp.Compare(a.from, b.from) })
	return intervals
}

// groupIntervals divides ordered intervals into groups that are at least rejoinTime apart.
func groupIntervals(intervals intervalList) (groups []intervalList) {
	end := -never
	for _, interval := range intervals {
		if interval.from > end+rejoinTime {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], interval)
		end = max(end, interval.to)
	}
	return groups
}

// findSecondSlot returns the first interval of another slot than the first interval's, or nil.
func (l intervalList) findSecondSlot() *faultInterval {
	if index := slices.IndexFunc(l, func(interval *faultInterval) bool { return interval.index != l[0].index }); index >= 0 {
		return l[index]
	}
	return nil
}

// isReplicated reports whether the collector had three nodes when the round with the given start could first be described.
func (s *simulator) isReplicated(c *collector, start time.Duration) bool {
	replicatedAt := max(c.replicatedAt, s.listNodeIntervals(c).filter(anyEffect, c.replicatedAt, c.replicatedAt+rejoinTime).findEnd(-never))
	return replicatedAt+rejoinTime < start-2*s.schedule.RoundDuration-s.schedule.EnrollWindow
}

// listOutages returns the faults that replication need not hide from the round with the given start: those of the network,
// of clocks, of a collector's only node, and of several nodes of one collector together.
func (s *simulator) listOutages(start time.Duration) (outages intervalList) {
	for _, interval := range s.intervals {
		if interval.relay == nil && (interval.collector == nil || interval.effect == clockWrong) {
			outages = append(outages, interval)
		}
	}
	for _, c := range s.collectors {
		intervals := s.listNodeIntervals(c)
		if !s.isReplicated(c, start) {
			outages = append(outages, slices.DeleteFunc(slices.Clone(intervals), func(interval *faultInterval) bool { return interval.index != 0 })...)
		}
		for _, group := range groupIntervals(intervals) {
			if second := group.findSecondSlot(); second != nil {
				outage := &faultInterval{collector: c, from: second.from, to: second.to}
				for _, interval := range group {
					outage.effect = outage.effect | interval.effect
					outage.to = max(outage.to, interval.to)
				}
				// If one node is away throughout, the others hold all that the collector needs, and their return ends the outage.
				// At a keeper, that also holds for a node that left after them.
				last := group[0]
				if c.role == keeperRole {
					last = slices.MaxFunc(group, func(a, b *faultInterval) int { return cmp.Compare(a.to, b.to) })
				}
				if outage.effect == unavailable && last.to == outage.to {
					others := slices.DeleteFunc(slices.Clone(group), func(interval *faultInterval) bool { return interval.index == last.index })
					outage.to = min(outage.to, slices.MaxFunc(others, func(a, b *faultInterval) int { return cmp.Compare(a.to, b.to) }).to+rejoinTime)
				}
				outages = append(outages, outage)
			}
		}
	}
	return outages
}

// hasKeptState reports whether the tally of a round has been one party, with every write on some disk throughout the round:
// no disk was lost unless the other nodes had theirs, and none was reverted unless the other nodes were running.
func (s *simulator) hasKeptState(round *observedRound) bool {
	const diskEffects = stateLost | stateReverted
	start, _, _ := round.getTimes()
	from := start - s.schedule.EnrollWindow
	tally := s.findCollector(round.Network.Tally.PublicKey)
	intervals := s.listNodeIntervals(tally)
	if s.intervals.overlaps(tallyDuplicated, from, s.now) || round.TallyNodeCount == 1 && intervals.overlaps(diskEffects, from, s.now) {
		return false
	}
	return !slices.ContainsFunc(groupIntervals(intervals), func(group intervalList) bool {
		hasRevert := group.overlaps(stateReverted, -never, never) && group.findSecondSlot() != nil
		return group.overlaps(anyEffect, from-rejoinTime, s.now) && (hasRevert || group.filter(diskEffects, -never, never).findSecondSlot() != nil)
	})
}

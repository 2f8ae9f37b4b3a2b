package simulation

import (
	"slices"
	"time"
)

var networkFaults = []fault{
	{"crash of all collectors", (*simulator).crashAllCollectors},
	{"partition of many hosts", (*simulator).splitNetwork},
	{"degraded network", (*simulator).degradeNetwork},
	{"wipe of a tally node whose informed peer is away", (*simulator).hideTallyWrites},
	{"predecessor and successor of a tally node with one peer each", func(s *simulator) bool { return s.splitTallySlot(false) }},
	{"two runs of a tally node at one address with one peer each", func(s *simulator) bool { return s.splitTallySlot(true) }},
	{"duplicated tally", (*simulator).planDuplicateTally},
}

func (s *simulator) crashAllCollectors() bool {
	outage := s.drawOutage()
	for _, c := range s.collectors {
		for _, h := range c.nodes {
			h.stop(s.drawDuration(outage/2, outage), false)
		}
	}
	return true
}

func (s *simulator) splitNetwork() bool {
	side := slices.DeleteFunc(slices.Clone(s.hosts), func(*host) bool { return s.drawChance(0.6) })
	duration := s.drawOutage()
	s.addPartition(duration, func(caller, callee *host, _ bool) bool {
		return slices.Contains(side, caller) != slices.Contains(side, callee)
	})
	for _, h := range side {
		h.addInterval(unavailable, s.now, s.now+duration)
	}
	s.addNetworkInterval(degraded, s.now+duration)
	return true
}

func (s *simulator) degradeNetwork() bool {
	drawProbability := func() float64 { return drawElement(s, []float64{0, 0.05, 0.3}) }
	c := &s.conditions
	c.degradedUntil = max(c.degradedUntil, s.now+s.drawDuration(time.Second, 2*s.schedule.RoundDuration))
	c.lossProbability, c.delayProbability, c.duplicateProbability = drawProbability(), drawProbability(), drawProbability()
	s.addNetworkInterval(degraded, c.degradedUntil)
	return true
}

// planDuplicateTally in half of the cases sets up competing proposals, which tallies that share the relays rarely
// reach: the duplicate starts just before a report deadline, and keeper 0 is down while both propose.
func (s *simulator) planDuplicateTally() bool {
	delay := s.computeNextExpiry() - s.schedule.PublishTimeout - 2*maxClockSkew - s.now
	if s.drawChance(0.5) || delay < 0 || s.now+delay > s.faultHorizon {
		return s.duplicateTally()
	}
	// With every relay included, both tallies would propose the same deadline and set.
	s.relays[len(s.relays)-1].host.stop(delay, false)
	s.runFaultStep(delay, func() {
		s.duplicateTally()
		for _, h := range s.collectors[1].nodes {
			h.stop(s.schedule.ReportGrace+time.Second, false)
		}
	})
	return true
}

// duplicateTally runs a second host at the address of each of the tally's nodes, with a copy of its disk or an empty one.
func (s *simulator) duplicateTally() bool {
	tally := s.collectors[0]
	if s.intervals.overlaps(tallyDuplicated, s.now, never) {
		return false
	}
	for _, h := range s.hosts {
		h.prefersDuplicate = h.collector != tally && s.drawChance(0.5)
	}
	copiesDisks := s.drawChance(0.5)
	duration := s.drawDuration(time.Second, 2*s.schedule.RoundDuration)
	for _, original := range tally.nodes {
		h := s.addNode(tally, original.slot, original.settings)
		h.address = original.address
		h.isDuplicate = true
		h.prefersDuplicate = true
		if copiesDisks {
			h.disk.image = original.disk.image
		}
		s.runAfter(0, h.start)
		s.runAfter(duration, func() { h.stop(never, false) })
	}
	s.addNetworkInterval(tallyDuplicated, s.now+duration)
	return true
}

// planOutagesAtExpiry makes whole collectors unavailable around the first round's last grace period and expiry. With every
// fourth schedule, too few relays report in that round.
func (s *simulator) planOutagesAtExpiry() {
	end, grace := s.schedule.RoundDuration, s.schedule.ReportGrace
	expiry := end + grace + s.schedule.PublishTimeout
	boundaries := []time.Duration{end - 2*time.Second, end + grace, expiry - 2*grace, expiry - grace, expiry, expiry + grace}
	for _, c := range s.collectors {
		times := make([]time.Duration, 2*drawElement(s, []int{0, 0, 1, 1, 1, 2}))
		for index := range times {
			spread := drawElement(s, []time.Duration{time.Second / 2, time.Second, grace})
			times[index] = max(drawElement(s, boundaries)+s.drawDuration(-spread, spread), time.Second)
		}
		if len(times) > 0 && s.drawChance(0.5) {
			times[0] = boundaries[0]
		}
		slices.Sort(times)
		for outage := range slices.Chunk(times, 2) {
			s.faultHorizon = max(s.faultHorizon, outage[0])
			s.runAt(outage[0], func() { c.startOutage(outage[1] - s.now) })
		}
	}
	s.faultHorizon += time.Second
	if s.drawChance(0.25) {
		for _, r := range s.relays[1:] {
			s.runAt(end/2, func() { r.host.stop(end+grace-s.now, false) })
		}
		s.faultHorizon = max(s.faultHorizon, end)
	}
}

// startOutage kills, pauses or partitions every node of the collector.
func (c *collector) startOutage(duration time.Duration) {
	s := c.nodes[0].simulator
	s.statistics["faults"]++
	begin := drawElement(s, []func(*host, time.Duration){func(h *host, downtime time.Duration) { h.stop(downtime, false) }, (*host).pause, (*host).isolate})
	for _, h := range c.nodes {
		begin(h, duration)
	}
}

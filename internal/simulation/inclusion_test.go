package simulation

import (
	"slices"
	"time"
)

// reportTime is how long a relay needs to be available in order to report, while one node of each collector is faulty.
const reportTime = 4500 * time.Millisecond

// canReport reports whether a relay had the descriptor in time, has lost nothing of the round, and was available before it expired.
func (s *simulator) canReport(r *relayIdentity, round *observedRound) bool {
	start, end, expiry := round.getTimes()
	intervals, enrollAt := r.listIntervals(), start-s.schedule.EnrollWindow
	// A relay that was down has learned of an earlier loss only since.
	lossFrom := start - time.Second
	for _, interval := range slices.Backward(intervals.filter(unavailable, -never, start)) {
		if interval.to >= lossFrom-time.Second {
			lossFrom = min(lossFrom, interval.from-time.Second)
		}
	}
	sealedBy := min(round.getCloseTime(), expiry)
	if !round.roster.HasRelay(r.key.Public()) || intervals.overlaps(stateLost|stateReverted, enrollAt-time.Second, sealedBy) ||
		intervals.overlaps(eventsLost|clockWrong, lossFrom, sealedBy) || !s.hasEnoughSources(r, start, end) ||
		round.result == nil && intervals.overlaps(unavailable, expiry-2*s.schedule.ReportGrace, expiry) {
		return false
	}
	deliveredAt, isDelivered := s.observations.deliveries[delivery{r.host, round.Digest}]
	isKept := isDelivered && deliveredAt < start-2*maxClockSkew && !intervals.overlaps(stateLost|stateReverted|clockWrong, deliveredAt, start)
	return isKept || s.isEnrollWindowFaultFree(start) && !intervals.overlaps(unavailable|clockWrong, enrollAt, start+maxClockSkew)
}

// hasEnoughSources reports whether the relay's gaps and its clock skew add up to at most max_source_gap or, in batch mode,
// whether a daemon has run.
func (s *simulator) hasEnoughSources(r *relayIdentity, start, end time.Duration) bool {
	downtime := s.computeClockSkew(r.host) + r.computeUnobservedTime(start, end)
	if r.isBatch {
		return downtime <= s.schedule.GetMaxSourceGap() && slices.ContainsFunc(r.welcomeTimes, func(at time.Duration) bool { return start <= at && at < end-time.Second })
	}
	// Such a reboot can hide a clock error of its whole length. The part inside the round is a gap already.
	for _, reboot := range r.listIntervals().filter(rebootUnchecked, start-maxClockSkew, end+maxClockSkew) {
		downtime += max(start-reboot.from, 0) + max(reboot.to-end, 0)
	}
	for _, interval := range r.listIntervals().filter(sourceAbsent, start-maxClockSkew, end+maxClockSkew) {
		// A hello of v0.1.0 names only the tick of a daemon's start. Within that tick, the gap lasts until the relay reads the hello.
		gapEnd := interval.to
		if index := slices.IndexFunc(r.welcomeTimes, func(at time.Duration) bool { return at >= gapEnd }); r.host.hasReleasedClients && index >= 0 && r.welcomeTimes[index] < floorTime(gapEnd, time.Second)+time.Second+maxClockSkew {
			gapEnd = r.welcomeTimes[index]
		}
		downtime += min(gapEnd, end+maxClockSkew) - max(interval.from, start-maxClockSkew)
	}
	return downtime <= s.schedule.GetMaxSourceGap()
}

// computeUnobservedTime returns the longer side of the outages across start or end in which no source reports clock steps. The
// relay has read its clock at most a second before each, and knows no beginning of one that has cost its checkpoint.
func (r *relayIdentity) computeUnobservedTime(start, end time.Duration) (total time.Duration) {
	const margin = time.Second + 2*maxClockSkew
	intervals := r.listIntervals()
	for _, boundary := range []time.Duration{start, end} {
		// An outage lasts until the sources have connected again, which a stall or a wrong socket of theirs delays.
		from, to := boundary, boundary
		readFrom := boundary - margin - reconnectInterval
		for _, stall := range slices.Backward(intervals.filter(unavailable|backlogDelayed, -never, boundary)) {
			if stall.effect&clockUnobserved == 0 && stall.to >= readFrom {
				readFrom = min(readFrom, stall.from)
			}
		}
		outages := intervals.filter(clockUnobserved, readFrom, boundary+margin)
		for _, outage := range outages {
			from, to = min(from, outage.from), max(to, outage.to)
		}
		if len(outages) == 0 {
			continue
		}
		// Outages that overlap are one.
		for range intervals {
			for _, outage := range intervals.filter(clockUnobserved, from, to) {
				from, to = min(from, outage.from), max(to, outage.to)
			}
		}
		if to >= never || intervals.overlaps(stateLost|stateReverted, from, to) {
			return maxWaitedStep * time.Second
		}
		total += max(boundary-from+time.Second, to-boundary)
	}
	return total
}

// computeClockSkew returns the most by which a relay's clock, without its steps, can be ahead of and behind the collectors' time.
func (s *simulator) computeClockSkew(relay *host) time.Duration {
	var skews []time.Duration
	for _, h := range s.hosts {
		if h == relay || h.role != relayRole {
			skews = append(skews, h.clockOffset-h.clockOffset.Round(time.Second))
		}
	}
	return slices.Max(skews) - slices.Min(skews)
}

// hasHadTimeToReport reports whether the relay was available for reportTime at the beginning or the end of the grace period.
// After an outage of the collectors, it must have been available until the result.
func (s *simulator) hasHadTimeToReport(r *relayIdentity, round *observedRound) bool {
	start, end, _ := round.getTimes()
	intervals, deadline := r.listIntervals(), end+s.schedule.ReportGrace
	isAvailable := func(from, to time.Duration) bool { return !intervals.overlaps(unavailable, from, to) }
	if s.hasOutage(start, end-rejoinTime, round.publishedAt) {
		return isAvailable(end, round.publishedAt)
	}
	return isAvailable(end, end+reportTime) || isAvailable(deadline-reportTime, deadline)
}

// recordDaemonsStalledAtStart counts a daemon as absent until it can connect to a relay that starts now, if another daemon
// would wait for an acknowledgment meanwhile for longer than the relay allows: half of report_grace, within 1 to 10 s.
func (h *host) recordDaemonsStalledAtStart() {
	s := h.simulator
	givenUpAt := s.now + min(max(s.schedule.ReportGrace/2, time.Second), 10*time.Second)
	for index, d := range h.daemons {
		if d != nil && len(h.daemons) > 1 && givenUpAt < d.stalledUntil+reconnectInterval {
			s.intervals = append(s.intervals, &faultInterval{relay: h.identity, index: index, effect: sourceAbsent, from: s.now, to: d.stalledUntil + reconnectInterval})
		}
	}
}

package simulation

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
)

// reportTime is how long a relay needs to be available in order to report, while one node of each collector is faulty.
const reportTime = 4500 * time.Millisecond

// canReport reports whether a relay had the descriptor in time, has lost nothing of the round, and was available before it expired.
func (s *simulator) canReport(r *relayIdentity, round *observedRound) bool {
	start, end, expiry := round.getTimes()
	intervals := r.listIntervals()
	enrollAt := start - s.schedule.EnrollWindow
	// A clock that is ahead within the limit reaches a boundary early. One that is wrong only inside the round costs nothing.
	isClockWrongAt := func(boundary time.Duration) bool {
		return intervals.overlaps(clockWrong, boundary-s.schedule.GetMaxSourceGap()-2*maxClockSkew, boundary+time.Second)
	}
	sealedBy := min(round.getCloseTime(), expiry)
	// A report awaits each source's first heartbeat after the end.
	awaitedSources := intervals.filter(sourceAbsent, end-maxClockSkew, end+maxClockSkew)
	lastReportFrom := expiry - 2*s.schedule.ReportGrace
	isLate := intervals.overlaps(unavailable, lastReportFrom, expiry) || awaitedSources.overlaps(anyEffect, lastReportFrom, expiry)
	if r.isBlocked || !round.roster.HasRelay(r.key.Public()) || intervals.overlaps(stateLost|stateReverted, enrollAt-time.Second, sealedBy) ||
		isClockWrongAt(start) || isClockWrongAt(end) || r.hasBrokenChain(start, end) || r.hasCutInUnseenBoot(start, end) || !s.hasEnoughSources(r, start, end) ||
		s.hasLongRevert(r, start, end) || round.result == nil && isLate {
		return false
	}
	deliveredAt, isDelivered := s.observations.deliveries[delivery{r.host, round.Digest}]
	isKept := isDelivered && deliveredAt < start-2*maxClockSkew && !intervals.overlaps(stateLost|stateReverted|clockWrong, deliveredAt, start)
	return isKept || s.isEnrollWindowFaultFree(start) && !intervals.overlaps(unavailable|clockWrong, enrollAt, start+maxClockSkew)
}

// hasBrokenChain reports whether a source has lost a heartbeat from its last one before start to its first one after end.
func (r *relayIdentity) hasBrokenChain(start, end time.Duration) bool {
	intervals := r.listIntervals()
	for _, loss := range intervals.filter(eventsLost, -never, never) {
		from, to := loss.from, loss.to
		for _, silence := range intervals.filter(sourceAbsent|sourceStalled, from, to) {
			if silence.index == loss.index {
				from, to = min(from, silence.from), max(to, silence.to+time.Second)
			}
		}
		if from <= end+maxClockSkew && to >= start-maxClockSkew {
			return true
		}
	}
	return false
}

// hasCutInUnseenBoot reports whether a cut or the last frame of a source is in a boot whose uptime no reading can place. Such a boot
// inside the round costs nothing.
func (r *relayIdentity) hasCutInUnseenBoot(start, end time.Duration) bool {
	intervals := r.listIntervals()
	for _, boot := range intervals.filter(bootUnseen, -never, never) {
		for _, before := range intervals.filter(sourceAbsent, boot.from, boot.from) {
			for _, after := range intervals.filter(sourceAbsent, boot.to, boot.to) {
				hasRun := after != before && after.index == before.index
				if hasRun && (before.from <= start+maxClockSkew && start-maxClockSkew <= boot.to || before.from <= end+maxClockSkew && end-maxClockSkew <= after.to) {
					return true
				}
			}
		}
	}
	return false
}

// hasEnoughSources reports whether each source's downtime and the clock skew add up to at most max_source_gap or, in batch mode,
// whether a batch has committed and the pauses and reboots add up to at most that.
func (s *simulator) hasEnoughSources(r *relayIdentity, start, end time.Duration) bool {
	spare := s.schedule.GetMaxSourceGap() - s.computeClockSkew(r.host)
	if r.isBatch {
		for _, interval := range r.listIntervals().filter(paused, start, end) {
			spare -= min(interval.to, end) - max(interval.from, start)
		}
		// Without a reading after it, a reboot before the round counts too, and so does one between its end and the next reading.
		for _, reboot := range r.listIntervals().filter(rebooting, -never, end+s.schedule.ReportGrace) {
			if reboot.to >= start || !r.couldReadTime(reboot.to, start) {
				spare -= r.listIntervals().filter(unavailable, reboot.from, reboot.from).findEnd(reboot.to) - reboot.from
			}
		}
		return spare >= 0 && slices.ContainsFunc(r.commits, func(b *batch) bool { return start <= b.sentAt && b.decidedAt < end })
	}
	for index := range r.daemonCount {
		if r.computeDowntime(index, start-maxClockSkew, end+maxClockSkew) > spare {
			return false
		}
	}
	return true
}

// computeDowntime returns what docs/relay-operators.md charges to a source between start and end.
func (r *relayIdentity) computeDowntime(index int, start, end time.Duration) (downtime time.Duration) {
	const frameCoverage, dateResolution = 2 * time.Second, 100 * time.Millisecond
	// Only a reading before the starting cut bounds it. The relay has no uptime of an unseen boot either.
	for _, reboot := range r.listIntervals().filter(rebooting|bootUnseen, -never, start) {
		if reboot.to < start && !r.couldReadTime(reboot.to, start) {
			downtime += reboot.to - reboot.from
		}
	}
	for _, interval := range r.listIntervals().filter(sourceAbsent|sourceStalled|rebooting, start, end) {
		inside := min(interval.to, end) - max(interval.from, start)
		switch {
		case interval.effect == rebooting:
			// No uptime places a reboot's other side. The part inside the round is an absence already.
			downtime += interval.to - interval.from - inside
		case interval.index != index:
		case interval.effect == sourceAbsent:
			downtime += inside + dateResolution
		case interval.from < start+2*maxClockSkew:
			// The frame of a stall belongs to the round in which it begins.
			downtime += inside
		default:
			downtime += max(inside-frameCoverage, 0) + max(interval.to-end+2*maxClockSkew, 0)
		}
	}
	return downtime
}

// couldReadTime reports whether the relay and the tally were both available at some instant from one time until a round's start,
// with time left for the relay to dial each of the tally's unavailable nodes in vain, and to dial again after the tally's outage.
func (r *relayIdentity) couldReadTime(from, start time.Duration) bool {
	const dialTimeout = time.Second
	s := r.host.simulator
	outages := slices.DeleteFunc(s.listOutages(start), func(outage *faultInterval) bool { return outage.collector == nil || outage.collector.role != tallyRole })
	outages = append(outages, r.listIntervals()...)
	redialAt := from
	for instant := from; instant <= start; instant++ {
		current := outages.filter(unavailable, instant, instant)
		if len(current) == 0 {
			unavailableSlots := map[int]bool{}
			tally := s.findCollector(s.generations.FindByRoundStart(firstStart.Add(instant).Unix()).Tally.PublicKey)
			for _, interval := range s.listNodeIntervals(tally).filter(unavailable, instant, instant) {
				unavailableSlots[interval.index] = true
			}
			return max(instant+time.Duration(len(unavailableSlots))*dialTimeout, redialAt) <= start
		}
		if instant = current[0].to; current[0].relay == nil {
			redialAt = instant + failover.MaxDialInterval
		}
	}
	return false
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
	intervals := r.listIntervals()
	deadline := end + s.schedule.ReportGrace
	isAvailable := func(from, to time.Duration) bool {
		// A report awaits each source's first heartbeat after the end.
		isAwaited := intervals.filter(sourceAbsent|backlogDelayed, end-maxClockSkew, to).overlaps(anyEffect, from, to)
		return !intervals.overlaps(unavailable, from, to) && !isAwaited
	}
	if s.hasOutage(start, end-rejoinTime, round.publishedAt) {
		return isAvailable(end, round.publishedAt)
	}
	return isAvailable(end, end+reportTime) || isAvailable(deadline-reportTime, deadline)
}

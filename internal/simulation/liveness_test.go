package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// propagationDelay allows collectors a few sync intervals to pass on an outcome.
const propagationDelay = 3 * time.Second

// hasRecovered reports whether a round that started after the last outage is published and every earlier one has had
// its time. It checks the second half of invariant 9: a lost round does not block the next.
func (s *simulator) hasRecovered() bool {
	schedule := s.schedule
	recoveredAt := s.intervals.findEnd(max(s.successorInstalledAt, s.lastFaultStepAt, s.faultHorizon))
	if s.now > s.faultHorizon+10*(schedule.RoundDuration+schedule.PublishTimeout) || s.now > recoveredAt+4*max(schedule.RoundDuration, 12*time.Second)+schedule.EnrollWindow+schedule.ReportGrace+schedule.PublishTimeout {
		s.reportViolation("bounded wait", "no round is published after the last fault, which ended at %s", recoveredAt)
		return true
	}
	if s.now <= max(recoveredAt, s.intervals.findEnd(-never)+propagationDelay) {
		return false
	}
	for _, round := range s.observations.rounds {
		if !s.isPropagated(round) {
			return false
		}
		start, end, _ := round.getTimes()
		earliestStart := s.listOutages(start).findEnd(s.successorInstalledAt)
		if s.verifiesRecovery {
			earliestStart = recoveredAt + schedule.EnrollWindow + time.Second
		}
		if round.result != nil && start >= earliestStart && end+schedule.RoundDuration+schedule.ReportGrace > s.faultHorizon {
			return true
		}
	}
	return false
}

// getCloseTime returns when the round had its outcome, or its expiry.
func (r *observedRound) getCloseTime() time.Duration {
	switch {
	case r.result != nil:
		return r.publishedAt
	case r.isAborted:
		return r.abortedAt
	}
	return convertTick(r.Times.Expiry)
}

// isPropagated reports whether every collector has had time to learn of a round's outcome or expiry.
func (s *simulator) isPropagated(round *observedRound) bool {
	return s.now >= round.getCloseTime()+propagationDelay
}

// checkLiveness checks, after the last fault, that no round or relay is missing without a cause.
func (s *simulator) checkLiveness() {
	previousEnd := time.Duration(0)
	for _, round := range s.observations.rounds {
		// A successor has taken over this round and has not described it, so it counts as missing.
		if !round.BelongsTo(s.generations) && round.result == nil {
			s.statistics["rounds reassigned"]++
			continue
		}
		start, end, _ := round.getTimes()
		for missing := max(previousEnd, s.schedule.RoundDuration); missing < start && !s.hasRoundDurationChange; missing += s.schedule.RoundDuration {
			if s.isDescribable(missing) {
				s.reportViolation("liveness", "no round starts at %s", missing)
			}
		}
		previousEnd = end
		if !s.isPropagated(round) {
			return
		}
		s.statistics["rounds"]++
		switch {
		case round.result != nil:
			s.statistics["rounds published"]++
		case round.isAborted:
			s.statistics["rounds aborted"]++
		default:
			s.statistics["rounds unconfirmed"]++
		}
		if !round.isLost {
			s.checkPublication(round)
		}
		s.checkReaders(round)
	}
	if s.hasRoundDurationChange {
		return
	}
	// The round after the latest described one is due when its enroll window opens.
	if s.now > previousEnd-s.schedule.EnrollWindow && s.isDescribable(previousEnd) {
		s.reportViolation("liveness", "no round starts at %s", previousEnd)
	}
}

// hasOutage reports whether the round with the given start has an outage between from and to. A wrong clock alone is none.
func (s *simulator) hasOutage(start, from, to time.Duration) bool {
	return s.listOutages(start).overlaps(anyEffect&^clockWrong, from, to)
}

// isEnrollWindowFaultFree reports whether the collectors were available, and had the round's network file, during the
// enroll window before start.
func (s *simulator) isEnrollWindowFaultFree(start time.Duration) bool {
	lacksFile := len(s.generations) > 1 && start >= convertTick(s.generations[1].Start) && s.successorInstalledAt > start-s.schedule.EnrollWindow
	return !lacksFile && !s.hasOutage(start, start-s.schedule.EnrollWindow, start+maxClockSkew) && !s.isTimeUndecided(start, start)
}

// isDescribable reports whether a round must have the given start. A tally without a future round begins with one whose
// whole enroll window lies ahead, once it has heard from every keeper.
func (s *simulator) isDescribable(start time.Duration) bool {
	return s.isEnrollWindowFaultFree(start) && !s.hasOutage(start, start-s.schedule.EnrollWindow-propagationDelay, start)
}

// isTimeUndecided reports whether a wrong clock has met an outage, up to the given time, so that a collector may have had no
// majority of right clocks to follow.
func (s *simulator) isTimeUndecided(start, until time.Duration) bool {
	from := start - 2*s.schedule.RoundDuration - s.schedule.EnrollWindow
	return slices.ContainsFunc(s.listOutages(start).filter(clockWrong, from, until), func(clock *faultInterval) bool {
		return s.hasOutage(start, clock.from-rejoinTime, clock.to)
	})
}

// isRecoverable reports whether every collector was back with what it needs one grace period before expiry.
func (s *simulator) isRecoverable(round *observedRound) bool {
	start, end, expiry := round.getTimes()
	outages := s.listOutages(start)
	grace := s.schedule.ReportGrace
	enrollAt := start - s.schedule.EnrollWindow
	closedAt := round.getCloseTime()
	if round.result == nil {
		closedAt = expiry
	}
	isKeeperOutage := func(interval *faultInterval) bool { return interval.collector.role == keeperRole }
	// Before the start a revision replaces a lost key. After the end, the state directory may hold the only mask sum.
	isSecretLost := outages.overlaps(keysLost, enrollAt, closedAt) ||
		outages.overlaps(keysLost, start-3*(end-start), start) && !s.isEnrollWindowFaultFree(start) ||
		slices.ContainsFunc(s.collectors[1:], func(keeper *collector) bool {
			return s.mayRejoinLate(keeper, enrollAt-(end-start), closedAt)
		}) ||
		slices.ContainsFunc(outages.filter(stateLost|stateReverted, end, closedAt), isKeeperOutage)
	// Two tallies can describe a round twice, or split the ballots of a keeper's nodes.
	isContested := outages.overlaps(tallyDuplicated, enrollAt, start) || len(s.collectors[1].nodes) > 1 && outages.overlaps(tallyDuplicated, end, closedAt)
	return round.isReplicated && !isSecretLost && !isContested && !s.isTimeUndecided(start, closedAt) &&
		(!s.hasOutage(start, expiry-grace, expiry) || !s.hasOutage(start, end-grace, min(end+3*grace, expiry)))
}

// mayRejoinLate reports whether two nodes of keeper have lost their shares between from and to, and a degraded network
// can have kept the first from rejoining in between.
func (s *simulator) mayRejoinLate(keeper *collector, from, to time.Duration) bool {
	losses := s.listNodeIntervals(keeper).filter(keysLost, from, to)
	second := losses.findSecondSlot()
	return second != nil && s.intervals.overlaps(degraded, losses[0].to, losses[0].to+rejoinTime) && s.intervals.overlaps(degraded, second.from-rejoinTime, second.from)
}

// checkPublication checks the rule that a recoverable round is published with every healthy relay.
func (s *simulator) checkPublication(round *observedRound) {
	start, end, _ := round.getTimes()
	if !s.isRecoverable(round) || round.roster == nil {
		return
	}
	able := slices.DeleteFunc(slices.Clone(s.relays), func(r *relayIdentity) bool { return !s.canReport(r, round) })
	inclusions := make([]protocol.Inclusion, len(round.roster.Relays))
	for _, r := range able {
		inclusions[round.roster.Indexes[r.key.Public()]] = protocol.Included
	}
	switch {
	case round.CheckInclusions(round.roster.Roster, inclusions) != nil:
	case round.result == nil && s.mayLackConsents(round):
		s.statistics["rounds lost for lack of consents"]++
		s.checkConsentReason(round)
	default:
		s.statistics["rounds that had to publish"]++
		if round.result == nil {
			s.reportViolation("liveness", "%s is not published although %d relays could report", round, len(able))
		}
	}
	if round.result == nil || s.listOutages(start).overlaps(degraded|tallyDuplicated, end-s.schedule.ReportGrace, round.publishedAt) {
		return
	}
	for _, r := range able {
		if s.hasHadTimeToReport(r, round) {
			s.statistics["relays that had to be included"]++
			if inclusion := round.getInclusion(r); inclusion != protocol.Included {
				s.reportViolation("liveness", "%s excludes %s as %s", round, r.name, inclusion)
			}
		}
	}
}

// checkReaders checks that every current node that has been available serves the result or a true reason.
func (s *simulator) checkReaders(round *observedRound) {
	for _, c := range s.collectors {
		if !s.generations.GetLatest().HasCollector(c.key.Public()) {
			continue
		}
		recent := s.listNodeIntervals(c).filter(anyEffect, s.now-rejoinTime, never)
		for _, h := range c.nodes {
			if s.now < c.replicatedAt+rejoinTime && h.slot > 0 || slices.ContainsFunc(recent, func(interval *faultInterval) bool { return interval.index == h.slot }) {
				continue
			}
			if h.role == keeperRole {
				h.process.checkClosedKeys(round)
			}
			if round.isLost {
				continue
			}
			if round.result == nil {
				h.process.checkReason(round)
			} else if encoded, err := h.process.ledger.ReadResult(round.ID); !bytes.Equal(encoded, round.encoded) {
				s.reportViolation("liveness", "%s does not serve %s: %v", h.name, round, err)
			} else {
				h.process.checkDisputes(round)
			}
		}
	}
}

package simulation

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// reasonFacts maps the pattern of each clause of a reason to the test of its truth, which gets the submatches.
var reasonFacts = map[*regexp.Regexp]func(s *simulator, round *observedRound, match []string) bool{
	regexp.MustCompile(`^expired$`): func(s *simulator, round *observedRound, _ []string) bool {
		start, _, expiry := round.getTimes()
		return round.getCloseTime() > expiry-time.Second || s.isTimeUndecided(start, expiry)
	},
	regexp.MustCompile(`^round key lost by (.+)$`): checkKeepers(func(s *simulator, round *observedRound, index int) bool {
		start, _, expiry := round.getTimes()
		keeper := s.findCollector(round.Network.Keepers[index].PublicKey)
		// Ballots for different proposals erase the shares too.
		return s.listNodeIntervals(keeper).overlaps(keysLost|stateLost|stateReverted, -never, expiry) || s.isTimeUndecided(start, expiry) ||
			s.intervals.overlaps(tallyDuplicated, -never, expiry)
	}),
	regexp.MustCompile(`^state lost by (.+)$`): checkKeepers(func(s *simulator, round *observedRound, index int) bool {
		keeper := s.findCollector(round.Network.Keepers[index].PublicKey)
		return s.listNodeIntervals(keeper).overlaps(stateLost|stateReverted, -never, s.now)
	}),
	regexp.MustCompile(`^(.+) did not answer (.+)$`): func(s *simulator, round *observedRound, match []string) bool {
		for subject := range strings.SplitSeq(match[1], ", ") {
			for observer := range strings.SplitSeq(match[2], ", ") {
				if !s.hasFailedPolls(round, s.findCollectorByName(observer), s.findCollectorByName(subject)) {
					return false
				}
			}
		}
		return true
	},
	regexp.MustCompile(`^(.+) reported too few nodes with the round key to .+$`): checkKeepers(func(s *simulator, round *observedRound, index int) bool {
		_, _, expiry := round.getTimes()
		keeper := s.findCollector(round.Network.Keepers[index].PublicKey)
		return s.listNodeIntervals(keeper).overlaps(anyEffect, -never, expiry) || s.intervals.overlaps(anyEffect, -never, expiry)
	}),
	regexp.MustCompile(`^.+ reported a partition of its nodes to .+$`): func(s *simulator, round *observedRound, _ []string) bool {
		_, _, expiry := round.getTimes()
		tally := s.findCollector(round.Network.Tally.PublicKey)
		return len(tally.nodes) > 1 && (s.listNodeIntervals(tally).overlaps(anyEffect, -never, expiry) || s.intervals.overlaps(anyEffect, -never, expiry))
	},
	regexp.MustCompile(`^consents: \d+ missing$`): func(s *simulator, round *observedRound, _ []string) bool {
		_, end, expiry := round.getTimes()
		return slices.ContainsFunc(s.observations.reports, func(report sentReport) bool { return report.Round == round.ID }) && s.intervals.overlaps(anyEffect, end-maxClockSkew, expiry)
	},
	regexp.MustCompile(`^(?:\w+ )?relays: (\d+) reported, \d+ needed$`): func(s *simulator, round *observedRound, match []string) bool {
		count, _ := strconv.Atoi(match[1])
		return count <= len(slices.DeleteFunc(slices.Clone(s.observations.reports), func(report sentReport) bool { return report.Round != round.ID }))
	},
	regexp.MustCompile(`^(?:aborted at the expiry|abort followed) by (.+)$`): checkKeepers(func(_ *simulator, round *observedRound, index int) bool {
		return round.aborts.Has(index)
	}),
	regexp.MustCompile(`^proposal signed by (.+)$`): checkKeepers(hasVoted),
	regexp.MustCompile(`^no vote from (.+)$`): checkKeepers(func(s *simulator, round *observedRound, index int) bool {
		return !hasVoted(s, round, index)
	}),
	regexp.MustCompile(`^no (?:result|receipt) from .+$`): func(_ *simulator, round *observedRound, _ []string) bool {
		return len(round.votes) == len(round.Network.Keepers)
	},
}

func hasVoted(_ *simulator, round *observedRound, keeperIndex int) bool {
	_, found := round.votes[keeperIndex]
	return found
}

// checkKeepers returns the test of a clause that lists keepers of which isTrue holds.
func checkKeepers(isTrue func(s *simulator, round *observedRound, keeperIndex int) bool) func(*simulator, *observedRound, []string) bool {
	return func(s *simulator, round *observedRound, match []string) bool {
		return !slices.ContainsFunc(strings.Split(match[1], ", "), func(name string) bool {
			return !isTrue(s, round, round.Network.FindKeeper(s.findCollectorByName(name).key.Public()))
		})
	}
}

func (s *simulator) findCollectorByName(name string) *collector {
	return s.collectors[slices.IndexFunc(s.collectors, func(c *collector) bool { return c.name == name })]
}

// hasFailedPolls reports whether polls by observer failed after the round's end for more nodes of subject than it tolerates.
// A tally of any size tolerates one, because each register has three.
func (s *simulator) hasFailedPolls(round *observedRound, observer, subject *collector) bool {
	start, end, expiry := round.getTimes()
	if s.isTimeUndecided(start, expiry) {
		end = -never
	}
	failedCount := 0
	for _, h := range subject.hosts {
		if slices.ContainsFunc(s.observations.failedPolls[poll{observer, h}], func(at time.Duration) bool { return at > end }) {
			failedCount++
		}
	}
	return failedCount >= min(len(subject.nodes), 2) || failedCount > 0 && subject.replicatedAt > -never
}

// checkReason requires that every clause of the reason is true, and that it names a collector which was away from the
// round's end until after its expiry, if another collector was there to see it.
func (p *process) checkReason(round *observedRound) {
	s := p.simulator
	entry := p.ledger.Get(round.ID)
	if entry == nil {
		return
	}
	reason := p.ledger.BuildRoundInfo(entry).Reason
	s.statistics["reasons checked"]++
	for clause := range strings.SplitSeq(reason, "; ") {
		isTrue := false
		for pattern, test := range reasonFacts {
			if match := pattern.FindStringSubmatch(clause); match != nil {
				isTrue = test(s, round, match)
			}
		}
		if !isTrue {
			s.reportViolation("true reason", "%s gives %q for %s, of which %q is false or unknown", p.name, reason, round, clause)
		}
	}
	start, end, expiry := round.getTimes()
	outages := s.listOutages(start).filter(anyEffect, end, expiry+propagationDelay)
	isOfOtherCollector := func(outage *faultInterval) bool { return outage.collector != outages[0].collector }
	if len(outages) == 0 || slices.ContainsFunc(outages, isOfOtherCollector) || outages[0].collector == nil || round.getCloseTime() < expiry-time.Second {
		return
	}
	absent := outages[0].collector
	isNodePresent := func(h *host) bool {
		return !slices.ContainsFunc(s.listNodeIntervals(absent), func(interval *faultInterval) bool {
			return interval.index == h.slot && interval.effect == unavailable && interval.from < end && interval.to > expiry+time.Second
		})
	}
	if !slices.ContainsFunc(absent.nodes, isNodePresent) && round.Network.HasCollector(absent.key.Public()) && s.profile.name == "expiry" {
		s.statistics["absent collectors named"]++
		if !regexp.MustCompile(`(^|; )[^;]*` + absent.name + `[^;]* did not answer`).MatchString(reason) {
			s.reportViolation("true reason", "%s gives %q for %s, expected that %s did not answer", p.name, reason, round, absent.name)
		}
	}
}

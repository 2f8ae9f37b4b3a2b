package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

var amnesiaSeedRange = flag.String("amnesia-seeds", "0:12", "`first:end` range of seeds of TestTallyAmnesiaGivesNoSecondMaskedSum")

// mayHaveIndependentFallback reports whether two tallies have run at once in a round whose last voting time has passed.
// One of them can then have proposed without the relays' consent.
func (s *simulator) mayHaveIndependentFallback(round *observedRound) bool {
	_, end, _ := round.getTimes()
	return s.now >= round.GetLastVotingTime().Sub(firstStart)-maxClockSkew && s.intervals.overlaps(tallyDuplicated, end, s.now)
}

func (o *observations) recordCommitments(status *protocol.Status) {
	for _, shown := range status.Rounds {
		if round := o.findRound(shown.Round); shown.Commitment != (protocol.Commitment{}) && !slices.Contains(round.commitments, shown.Commitment) {
			round.commitments = append(round.commitments, shown.Commitment)
		}
	}
}

// hasForgottenConsent reports whether a tally that has lost its state has drafted another set than relays have consented to.
func (s *simulator) hasForgottenConsent(round *observedRound) bool {
	return len(round.commitments) > 1 && !s.hasKeptState(round)
}

// planAmnesia has the keepers hide the first proposal. Every node of the tally then returns with an empty disk, or with one
// from before the report deadline, and an included relay may be gone. In some schedules no relay hears of that proposal.
func (s *simulator) planAmnesia() {
	s.setHorizon(1)
	end, grace, tally := s.schedule.RoundDuration, s.schedule.ReportGrace, s.collectors[0]
	s.faultHorizon = end + grace + s.schedule.PublishTimeout
	images, effect := map[*host]diskImage{}, drawElement(s, []effect{stateLost, stateReverted})
	s.runAt(end+s.drawDuration(-time.Second, grace/2), func() {
		for _, h := range tally.nodes {
			if images[h] = (diskImage{}); effect == stateReverted {
				images[h] = h.disk.image
			}
		}
	})
	hasProposed := false
	if s.drawChance(0.3) {
		s.runAt(end+grace*3/4, func() {
			s.addPartition(s.faultHorizon-s.now, func(caller, _ *host, _ bool) bool { return caller.role == relayRole && !hasProposed })
			s.addNetworkInterval(degraded, s.faultHorizon)
		})
	}
	s.onProposal = func(round *observedRound, proposal *protocol.Proposal) {
		s.onProposal, hasProposed = nil, true
		s.statistics["faults"]++
		const downtime = 2 * maxLatency
		s.addPartition(downtime, func(caller, callee *host, _ bool) bool { return caller.collector == tally && callee.role == keeperRole })
		s.runAfter(0, func() {
			for _, h := range tally.nodes {
				h.stop(downtime, false)
				h.replaceDisk(images[h], effect)
			}
			included := slices.DeleteFunc(slices.Clone(s.relays), func(r *relayIdentity) bool {
				index, isListed := round.roster.Indexes[r.key.Public()]
				return !isListed || proposal.Inclusions[index] != protocol.Included
			})
			if s.drawChance(0.7) {
				drawElement(s, included).host.stop(s.faultHorizon-s.now, false)
			}
		})
	}
}

func TestTallyAmnesiaGivesNoSecondMaskedSum(t *testing.T) {
	first, end := parseSeedRange(t, *amnesiaSeedRange)
	for seed := first; seed < end; seed++ {
		amnesia := &profile{name: "amnesia", replicationProbability: 0.4, plan: (*simulator).planAmnesia}
		if s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: amnesia}); s.violation != "" || s.statistics["faults"] == 0 {
			t.Errorf("seed %d has %d faults and the violation %q", seed, s.statistics["faults"], s.violation)
		}
	}
}

package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

var amnesiaSeedRange = flag.String("amnesia-seeds", "0:12", "`first:end` range of seeds of TestTallyAmnesiaGivesNoSecondMaskedSum")

// planAmnesia has the keepers hide the first proposal. Every node of the tally then returns with an empty disk, or with one
// from before the report deadline, and an included relay may be gone. In some schedules some relays do not hear of that
// proposal, and if the others are too few, the tally forgets a draft that has only their consents.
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
	hasForgotten := false
	forgetProposal := func(included []*relayIdentity) {
		s.onProposal, hasForgotten = nil, true
		s.statistics["faults"]++
		const downtime = 2 * maxLatency
		s.addPartition(downtime, func(caller, callee *host, _ bool) bool { return caller.collector == tally && callee.role == keeperRole })
		s.runAfter(0, func() {
			for _, h := range tally.nodes {
				h.stop(downtime, false)
				h.replaceDisk(images[h], effect)
			}
			if s.drawChance(0.7) {
				drawElement(s, included).host.stop(s.faultHorizon-s.now, false)
			}
		})
	}
	if s.drawChance(0.3) {
		absent := slices.DeleteFunc(slices.Clone(s.relays), func(*relayIdentity) bool { return s.drawChance(0.5) })
		s.runAt(end+grace*3/4, func() {
			s.addPartition(s.faultHorizon-s.now, func(caller, _ *host, _ bool) bool { return slices.Contains(absent, caller.identity) && !hasForgotten })
			s.addNetworkInterval(degraded, s.faultHorizon)
		})
		s.runAt(end+grace*3/2, func() {
			if !hasForgotten {
				forgetProposal(s.relays)
			}
		})
	}
	s.onProposal = func(round *observedRound, proposal *protocol.Proposal) {
		forgetProposal(slices.DeleteFunc(slices.Clone(s.relays), func(r *relayIdentity) bool {
			index, isListed := round.roster.Indexes[r.key.Public()]
			return !isListed || proposal.Inclusions[index] != protocol.Included
		}))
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

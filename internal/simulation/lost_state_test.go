package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

var amnesiaSeedRange = flag.String("amnesia-seeds", "0:12", "`first:end` range of seeds of TestTallyAmnesiaGivesNoSecondMaskedSum")

type amnesiaVariant struct {
	// restartsKeepers erases their pending sets, with which the tally would avoid a second masked sum even without consents.
	restartsKeepers    bool
	isolatesEveryRelay bool
}

// planAmnesia has the keepers hide the first proposal. Every node of the tally then returns with an empty disk, or with one
// from before the report deadline, and an included relay may be gone. In some schedules some relays do not hear of that
// proposal, and if the others are too few, the tally forgets a pending proposal that has only their consents.
func (s *simulator) planAmnesia(variant amnesiaVariant) {
	s.setHorizon(1)
	end := s.schedule.RoundDuration
	grace := s.schedule.ReportGrace
	tally := s.collectors[0]
	s.faultHorizon = end + grace + s.schedule.PublishTimeout
	images := map[*host]diskImage{}
	effect := drawElement(s, []effect{stateLost, stateReverted})
	s.runAt(end+s.drawDuration(-time.Second, grace/2), func() {
		for _, h := range tally.nodes {
			images[h] = (diskImage{})
			if effect == stateReverted {
				images[h] = h.disk.image
			}
		}
	})
	hasForgotten := false
	forgetProposal := func(included []*relayIdentity) {
		s.onProposal = nil
		hasForgotten = true
		s.statistics["faults"]++
		const downtime = 2 * maxLatency
		s.addPartition(downtime, func(caller, callee *host, _ bool) bool { return caller.collector == tally && callee.role == keeperRole })
		s.runAfter(0, func() {
			for _, h := range tally.nodes {
				h.stop(downtime, false)
				h.replaceDisk(images[h], effect)
			}
			for _, h := range s.hosts {
				if variant.restartsKeepers && h.role == keeperRole {
					h.stop(downtime, false)
				}
			}
			if s.drawChance(0.7) {
				drawElement(s, included).host.stop(s.faultHorizon-s.now, false)
			}
		})
	}
	if variant.isolatesEveryRelay || s.drawChance(0.3) {
		absent := slices.DeleteFunc(slices.Clone(s.relays), func(*relayIdentity) bool { return !variant.isolatesEveryRelay && s.drawChance(0.5) })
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
		for _, variant := range []amnesiaVariant{{}, {restartsKeepers: true}, {restartsKeepers: true, isolatesEveryRelay: true}} {
			amnesia := &profile{name: "amnesia", replicationProbability: 0.4, plan: func(s *simulator) { s.planAmnesia(variant) }}
			if s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: amnesia}); s.violation != "" || s.statistics["faults"] == 0 {
				t.Errorf("seed %d with %+v has %d faults and the violation %q", seed, variant, s.statistics["faults"], s.violation)
			}
		}
	}
}

// Of 7 relays, 5 must be included and 5 are a quorum. Relay 0 misses the deadline. Relays 1 and 2 are cut off after their reports,
// so the pending proposal has 4 consents when the tally loses its disks. Relay 0 is the first to return.
func TestRestoredTallyRebuildsTheSetThatRelaysHaveConsentedTo(t *testing.T) {
	for _, nodeCounts := range [][]int{{1, 1, 1}, {3, 3, 3}} {
		// The second delay exceeds the grace period that follows the tally's outage.
		for _, returnDelay := range []time.Duration{2 * time.Second, 14 * time.Second} {
			s := runForgottenProposal(t, nodeCounts, returnDelay, false)
			if round := s.observations.rounds[0]; round.result == nil || len(round.result.Proposal.ListEnrollments()) != 6 {
				t.Errorf("%s with nodeCounts %v and returnDelay %s is published: %t, expected a result of 6 relays", round, nodeCounts, returnDelay, round.result != nil)
			}
		}
	}
}

func TestRestoredTallyRebuildsItsSetAfterARestartOfEveryKeeper(t *testing.T) {
	if s := runForgottenProposal(t, []int{1, 1, 1}, 2*time.Second, true); s.observations.rounds[0].result == nil {
		t.Error("the round is lost, although every relay runs until the expiry")
	}
}

// runForgottenProposal has relays 1 and 2 return returnDelay after the loss of the tally's disks.
func runForgottenProposal(t *testing.T, nodeCounts []int, returnDelay time.Duration, restartsKeepers bool) *simulator {
	plan := func(s *simulator) {
		s.setHorizon(1)
		end, grace := s.schedule.RoundDuration, s.schedule.ReportGrace
		wipedAt := end + grace + 3*time.Second
		s.faultHorizon = wipedAt + returnDelay
		s.runAt(end-time.Second/2, func() { s.relays[0].host.isolate(wipedAt - s.now) })
		s.runAt(end+grace/2, func() {
			s.relays[1].host.isolate(s.faultHorizon - s.now)
			s.relays[2].host.isolate(s.faultHorizon - s.now)
		})
		s.runAt(wipedAt, func() {
			for _, h := range s.collectors[0].nodes {
				h.wipeDisk(time.Second / 2)
			}
			for _, h := range s.hosts {
				if restartsKeepers && h.role == keeperRole {
					h.stop(time.Second/2, false)
				}
			}
		})
	}
	network := layout{relayCount: 7, nodeCounts: nodeCounts, schedule: measurement.Schedule{
		RoundDuration: 16 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 40 * time.Second, MaxSourceGap: 2 * time.Second,
	}}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "forgotten draft", layout: &network, plan: plan}})
	if s.violation != "" {
		t.Error(s.violation)
	}
	return s
}

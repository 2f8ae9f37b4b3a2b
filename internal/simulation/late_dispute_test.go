package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The two executions of journal/bugs/late-dispute-missing-from-result.md. In both, a notice arrives when every disk is as it was after
// keeper 0's vote. In the second the round has been published before, and only keeper 0's round keys have not been reverted.
func TestNoticeAfterTheFirstVoteGivesNoSecondResultWhileOneKeeperHasItsRoundKeys(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		plan := func(s *simulator) {
			s.setHorizon(3)
			s.onProposal = func(round *observedRound, _ *protocol.Proposal) {
				if convertTick(round.ID) != 0 {
					return
				}
				s.cutTallyFromLaterKeepers(3 * time.Second)
				s.runAfter(500*time.Millisecond, func() {
					if len(round.votes) != 1 {
						t.Fatalf("%d keepers have voted, expected 1", len(round.votes))
					}
					sendNotice := func() { s.sendConflictNotice(s.relays[4], round.ID, s.now+6*time.Second) }
					if !isReverted {
						sendNotice()
						return
					}
					revert := s.takeCollectorImages()
					s.runAfter(8*time.Second, func() {
						if round.result == nil {
							t.Fatalf("%s is not published before the revert", round)
						}
						revert()
						s.cutTallyFromLaterKeepers(3 * time.Second)
						// Only the result is compared: the reverted keepers have their keys again.
						clear(round.votes)
						clear(round.releases)
						s.runAfter(500*time.Millisecond, sendNotice)
					})
				})
			}
		}
		s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "late dispute", layout: newSmallLayout(1, 1, 1, 1), plan: plan}})
		if s.violation != "" {
			t.Errorf("isReverted is %t: %s", isReverted, s.violation)
			continue
		}
		round := s.observations.rounds[0]
		for _, c := range s.collectors {
			entry := c.nodes[0].process.ledger.Get(round.ID)
			if !entry.IsPublished() || len(entry.LateDisputes)+len(round.result.Proposal.Disputed) != 1 {
				t.Errorf("isReverted is %t, and %s has the late disputes %d, expected a published round with one dispute", isReverted, c.name, entry.LateDisputes)
			}
		}
	}
}

// cutTallyFromLaterKeepers fails the tally's calls to all keepers but keeper 0.
func (s *simulator) cutTallyFromLaterKeepers(duration time.Duration) {
	s.addPartition(duration, func(caller, callee *host, _ bool) bool {
		return caller.role == tallyRole && callee.role == keeperRole && callee.collector != s.collectors[1]
	})
	s.addNetworkInterval(unavailable, s.now+duration)
}

// takeCollectorImages returns a function that reverts all disks of single-node collectors, except the round keys of keeper 0.
func (s *simulator) takeCollectorImages() (revert func()) {
	var images []diskImage
	for _, c := range s.collectors {
		images = append(images, maps.Clone(c.nodes[0].disk.image))
	}
	return func() {
		for index, c := range s.collectors {
			h := c.nodes[0]
			h.stop(100*time.Millisecond, false)
			if index == 1 {
				maps.DeleteFunc(images[index], func(name string, _ file) bool { return isInKeyDirectory(name) })
				for name, content := range h.disk.image {
					if isInKeyDirectory(name) {
						images[index][name] = content
					}
				}
			}
			h.replaceDisk(images[index], stateReverted)
		}
	}
}

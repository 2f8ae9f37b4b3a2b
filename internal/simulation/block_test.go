package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

var blocksProfile = &profile{name: "blocks", replicationProbability: 0.5, plan: (*simulator).planRestoreAfterBlock}

// planRestoreAfterBlock restores the tally, after the first result, with files that precede its operator's block of a relay.
// The relay may try to evade the block by missing a round.
func (s *simulator) planRestoreAfterBlock() {
	s.setHorizon(3)
	s.verifiesRecovery = true
	tally, blocked := s.collectors[0], s.relays[len(s.relays)-1]
	blocked.isBlocked = true
	tally.install(func(settings *node.Settings) { settings.BlockedRelays = []identity.PublicKey{blocked.key.Public()} })
	var backup diskImage
	firstResultAt := s.schedule.RoundDuration + s.schedule.ReportGrace + time.Second
	s.runAt(s.drawDuration(s.now, firstResultAt), func() { backup = drawElement(s, tally.nodes).takeBackup() })
	if s.drawChance(0.3) {
		s.runAt(s.drawDuration(0, firstResultAt), func() { blocked.host.stop(s.drawOutage(), false) })
	}
	s.runAt(s.drawDuration(firstResultAt, s.faultHorizon), func() {
		s.statistics["faults"]++
		tally.install(func(settings *node.Settings) { settings.BlockedRelays = nil })
		tally.restoreBackup(backup, s.drawDuration(0, s.schedule.ReportGrace))
	})
}

// checkBlocks requires that a result names each blocked relay as such, if an earlier result does. No operator unblocks one.
func (s *simulator) checkBlocks(round *observedRound) {
	for _, r := range s.relays {
		showsBlock := func(other *observedRound) bool {
			return other != round && other.result != nil && other.getInclusion(r) == protocol.Blocked
		}
		if !r.isBlocked || !slices.ContainsFunc(s.observations.rounds, showsBlock) {
			continue
		}
		if inclusion := round.getInclusion(r); inclusion != protocol.Blocked {
			s.reportViolation("block", "%s has the blocked %s as %s", round, r.name, inclusion)
		} else if s.collectors[0].nodes[0].settings.BlockedRelays == nil {
			s.statistics["inherited blocks"]++
		}
	}
}

func TestBlockSurvivesARestoreOfTheTally(t *testing.T) {
	expectSchedulesToReach(t, blocksProfile, 4, "inherited blocks")
}

package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

var blocksProfile = &profile{name: "blocks", replicationProbability: 0.5, plan: (*simulator).planRestoreAfterBlock}

// planRestoreAfterBlock restores the tally, after the first result, with files that precede its operator's block of a relay.
// The relay may try to evade the block by missing a round, or by repeating its uploads while the restored tally fetches the results.
// Only those show the block if no keeper has a list, as after an upgrade from v0.4.0.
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
	var uploads []protocol.Message
	s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) (isDone bool) {
		switch c.request.(type) {
		case *protocol.EnrollRequest, *protocol.Report:
			if response == nil && c.caller.host == blocked.host && s.conditions.slowFetches == nil {
				uploads = append(uploads, c.request)
			}
		}
		return false
	})
	s.runAt(s.drawDuration(firstResultAt, s.faultHorizon), func() {
		s.statistics["faults"]++
		tally.install(func(settings *node.Settings) { settings.BlockedRelays = nil })
		tally.restoreBackup(backup, s.drawDuration(0, s.schedule.ReportGrace))
		if s.drawChance(0.5) {
			s.conditions.slowFetches = map[*host]time.Duration{}
			for _, h := range tally.nodes {
				s.conditions.slowFetches[h] = h.downUntil + s.drawDuration(0, s.schedule.ReportGrace)
				h.addInterval(unavailable, s.now, s.conditions.slowFetches[h])
			}
			for _, keeper := range s.collectors[1:] {
				for _, h := range keeper.nodes {
					h.stop(0, true)
					h.disk.image = maps.Clone(h.disk.image)
					delete(h.disk.image, ledger.BlockListsName)
				}
			}
			blocked.repeatRequests(uploads, tally.nodes[0])
		}
	})
}

// repeatRequests sends requests to a node of the tally for as long as its fetches are slow, without waiting for a status.
func (r *relayIdentity) repeatRequests(requests []protocol.Message, callee *host) {
	const interval = 500 * time.Millisecond
	s := callee.simulator
	for at := callee.downUntil; at < s.conditions.slowFetches[callee]; at += interval {
		s.runAt(at, func() {
			for _, request := range requests {
				if p := r.host.process; p != nil {
					p.Call(s.generations[0].Tally.WithAddress(callee.address), request, interval, func(protocol.Message, error) {})
				}
			}
		})
	}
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

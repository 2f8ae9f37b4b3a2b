package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// readInterval separates a reader's requests for a published round at the nodes that lack it.
const readInterval = 100 * time.Millisecond

// startReader asks every node for a round that one has just served. Half of the schedules have no reader, because its
// requests cause polls, which could hide a node that fails to catch up by itself.
func (s *simulator) startReader(round *observedRound) {
	if s.seed%2 == 0 {
		return
	}
	for _, c := range s.collectors {
		for _, h := range c.nodes {
			if p := h.process; p != nil && p.ledger != nil && s.now >= h.pausedUntil {
				p.readRound(round)
			}
		}
	}
	s.runAfter(readInterval, func() { s.startReader(round) })
}

// readRound follows the HTTP handler, and checks that the node does not deny a published round.
func (p *process) readRound(round *observedRound) {
	s := p.simulator
	entry := p.ledger.Get(round.ID)
	if entry != nil && entry.IsPublished() || s.operators != nil && s.operators.mayDeny(p, round) {
		return
	}
	s.statistics["reads of a missing result"]++
	if rounds, err := p.ledger.ListRounds(); entry == nil && err == nil && !isInUnknownPeriod(rounds, round.ID) {
		s.reportViolation("no denial", "%s omits %s from its list, and marks no unknown period", p.name, round)
	}
	isDenied := func() bool {
		_, err := p.ledger.ReadResult(round.ID)
		if errors.Is(err, ledger.ErrNoRecord) && (round.isLost || s.operators != nil && len(s.operators.hasLostDisk) > 0) {
			s.statistics["reads of a round without a record"]++
			return false
		}
		return errors.Is(err, ledger.ErrNotPublished) || errors.Is(err, ledger.ErrNoRecord)
	}
	if !isDenied() {
		return
	}
	p.ledger.ConfirmRead(round.ID, func(err error) {
		p.runAfter(0, func() {
			if err == nil && isDenied() {
				s.reportViolation("no denial", "%s says that %s is not published", p.name, round)
			}
		})
	})
}

func isInUnknownPeriod(rounds []ledger.RoundInfo, id protocol.RoundID) bool {
	if next := slices.IndexFunc(rounds, func(round ledger.RoundInfo) bool { return round.Times.ID > id }); next >= 0 {
		return rounds[next].FollowsUnknownPeriod
	}
	return len(rounds) > 0 && rounds[len(rounds)-1].PrecedesUnknownPeriod
}

// recordFinalNotice notes a conflict notice that its sender will not repeat.
func (c *call) recordFinalNotice(refusal *protocol.Refusal) {
	s := c.caller.simulator
	if notice, isNotice := c.request.(*protocol.ConflictNotice); isNotice && refusal.Code == protocol.Rejected {
		if round := s.observations.findRound(notice.Round); s.now < convertTick(round.Times.Expiry) {
			round.rejectedNotices = append(round.rejectedNotices, c.caller.identity)
		}
	}
}

// checkDisputes requires that readers learn of each included relay whose notice has had a final answer.
func (p *process) checkDisputes(round *observedRound) {
	s := p.simulator
	for _, relay := range round.rejectedNotices {
		index := round.roster.Indexes[relay.key.Public()]
		switch {
		case round.getInclusion(relay) != protocol.Included:
		case slices.Contains(round.result.Proposal.Disputed, index):
			s.statistics["reads of a flagged dispute"]++
		case slices.Contains(p.ledger.Get(round.ID).LateDisputes, index):
			s.statistics["reads of a late dispute"]++
		default:
			s.reportViolation("no forgotten dispute", "%s serves %s without the dispute of %s", p.name, round, relay.name)
		}
	}
}

package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

var collusionProfile = &profile{name: "collusion", replicationProbability: 0.5, plan: (*simulator).planCollusion}

// coalition is every collector but keeper 0, and relay 0. It shows the relays commitments to two sets that differ by one relay,
// offers both to keeper 0, and has that keeper's machines reverted after each ballot. recordReadableSum notices a second sum.
type coalition struct {
	*process
	round     *observedRound
	proposals [2]*protocol.Proposal
	consents  [2]protocol.Consents
	// shownIndexes holds the index of the proposal whose commitment each relay is shown.
	shownIndexes map[*relayIdentity]int
	snapshots    map[*host]diskImage
}

func (s *simulator) planCollusion() {
	s.setHorizon(1)
	s.faultHorizon += s.schedule.PublishTimeout
	endsAt := s.faultHorizon - s.schedule.ReportGrace/2
	s.runAt(endsAt, func() { s.isFinished = true })
	s.runAt(s.schedule.RoundDuration+s.schedule.ReportGrace/2, func() {
		s.statistics["faults"]++
		tally := s.collectors[0]
		h := s.addNode(tally, 0, tally.nodes[0].settings)
		h.process = newProcess(h)
		c := &coalition{process: h.process, round: s.observations.rounds[0], shownIndexes: map[*relayIdentity]int{}, snapshots: map[*host]diskImage{}}
		c.buildProposals()
		for _, h := range s.hosts {
			if h.role == keeperRole {
				c.snapshots[h] = h.disk.image
			}
		}
		// The other keepers' processes only let keeper 0 catch up, and the tally's only hold the relays' connections.
		s.addPartition(never, func(caller, callee *host, _ bool) bool {
			return caller.collector == tally && caller != h && callee.role == keeperRole
		})
		s.callHooks = append(s.callHooks, c.interceptStatus)
		c.scheduleCommitments(endsAt)
		c.offerRepeatedly()
	})
}

func (c *coalition) buildProposals() {
	s, round := c.simulator, c.round
	omitted := drawElement(s, s.relays[1:])
	for index := range c.proposals {
		sum := vector.New(round.Shape)
		proposal := &protocol.Proposal{Descriptor: round.Digest, Inclusions: make([]protocol.Inclusion, len(s.relays)), MaskedSum: sum.Bytes()}
		for relayIndex, listed := range round.roster.Relays {
			for _, report := range s.observations.reports {
				if report.Round == round.ID && report.relay.key.Public() == listed.PublicKey && (index == 0 || report.relay != omitted) {
					proposal.Inclusions[relayIndex] = protocol.Included
					proposal.Enrollments = append(proposal.Enrollments, report.Enrollment[:]...)
				}
			}
		}
		c.proposals[index] = proposal
		colluding := s.relays[0].key
		c.consents[index] = protocol.Consents{round.roster.Indexes[colluding.Public()]: protocol.SignConsent(colluding, round.ID, c.computeCommitment(index))}
	}
}

func (c *coalition) computeCommitment(index int) protocol.Commitment {
	return c.round.ComputeCommitment(c.key, c.proposals[index])
}

// scheduleCommitments divides the relays between the proposals, and later shows each the other one, possibly after a restart.
func (c *coalition) scheduleCommitments(endsAt time.Duration) {
	s := c.simulator
	firstCount := s.random.IntN(len(s.relays) + 1)
	for position, relayIndex := range s.random.Perm(len(s.relays)) {
		r := s.relays[relayIndex]
		if position >= firstCount {
			c.shownIndexes[r] = 1
		}
		s.runAt(s.drawDuration(s.now+s.schedule.ReportGrace, endsAt-s.schedule.ReportGrace/2), func() {
			c.shownIndexes[r] = 1 - c.shownIndexes[r]
			drawElement(s, []func(){func() {}, func() { r.host.stop(0, true) }, func() { r.host.stop(0, false) }, func() { r.host.wipeDisk(0) }})()
		})
	}
}

// interceptStatus collects the consents in a relay's request, and replaces the commitment in its answer.
func (c *coalition) interceptStatus(intercepted *call, response protocol.Message) (isDone bool) {
	request, isStatus := intercepted.request.(*protocol.StatusRequest)
	if !isStatus {
		return false
	}
	r := intercepted.caller.identity
	for _, held := range request.Rounds {
		for index, consents := range c.consents {
			if held.Round == c.round.ID && held.Consent == c.computeCommitment(index) {
				consents[c.round.roster.Indexes[r.key.Public()]] = held.ConsentSignature
			}
		}
	}
	if status, isAnswer := response.(*protocol.Status); isAnswer {
		status.Rounds = slices.Clone(status.Rounds)
		for index := range status.Rounds {
			if status.Rounds[index].Round == c.round.ID {
				status.Rounds[index].Commitment = c.computeCommitment(c.shownIndexes[r])
			}
		}
	}
	return false
}

// offerRepeatedly offers a proposal with its consents, with those to the other one too, or with none.
func (c *coalition) offerRepeatedly() {
	s, round := c.simulator, c.round
	index := s.random.IntN(len(c.proposals))
	proposal := *c.proposals[index]
	consents := protocol.Consents{}
	if s.drawChance(0.3) {
		maps.Copy(consents, c.consents[1-index])
	}
	if maps.Copy(consents, c.consents[index]); s.drawChance(0.9) {
		round.AttachConsents(c.key, &proposal, consents.Encode(nil, len(s.relays)))
	}
	round.SignProposal(c.key, &proposal)
	request := &protocol.AdvanceRequest{
		Inventory:    protocol.Inventory{Times: round.Times, Revision: round.Revision, Descriptor: round.Digest, HasRoster: true, Proposal: proposal.ComputeDigest()},
		Evidence:     protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Proposal: &proposal},
		NeedsRelease: true,
	}
	c.callHost(drawElement(s, s.collectors[1].nodes), request, time.Second, func(message protocol.Message, _ error) {
		if response, isAdvance := message.(*protocol.AdvanceResponse); isAdvance && response.Inventory.Votes.Has(0) {
			c.revertKeepers()
		} else if refusal, isRefusal := message.(*protocol.Refusal); isRefusal && refusal.Code == protocol.Rejected && c.simulator.statistics["reverts after a vote"] > 0 {
			s.statistics["proposals that a reverted keeper refuses"]++
		}
		s.runAfter(s.drawDuration(0, 400*time.Millisecond), c.offerRepeatedly)
	})
}

// revertKeepers gives every keeper's node its whole disk from before the first offer, with the round key.
func (c *coalition) revertKeepers() {
	s := c.simulator
	s.statistics["reverts after a vote"]++
	clear(c.round.votes)
	for _, h := range s.hosts {
		if snapshot, isKeeper := c.snapshots[h]; isKeeper {
			h.stop(4*maxLatency, false)
			h.replaceDisk(snapshot, stateReverted)
		}
	}
}

func TestRevertedKeeperGivesACoalitionNoSecondSum(t *testing.T) {
	expectSchedulesToReach(t, collusionProfile, 8, "proposals that a reverted keeper refuses")
}

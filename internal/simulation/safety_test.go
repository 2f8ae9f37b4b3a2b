package simulation

import (
	"bytes"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// checkLedger checks the entries of a collector's node that have changed.
func (p *process) checkLedger() {
	o := &p.simulator.observations
	for _, entry := range p.ledger.ListOpen() {
		if entry.Round != nil && o.findRound(entry.ID) == nil {
			o.addRound(entry.Round)
		}
	}
	for _, round := range o.rounds {
		entry := p.ledger.Get(round.ID)
		if entry == nil || entry == p.entries[round.ID] {
			continue
		}
		p.entries[round.ID] = entry
		if inventory := &entry.Inventory; p.simulator.isLogged {
			p.simulator.writeLog(p.name, "%s: descriptor %d/%.6s proposal %.6s votes %b aborts %b receipts %b result %t", round, inventory.Revision,
				inventory.Descriptor, inventory.Proposal, inventory.Votes, inventory.Aborts, inventory.Receipts, inventory.HasResult())
		}
		p.checkDescriptor(round, entry)
		p.checkVotes(round, entry)
		p.checkOutcome(round, entry)
	}
}

func (p *process) checkDescriptor(round *observedRound, entry *ledger.Entry) {
	s := p.simulator
	if entry.Round == nil {
		return
	}
	for _, keeper := range entry.Network.Keepers {
		c := s.findCollector(keeper.PublicKey)
		// A withdrawal can come too late.
		approved := slices.Concat(node.ListDigests(c.nodes[0].settings.Measurements), node.ListDigests(c.nodes[0].settings.Rosters), c.withdrawn)
		if !slices.Contains(approved, entry.Round.MeasurementDigest) || !slices.Contains(approved, entry.Round.Roster) {
			s.reportViolation("approval", "%s uses a file that %s has not approved", round, keeper.Name)
		}
	}
	switch isCurrent, wasCurrent := entry.BelongsTo(s.generations), round.BelongsTo(s.generations); {
	case wasCurrent && !isCurrent:
		return
	case isCurrent && !wasCurrent && round.result == nil:
		round.Round = entry.Round
		round.isReplicated = false
	}
	round.isReplicated = round.isReplicated || p.role == keeperRole
	if round.result == nil && (entry.Inventory.Votes != 0 || len(round.votes) == 0 && !round.Supersedes(entry.Round)) {
		round.Round = entry.Round
	}
	if entry.Roster != nil && entry.Round.Digest == round.Digest {
		round.roster = entry.Roster
	}
}

// checkVotes checks invariants 3, 5 and 8 on the signatures that a ledger has verified.
func (p *process) checkVotes(round *observedRound, entry *ledger.Entry) {
	s := p.simulator
	if entry.Proposal != nil {
		if includedCount := len(entry.Proposal.ListEnrollments()); 100*includedCount < minIncludedPercent*len(entry.Proposal.Inclusions) {
			s.reportViolation("enough noise", "%s holds a proposal of %d of %d relays for %s", p.name, includedCount, len(entry.Proposal.Inclusions), round)
		}
	}
	if !entry.BelongsTo(s.generations) && round.BelongsTo(s.generations) {
		return
	}
	for index := range entry.Network.Keepers {
		if entry.Inventory.Votes.Has(index) {
			s.recordVote(round, index, entry.Inventory.Proposal)
		}
		if entry.Inventory.Aborts.Has(index) && !round.aborts.Has(index) {
			round.aborts.Add(index)
			s.checkErasure(round, index)
		}
	}
}

func (s *simulator) recordVote(round *observedRound, keeperIndex int, proposal codec.Digest) {
	earlier, hasVoted := round.votes[keeperIndex]
	if !hasVoted {
		round.votes[keeperIndex] = proposal
		s.checkErasure(round, keeperIndex)
	} else if earlier != proposal {
		s.reportViolation("one set", "%s votes for a second proposal in %s", round.Network.Keepers[keeperIndex].Name, round)
	}
}

// checkProposal requires that one proposal leaves a tally that has kept its state, apart from the disputes that conflict
// notices add, and one masked sum any other. Two would differ by single reports.
func (p *process) checkProposal(id protocol.RoundID, proposal *protocol.Proposal) {
	s := p.simulator
	round := s.observations.findRound(id)
	switch {
	case round.proposal == nil:
		round.proposal = proposal
		if s.onProposal != nil && s.now < s.faultHorizon {
			s.onProposal(round, proposal)
		}
	case !round.isFirstProposal(proposal) && s.hasKeptState(round):
		s.reportViolation("one proposal", "%s sends a second proposal for %s", p.name, round)
	case !bytes.Equal(round.proposal.MaskedSum, proposal.MaskedSum):
		s.reportViolation("one proposal", "%s sends a second masked sum for %s", p.name, round)
	}
}

// isFirstProposal reports whether proposal is the first that the tally has sent, or differs from it only in the disputes of
// relays that have sent a conflict notice.
func (round *observedRound) isFirstProposal(proposal *protocol.Proposal) bool {
	first := *round.proposal
	if slices.Equal(first.Disputed, proposal.Disputed) {
		return bytes.Equal(first.Signature, proposal.Signature)
	}
	hasNotice := map[int]bool{}
	for relay := range round.hasConflictNotice {
		if index, isListed := round.roster.Indexes[relay.key.Public()]; isListed {
			hasNotice[index] = true
		}
	}
	for _, index := range slices.Concat(first.Disputed, proposal.Disputed) {
		if slices.Contains(first.Disputed, index) != slices.Contains(proposal.Disputed, index) && !hasNotice[index] {
			return false
		}
	}
	first.Disputed = proposal.Disputed
	return first.ComputeDigest() == proposal.ComputeDigest()
}

// checkAdvance checks invariant 3 on a vote or release that leaves a keeper's node.
func (p *process) checkAdvance(response *protocol.AdvanceResponse) {
	s := p.simulator
	if response.Release == nil && len(response.Evidence.Votes) == 0 {
		return
	}
	round := s.observations.findRound(response.Evidence.Round)
	proposal := response.Inventory.Proposal
	index := round.Network.FindKeeper(p.key.Public())
	// A former keeper passes on the votes of its successors' round.
	if index < 0 {
		if response.Release != nil {
			s.reportViolation("one set", "%s releases a sum for %s, of which it is no keeper", p.name, round)
		}
		return
	}
	if offered := response.Evidence.Proposal; offered != nil {
		proposal = offered.ComputeDigest()
	}
	if (response.Inventory.Votes | protocol.CollectSigners(response.Evidence.Votes)).Has(index) {
		s.recordVote(round, index, proposal)
	}
	if response.Release == nil {
		return
	}
	if earlier := round.releases[index]; earlier != nil && (!bytes.Equal(earlier.MaskSum, response.Release.MaskSum) || !bytes.Equal(earlier.Signature, response.Release.Signature)) {
		s.reportViolation("one set", "%s releases a second sum for %s", p.name, round)
	}
	round.releases[index] = response.Release
	for voterIndex := range round.Network.Keepers {
		if vote, hasVoted := round.votes[voterIndex]; !hasVoted || vote != proposal {
			s.reportViolation("one set", "%s releases a sum for %s without the vote of keeper %d", p.name, round, voterIndex)
		}
	}
}

// checkOutcome checks invariant 4, and invariants 1 and 2 on the first copy of a result.
func (p *process) checkOutcome(round *observedRound, entry *ledger.Entry) {
	s := p.simulator
	if entry.Inventory.HasResult() {
		if round.summary != (codec.Digest{}) && round.summary != entry.Inventory.Summary {
			s.reportViolation("one outcome", "%s stores a second result of %s", p.name, round)
		}
		round.summary = entry.Inventory.Summary
	}
	if entry.IsAborted() && !round.isAborted {
		round.isAborted = true
		round.abortedAt = s.now
	}
	if entry.IsAborted() && !entry.MayHaveLostResult() {
		round.isListedAsAborted = true
	}
	// Keepers with old disks cannot tell that they have voted. Their aborts leave the round unknown, and it adopts its result.
	isKeeperFault := func(interval *faultInterval) bool {
		return interval.collector != nil && interval.collector.role == keeperRole
	}
	hasOldDisk := func() bool {
		return slices.ContainsFunc(s.intervals.filter(stateLost|stateReverted, convertTick(round.Times.End), round.abortedAt), isKeeperFault)
	}
	isUnknownWithoutCause := round.isAborted && !round.isLost && !hasOldDisk()
	if (round.isListedAsAborted || isUnknownWithoutCause) && round.summary != (codec.Digest{}) {
		s.reportViolation("one outcome", "%s is aborted and has a result", round)
	}
	if entry.IsPublished() {
		p.checkPublishedResult(round)
	}
}

// checkPublishedResult checks the totals of the first copy that a node serves, and that all later ones equal it.
func (p *process) checkPublishedResult(round *observedRound) {
	s := p.simulator
	encoded, err := p.ledger.ReadResult(round.ID)
	switch {
	case err != nil:
	case round.encoded == nil:
		round.Round, round.result, err = protocol.VerifyResult(p.ledger.GetGenerations(), encoded)
		if err != nil {
			p.Exit(err)
		}
		round.encoded = encoded
		round.publishedAt = s.now
		round.roster = node.ApproveRoster(round.result.Roster).Content
		s.checkTotals(round)
		s.checkBlocks(round)
		s.runAfter(0, func() { s.startReader(round) })
		s.checkConfirmations(round)
	case !bytes.Equal(encoded, round.encoded):
		s.reportViolation("one outcome", "%s serves other bytes for %s", p.name, round)
	}
}

func (s *simulator) recordConfirmation(id protocol.RoundID, relay *relayIdentity, inclusion protocol.Inclusion) {
	round := s.observations.findRound(id)
	if _, isRecorded := round.confirmed[relay]; relay != nil && !isRecorded {
		round.confirmed[relay] = inclusion
		if round.result != nil {
			s.checkConfirmations(round)
		}
	}
}

// isNeedlessReport reports whether the schedule drops the call, because it repeats a report that the tally must still have.
func (c *call) isNeedlessReport() bool {
	s := c.caller.simulator
	report, isReport := c.request.(*protocol.Report)
	if !isReport || !s.dropsNeedlessReports {
		return false
	}
	round := s.observations.findRound(report.Round)
	return round.confirmed[c.caller.identity] == protocol.Included && round.proposal == nil && s.hasKeptState(round) && !round.hasConflictNotice[c.caller.identity]
}

// checkConfirmations requires that a tally which has kept its state includes each confirmed report, and no relay with a
// confirmed conflict, whatever has happened to the relay since. Only another run's notice may take a report out again.
func (s *simulator) checkConfirmations(round *observedRound) {
	if len(round.confirmed) == 0 || !s.hasKeptState(round) {
		return
	}
	for _, relay := range s.relays {
		confirmed, isConfirmed := round.confirmed[relay]
		actual := round.getInclusion(relay)
		if actual == protocol.Conflicted && round.hasConflictNotice[relay] {
			continue
		}
		if isConfirmed && (actual == protocol.Included) != (confirmed == protocol.Included) {
			s.reportViolation("confirmation", "%s has %s as %s, but the tally has confirmed it as %s", round, relay.name, actual, confirmed)
		}
	}
}

package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Merge verifies evidence and durably adopts the parts that are new. It adopts nothing of a part that is
// invalid, and ignores parts that refer to a descriptor or proposal that the ledger does not hold.
func (l *Ledger) Merge(evidence *protocol.Evidence) error {
	generations := l.GetGenerations()
	current := l.Get(evidence.Round)
	hasResult := current != nil && current.Inventory.HasResult()
	var round *protocol.Round
	var err error
	switch {
	case hasResult:
		return l.mergeIntoResult(evidence)
	case len(evidence.Result) > 0:
		var result *protocol.Result
		round, result, err = protocol.VerifyResult(generations, evidence.Result)
		if err == nil && round.ID == evidence.Round {
			l.recordResultUsage(round, result.Roster)
			if err = l.storeReceivedResult(newEncodedResult(round, result, evidence.Result), evidence); err != nil {
				l.adoptResultParts(round, result)
			}
			return err
		}
	case evidence.Descriptor != nil && (current == nil || codec.HashBytes(evidence.Descriptor.Body) != current.Inventory.Descriptor):
		round, err = protocol.VerifyDescriptor(generations, *evidence.Descriptor)
	}
	if err != nil {
		return err
	}
	if round != nil && round.ID != evidence.Round {
		return fmt.Errorf("evidence for round %s holds a descriptor of round %s", evidence.Round, round.ID)
	}
	err = l.updateEntry(evidence.Round, round, func(entry *Entry) error {
		if hasResult = entry.Inventory.HasResult(); hasResult {
			return nil
		}
		return errors.Join(l.mergeProposal(entry, round, evidence), mergeVotes(entry, evidence),
			mergeRoster(entry, evidence), mergeAborts(entry, evidence), mergeObservations(entry, evidence), mergePendingSets(entry, evidence.PendingSets))
	})
	if hasResult {
		return l.mergeIntoResult(evidence)
	}
	return err
}

// updateEntry applies change to a copy of a round's entry and, if the inventory changes, saves and installs it.
// A round without an entry gets one if described is not nil.
func (l *Ledger) updateEntry(id protocol.RoundID, described *protocol.Round, change func(*Entry) error) error {
	roundMutex := l.getRoundMutex(id)
	roundMutex.Lock()
	defer roundMutex.Unlock()
	// The generation list may have changed since the descriptor was verified.
	if described != nil && !described.BelongsTo(l.GetGenerations()) {
		return nil
	}
	return l.updateLockedEntry(id, described, change)
}

// updateLockedEntry is updateEntry for a caller that holds the round's mutex.
func (l *Ledger) updateLockedEntry(id protocol.RoundID, described *protocol.Round, change func(*Entry) error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.findEntry(id)
	if current == nil {
		if described == nil {
			return nil
		}
		current = &Entry{Scope: described.Scope}
	}
	entry := current.clone()
	if described != nil && entry.acceptsDescriptor(described) {
		l.setRound(entry, described)
	}
	err := change(entry)
	entry.updateInventory()
	if entry.IsAborted() {
		entry.Proposal = nil
		entry.Votes = nil
		entry.Roster = nil
		entry.setPendingSets(nil)
		entry.updateInventory()
	}
	if entry.Inventory == current.Inventory {
		return err
	}
	l.saveRoster(entry)
	l.recordUsage(entry.Round, entry.Roster)
	if l.needsSave(current, entry) {
		l.saveRecordUnlocked(entry)
	}
	l.putEntry(entry)
	if entry.Round != nil && entry.Round != current.Round {
		entry.DescribedSequence = entry.sequence
	}
	if entry.Round != current.Round && entry.Round != nil || entry.IsClosed() && !current.IsClosed() {
		l.announceChange()
	}
	if entry.IsClosed() && !current.IsClosed() {
		l.hasNewOutcome = true
		info := l.buildRoundInfo(entry, l.env.Now())
		l.env.Logger.Info("round closed", "round", id, "state", info.State, "reason", info.Reason)
	}
	if len(entry.LateDisputes) > len(current.LateDisputes) {
		l.env.Logger.Warn("the result may lack events of relays that it does not flag", "round", id, "roster_indexes", entry.LateDisputes)
	}
	l.env.Wake()
	return err
}

func (l *Ledger) saveRecord(entry *Entry) {
	if len(entry.LateDisputes) > 0 {
		l.env.SaveOrExit(formatName(uncachedDirectory, entry.ID), true)
	}
	l.env.SaveOrExit(formatName(RecordDirectory, entry.ID), entry.record)
}

// saveRecordUnlocked releases mutex during the write, so that one round's write delays no other round and no request.
func (l *Ledger) saveRecordUnlocked(entry *Entry) {
	l.saving = append(l.saving, entry)
	l.mutex.Unlock()
	defer func() {
		l.mutex.Lock()
		l.saving = slices.DeleteFunc(l.saving, func(other *Entry) bool { return other == entry })
	}()
	l.saveRecord(entry)
}

// needsSave reports whether a change must be durable. Single votes and receipts need not be, because their signers
// repeat them. The certificate precedes a keeper's release, and a majority of receipts precedes serving the result.
func (l *Ledger) needsSave(current, entry *Entry) bool {
	rest := entry.Inventory
	rest.Votes, rest.Receipts = current.Inventory.Votes, current.Inventory.Receipts
	if entry.Network.FindKeeper(l.key) >= 0 && entry.Inventory.Votes != 0 {
		// A keeper's ballot holds the proposal that it has voted for.
		rest.Proposal = current.Inventory.Proposal
	}
	isNewlyPublished := entry.IsPublished() && !current.IsPublished()
	return rest != current.Inventory || entry.IsCertified() || isNewlyPublished
}

func (l *Ledger) setRound(entry *Entry, round *protocol.Round) {
	if entry.Round != nil && entry.Round.Digest != round.Digest {
		entry.setPendingSets(nil)
	}
	entry.Times = round.Times
	entry.Descriptor = &round.Signed
	entry.Round = round
	entry.Roster = l.findRoster(round.Roster)
}

// mergeProposal adopts a proposal only with the vote of keeper 0. described is the descriptor of evidence, or nil.
func (l *Ledger) mergeProposal(entry *Entry, described *protocol.Round, evidence *protocol.Evidence) error {
	received := protocol.Inventory{Votes: protocol.CollectSigners(evidence.Votes)}
	if evidence.Proposal == nil || evidence.Proposal == entry.Proposal || !received.Votes.Has(0) || entry.IsAborted() {
		return nil
	}
	round := entry.Round
	if described != nil && described.Digest == evidence.Proposal.Descriptor {
		round = described
	}
	var err error
	received.Proposal, err = round.VerifyProposal(evidence.Proposal)
	if err != nil {
		return err
	}
	if !entry.Inventory.LacksProposal(received, entry.GetAllKeepers()) {
		return nil
	}
	votes := make([]protocol.Signature, len(entry.Votes))
	if err := addSignatures(votes, evidence.Votes, received.Proposal, entry.VerifyVote); err != nil {
		return err
	}
	if round != entry.Round {
		l.setRound(entry, round)
	}
	entry.Proposal = evidence.Proposal
	entry.Inventory.Proposal = received.Proposal
	entry.Votes = votes
	return nil
}

func mergeVotes(entry *Entry, evidence *protocol.Evidence) error {
	if entry.Proposal == nil || len(evidence.Votes) == 0 {
		return nil
	}
	// Keeper 0 votes first, so no other vote is adopted without its vote.
	if !isSigned(entry.Votes[0]) && !isSigned(evidence.Votes[0]) {
		return nil
	}
	return addSignatures(entry.Votes, evidence.Votes, entry.Inventory.Proposal, entry.VerifyVote)
}

func mergeReceipts(entry *Entry, evidence *protocol.Evidence) error {
	return addSignatures(entry.Receipts, evidence.Receipts, entry.Summary, entry.VerifyReceipt)
}

// addSignatures copies into known each received signature on subject that it lacks, up to the first invalid one.
func addSignatures(known, received []protocol.Signature, subject codec.Digest, verify func(int, codec.Digest, protocol.Signature) error) error {
	for index, signature := range received {
		isKnown := index < len(known) && isSigned(known[index])
		if !isSigned(signature) || isKnown {
			continue
		}
		if err := verify(index, subject, signature); err != nil {
			return err
		}
		known[index] = signature
	}
	return nil
}

func mergeRoster(entry *Entry, evidence *protocol.Evidence) error {
	if evidence.Roster == nil || entry.Roster != nil {
		return nil
	}
	approved := node.ApproveRoster(evidence.Roster)
	if approved.Digest != entry.Round.Roster {
		return fmt.Errorf("roster %s is not that of round %s", approved.Digest, entry.ID)
	}
	entry.Roster = approved.Content
	return nil
}

// mergeAborts lets a witnessed vote replace another of its keeper, whose nodes can each sign one.
func mergeAborts(entry *Entry, evidence *protocol.Evidence) error {
	for index, abort := range evidence.Aborts {
		isKnown := entry.Inventory.WitnessedAborts.Has(index) || entry.Inventory.Aborts.Has(index) && abort.MayFollowResult()
		if !isSigned(abort.Signature) || isKnown {
			continue
		}
		if err := entry.VerifyAbort(index, &abort); err != nil {
			return err
		}
		entry.Aborts[index] = abort
	}
	return nil
}

// Propose durably records a signed proposal that has no vote yet, at the tally or at keeper 0. It does nothing if the round
// has a proposal or another descriptor: the masked sums of two sets would differ by single relays' reports.
// Only one that adds disputes replaces another, and only before the first vote.
func (l *Ledger) Propose(id protocol.RoundID, proposal *protocol.Proposal) {
	digest := proposal.ComputeDigest()
	_ = l.updateEntry(id, nil, func(entry *Entry) error {
		isReplaceable := entry.Proposal == nil || entry.Inventory.Votes == 0 && proposal.AddsDisputes(entry.Proposal)
		if entry.NeedsMasks() && isReplaceable && entry.Round.Digest == proposal.Descriptor {
			entry.Proposal = proposal
			entry.Inventory.Proposal = digest
		}
		return nil
	})
}

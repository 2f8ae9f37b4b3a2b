package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// record is the stored form of an entry. The result and its summary have files of their own.
type record struct {
	Times protocol.Times `cbor:"times"`
	// Descriptor, Proposal and Votes are dropped once the result, which contains them, is stored.
	Descriptor *protocol.SignedDescriptor `cbor:"descriptor,omitempty"`
	Proposal   *protocol.Proposal         `cbor:"proposal,omitempty"`
	Votes      []protocol.Signature       `cbor:"votes,omitempty"`
	Aborts     []protocol.Abort           `cbor:"aborts,omitempty"`
	Summary    codec.Digest               `cbor:"summary"`
	Receipts   []protocol.Signature       `cbor:"receipts,omitempty"`
	// Attestation has arrived with the result, and may be empty.
	Attestation protocol.Signature `cbor:"attestation,omitempty"`
	// Observations is empty, or has one element per collector. Clones share it.
	Observations []protocol.Observation `cbor:"observations,omitempty"`
	// No element of PendingSets covers another. LateDisputes has ascending relay indexes. Clones share both.
	PendingSets  []protocol.PendingSet `cbor:"draft_sets,omitempty"`
	LateDisputes []int                 `cbor:"late_disputes,omitempty"`
}

// hasCertificate is Entry.IsCertified for a record whose generation is unknown.
func (r *record) hasCertificate() bool {
	return len(r.Votes) > 0 && !slices.ContainsFunc(r.Votes, func(vote protocol.Signature) bool { return !isSigned(vote) })
}

func isSigned(signature protocol.Signature) bool { return len(signature) > 0 }

// Entry is an immutable snapshot of the verified evidence for one round. A round moves through
//
//	described -> proposed -> certified -> result stored -> published
//
// and can be aborted until it has a result. Published is final, and so is aborted unless MayHaveLostResult holds.
type Entry struct {
	record
	protocol.Scope
	Inventory protocol.Inventory
	// Round is nil once the entry has a result. Roster is nil then too, and until this collector has the roster.
	Round  *protocol.Round
	Roster *node.Roster
	// PendingSet is the combination of PendingSets.
	PendingSet protocol.PendingSet

	// sequence orders the changes of one run of the collector. DescribedSequence is that of the change that set Round.
	sequence          uint64
	DescribedSequence uint64
	// isFromCache is set if record was read from the record cache instead of the round's file.
	isFromCache bool
}

// IsCertified reports whether every keeper has voted for the entry's proposal.
func (e *Entry) IsCertified() bool { return e.Inventory.Votes == e.GetAllKeepers() }

// IsPublished reports whether a majority of keepers have stored the entry's result.
func (e *Entry) IsPublished() bool { return e.IsMajority(e.Inventory.Receipts) }

// IsAborted reports whether a majority of keepers have promised never to release.
func (e *Entry) IsAborted() bool { return e.IsMajority(e.Inventory.Aborts) }

// MayHaveLostResult reports whether the round is aborted only by keepers that may have released before they lost their state, or
// started from an old disk.
// Such an entry still adopts a result.
func (e *Entry) MayHaveLostResult() bool {
	return e.IsAborted() && e.Inventory.WitnessedAborts == 0
}

// IsClosed reports whether the round has its outcome.
func (e *Entry) IsClosed() bool { return e.IsPublished() || e.IsAborted() }

// IsAbandoned reports whether a round has expired with both a certificate and an abort vote, and without a result.
// The keeper that has aborted never releases, and the others never abort, because a result may exist already. No
// collector can therefore advance the round. It stays unconfirmed, and is published only if such a result appears.
func (e *Entry) IsAbandoned(now time.Time) bool {
	return e.NeedsMasks() && e.IsCertified() && e.Inventory.Aborts != 0 && !now.Before(e.Times.GetExpiryTime())
}

// NeedsMasks reports whether enrollments, reports and mask sums can still contribute to a result.
func (e *Entry) NeedsMasks() bool { return !e.Inventory.HasResult() && !e.IsAborted() }

// IsAssemblable reports whether the entry lacks the result, and holds all its parts but the releases.
func (e *Entry) IsAssemblable() bool { return e.NeedsMasks() && e.IsCertified() && e.Roster != nil }

// acceptsDescriptor reports whether described becomes the entry's descriptor. A proposal fixes the descriptor.
func (e *Entry) acceptsDescriptor(described *protocol.Round) bool {
	if !e.NeedsMasks() || e.Proposal != nil {
		return false
	}
	return e.Round == nil || described.Supersedes(e.Round)
}

// clone returns a copy whose signature lists have one element per keeper and may be modified.
func (e *Entry) clone() *Entry {
	clone := *e
	keeperCount := len(e.Network.Keepers)
	clone.Votes = resize(e.Votes, keeperCount)
	clone.Aborts = resize(e.Aborts, keeperCount)
	clone.Receipts = resize(e.Receipts, keeperCount)
	return &clone
}

func resize[Element any](elements []Element, length int) []Element {
	resized := make([]Element, length)
	copy(resized, elements)
	return resized
}

// updateInventory derives the inventory from the other fields, except for the digest of the proposal, which is
// computed where the proposal is set.
func (e *Entry) updateInventory() {
	inventory := protocol.Inventory{
		Times:     e.Times,
		HasRoster: e.Roster != nil,
		Votes:     protocol.CollectSigners(e.Votes),
		Summary:   e.Summary,
		Receipts:  protocol.CollectSigners(e.Receipts),
	}
	if e.Round != nil {
		inventory.Revision = e.Round.Revision
		inventory.Descriptor = e.Round.Digest
	}
	if len(e.Observations) > 0 {
		inventory.Observations = computeShortHash(e.Observations)
	}
	if len(e.LateDisputes) > 0 {
		inventory.PendingSets = computeShortHash(e.LateDisputes)
	} else if len(e.PendingSets) > 0 {
		inventory.PendingSets = computeShortHash([]any{len(e.PendingSet.Relays), e.PendingSet.Conflicts})
	}
	if e.Proposal != nil {
		inventory.Proposal = e.Inventory.Proposal
	}
	for index, abort := range e.Aborts {
		if isSigned(abort.Signature) {
			inventory.Aborts.Add(index)
		}
		if isSigned(abort.Signature) && !abort.MayFollowResult() {
			inventory.WitnessedAborts.Add(index)
		}
	}
	e.Inventory = inventory
}

func computeShortHash(value any) uint64 {
	digest := codec.HashValue(value)
	return binary.LittleEndian.Uint64(digest[:])
}

// selectEvidence returns what the holder of remote lacks, except for the result, which is on disk.
func (e *Entry) selectEvidence(remote protocol.Inventory) protocol.Evidence {
	evidence := protocol.Evidence{Round: e.ID, Receipts: slices.Clone(e.Receipts)}
	if remote.PendingSets != e.Inventory.PendingSets {
		evidence.PendingSets = e.PendingSets
	}
	if e.Inventory.HasResult() || remote.HasResult() {
		return evidence
	}
	evidence.Aborts = e.Aborts
	evidence.Observations = e.Observations
	if remote.Descriptor != e.Inventory.Descriptor {
		evidence.Descriptor = e.Descriptor
	} else if !remote.HasRoster && e.Roster != nil {
		// A collector normally has the roster among its approved files, so it is sent only on the second exchange.
		evidence.Roster = e.Roster.Roster
	}
	if remote.LacksProposal(e.Inventory, e.GetAllKeepers()) {
		evidence.Proposal = e.Proposal
	}
	if evidence.Proposal != nil || remote.Proposal == e.Inventory.Proposal {
		evidence.Votes = e.Votes
	}
	return evidence
}

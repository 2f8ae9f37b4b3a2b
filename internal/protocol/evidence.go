package protocol

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/roster"
)

// Evidence holds signed facts about one round. Every part is optional, and verifies without trust in the sender.
type Evidence struct {
	Round      RoundID           `cbor:"round"`
	Descriptor *SignedDescriptor `cbor:"descriptor,omitempty"`
	Roster     *roster.Roster    `cbor:"roster,omitempty"`
	Proposal   *Proposal         `cbor:"proposal,omitempty"`
	// Votes, Aborts and Receipts are indexed by keeper.
	Votes    []Signature `cbor:"votes,omitempty"`
	Aborts   []Abort     `cbor:"aborts,omitempty"`
	Result   []byte      `cbor:"result,omitempty"`
	Receipts []Signature `cbor:"receipts,omitempty"`
	// Attestation is the tally's signature on the summary of the result.
	Attestation Signature `cbor:"attestation,omitempty"`
	// Observations is indexed by collector, the tally first.
	Observations []Observation `cbor:"observations,omitempty"`
	// PendingSets has several elements if the tally's nodes have signed concurrently.
	PendingSets []PendingSet `cbor:"draft_sets,omitempty"`
}

// Inventory says which evidence a collector holds for one round. A digest is zero if its subject is absent.
type Inventory struct {
	_          struct{} `cbor:",toarray"`
	Times      Times
	Revision   int
	Descriptor codec.Digest
	HasRoster  bool
	Proposal   codec.Digest
	Votes      KeeperSet
	Aborts     KeeperSet
	Summary    codec.Digest
	Receipts   KeeperSet
	// Observations is a hash of the observations, or zero.
	Observations uint64
	// PendingSets is a hash of what the pending sets say or, with a result, of its late disputes. It is zero without any.
	PendingSets uint64
	// WitnessedAborts is the part of Aborts for which Abort.MayFollowResult is false.
	WitnessedAborts KeeperSet
}

// HasDescriptor reports whether the holder knows the round at all.
func (o Inventory) HasDescriptor() bool { return o.Descriptor != codec.Digest{} }

// HasProposal reports whether the holder has a proposal, with or without votes.
func (o Inventory) HasProposal() bool { return o.Proposal != codec.Digest{} }

// HasResult reports whether the holder has stored the result, which need not be published yet.
func (o Inventory) HasResult() bool { return o.Summary != codec.Digest{} }

// LacksProposal reports whether the holder of o would adopt the proposal of other. Keeper 0 votes first and
// once, so a proposal with a vote replaces one without, and only a certificate replaces one with a vote.
func (o Inventory) LacksProposal(other Inventory, allKeepers KeeperSet) bool {
	if other.Votes == 0 || o.Proposal == other.Proposal {
		return false
	}
	isOnlyOtherCertified := other.Votes == allKeepers && o.Votes != allKeepers
	return o.Votes == 0 || isOnlyOtherCertified
}

// LacksDescriptor reports whether the holder of o would adopt the descriptor of other for its revision alone.
func (o Inventory) LacksDescriptor(other Inventory) bool {
	return !o.HasProposal() && isLaterRevision(other.Revision, other.Descriptor, o.Revision, o.Descriptor)
}

// LacksRoster reports whether both hold the same descriptor, and only the holder of other has its roster.
func (o Inventory) LacksRoster(other Inventory) bool {
	return o.Descriptor == other.Descriptor && other.HasRoster && !o.HasRoster
}

// Lacks reports whether the holder of other has evidence that the holder of o would adopt.
func (o Inventory) Lacks(other Inventory, scope Scope) bool {
	lacksPendingSets := other.PendingSets != 0 && other.PendingSets != o.PendingSets && other.Descriptor == o.Descriptor
	lacksObservations := other.Observations != 0 && other.Observations != o.Observations
	switch {
	case o.HasResult():
		lacksReceipts := other.Receipts&^o.Receipts != 0 && !scope.IsMajority(o.Receipts)
		return other.Summary == o.Summary && lacksReceipts || lacksPendingSets
	case other.HasResult() || other.Aborts&^o.Aborts != 0 || other.WitnessedAborts&^o.WitnessedAborts != 0 || lacksObservations:
		return true
	case scope.IsMajority(o.Aborts) || scope.IsMajority(other.Aborts):
		return false
	}
	lacksVotes := o.Proposal == other.Proposal && other.Votes&^o.Votes != 0
	return o.LacksDescriptor(other) || o.LacksRoster(other) || o.LacksProposal(other, scope.GetAllKeepers()) || lacksVotes || lacksPendingSets
}

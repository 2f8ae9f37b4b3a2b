package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
)

// Placement says which node of a keeper has stored a share or ballot, and whom it knows in each slot.
type Placement struct {
	_    struct{} `cbor:",toarray"`
	Slot int
	// Incarnations holds the greatest known incarnation per slot, the node's own included. A node that has lost its
	// share or ballot of a round continues under a greater one, and the others then refuse the earlier ones.
	Incarnations [keyshare.NodeCount]uint64
}

// Ballot is a keeper's commitment to one proposal. It is the only thing that outlives the round key.
type Ballot struct {
	// Evidence holds the descriptor, the proposal and the votes that preceded this keeper's, so that the round
	// can be finished from the ballot alone.
	Evidence Evidence     `cbor:"evidence"`
	Proposal codec.Digest `cbor:"proposal"`
	// MaskSum is encrypted to the key of which SumKey holds pieces. That is nil if the round runs on one node.
	MaskSum []byte           `cbor:"mask_sum"`
	SumKey  *keyshare.SumKey `cbor:"sum_key,omitempty"`
	// Epoch is that of the shares from which SumKey derives. Successors is nil whenever SumKey is, and in v0.2.0.
	Epoch      keyshare.Epoch            `cbor:"epoch,omitzero"`
	Successors *keyshare.SuccessorPieces `cbor:"successors,omitempty"`
}

// CompleteSumKey returns the whole key of b, which is not chosen, given the pieces of another slot in epoch. It returns
// nil if those do not decrypt the sum.
func (b *Ballot) CompleteSumKey(pieces *keyshare.SumKey, epoch keyshare.Epoch) *keyshare.SumKey {
	merged := b.SumKey.Merge(pieces)
	if epoch != b.Epoch && b.Successors != nil {
		merged = b.SumKey.MergeSuccessor(b.Successors, epoch, pieces)
	}
	if _, err := merged.Decrypt(b.MaskSum); err != nil {
		return nil
	}
	return merged
}

// IsChosen reports whether a majority of the round's nodes have discarded the key for b. Only then is its sum readable.
func (b *Ballot) IsChosen() bool { return b.SumKey == nil || b.SumKey.IsComplete() }

// DecryptSum returns the sum of masks of a ballot that is chosen.
func (b *Ballot) DecryptSum() ([]byte, error) {
	if b.SumKey == nil {
		return b.MaskSum, nil
	}
	return b.SumKey.Decrypt(b.MaskSum)
}

// ReplicaState is what one node of a keeper holds of a round. Every message between the nodes carries the sender's.
type ReplicaState struct {
	_         struct{} `cbor:",toarray"`
	Placement Placement
	// IsMember is set once the node has helped to create the key, or has joined through both other nodes.
	IsMember bool
	// IsSingle is set if the round runs on this node alone.
	IsSingle bool
	// Keys holds the digests of the public keys whose shares the node holds, and Ballot that of its ballot's proposal.
	Keys   []codec.Digest
	Ballot codec.Digest
	// Epochs has one element per element of Keys.
	Epochs []keyshare.Epoch
	// SumKey and BallotEpoch are those of the ballot.
	SumKey      *keyshare.SumKey
	BallotEpoch keyshare.Epoch
	// HasMergedChains is set once the node has copied its siblings' parts since its start.
	HasMergedChains bool
	// HasLostKey is set for a member that lacks the described key, and has not erased it by the protocol's rules.
	HasLostKey bool
	// IsAborting is set once the node has promised to support no release.
	IsAborting bool
}

// HasKey reports whether the node holds a share of the key with the given digest.
func (s *ReplicaState) HasKey(digest codec.Digest) bool { return slices.Contains(s.Keys, digest) }

// GetEpoch returns the epoch of the node's share of the key with the given digest, or the zero value.
func (s *ReplicaState) GetEpoch(digest codec.Digest) keyshare.Epoch {
	if index := slices.Index(s.Keys, digest); index >= 0 && index < len(s.Epochs) {
		return s.Epochs[index]
	}
	return keyshare.Epoch{}
}

// ReplicaRequest goes from a node of a keeper to another. Exactly one of the fields after EscrowKeys is set.
type ReplicaRequest struct {
	Times Times `cbor:"times"`
	// Run shows that the sender is the process at a sibling's address.
	Run    NodeRun      `cbor:"run"`
	Sender ReplicaState `cbor:"sender"`
	// Evidence holds the votes or abort votes on which the request rests.
	Evidence *Evidence `cbor:"evidence,omitempty"`
	// EscrowKeys announces the sender's keys before it stores a share of the round.
	EscrowKeys *EscrowKeySet `cbor:"escrow_keys,omitempty"`

	Poll *ReplicaPoll `cbor:"poll,omitempty"`
	// IsProbe asks for ReplicaResponse.PublicKeys and Recipient.
	IsProbe bool `cbor:"probe,omitempty"`
	// ProbeTime is the start of that probe in Unix microseconds. Of two nodes that probe at once, the earlier creates the key.
	ProbeTime int64             `cbor:"probe_time,omitempty"`
	Offer     *KeyOffer         `cbor:"offer,omitempty"`
	Agreement *AgreementRequest `cbor:"agreement,omitempty"`
	// The other fields ask for the node's acceptance of the keeper's answer or signature.
	Draft     *SignedDescriptor `cbor:"draft,omitempty"`
	Parts     *PartsRequest     `cbor:"parts,omitempty"`
	Ballot    *Ballot           `cbor:"ballot,omitempty"`
	IsRelease bool              `cbor:"release,omitempty"`
	Abort     *AbortProposal    `cbor:"abort,omitempty"`
}

// ReplicaPoll asks a node for whatever the sender lacks.
type ReplicaPoll struct {
	// Inventory is set until the sender is a member, and asks for the evidence that it lacks.
	Inventory   *Inventory `cbor:"outline,omitempty"`
	NeedsBallot bool       `cbor:"needs_ballot,omitempty"`
	// NeedsEscrows asks for ReplicaResponse.Escrows.
	NeedsEscrows bool `cbor:"needs_escrows,omitempty"`
	// Recipient asks for the node's share of the key with the digest Key, sealed to Recipient.
	Recipient []byte       `cbor:"recipient,omitempty"`
	Key       codec.Digest `cbor:"key,omitzero"`
	// Epoch is the one in which the sender needs that share. A node that is in the previous one advances to it.
	Epoch keyshare.Epoch `cbor:"epoch,omitzero"`
	// Cursor asks for the digests of the parts that the node has stored after it, and MissingParts for those parts.
	Cursor       SyncCursor     `cbor:"cursor"`
	MissingParts []codec.Digest `cbor:"missing_parts,omitempty"`
}

// KeyOffer carries a new round key to the nodes that have answered a probe. Sealed is indexed by slot.
type KeyOffer struct {
	PublicKey []byte                     `cbor:"public_key"`
	Sealed    [keyshare.NodeCount][]byte `cbor:"sealed"`
	Escrow    Escrow                     `cbor:"escrow"`
}

// AgreementID names a node's request for agreement. Of two by one slot, the later has the greater Sequence.
type AgreementID struct {
	_        struct{} `cbor:",toarray"`
	Sequence int64
	Proposal codec.Digest
}

// Grants holds the latest request for agreement that a node has granted to each slot.
type Grants = [keyshare.NodeCount]AgreementID

// AgreementRequest asks a node of keeper 0 to agree that the sender casts a ballot for Proposal.
type AgreementRequest struct {
	Sequence int64     `cbor:"sequence"`
	Proposal *Proposal `cbor:"proposal"`
	// Granted holds the latest request of each slot to which the sender has agreed, or the zero value.
	Granted [keyshare.NodeCount]AgreementID `cbor:"granted"`
	// Slot, if set, is the only one that may answer.
	Slot *int `cbor:"slot,omitempty"`
}

// SealedShare answers ReplicaPoll.Recipient.
type SealedShare struct {
	PublicKey []byte         `cbor:"public_key"`
	Sealed    []byte         `cbor:"sealed"`
	Epoch     keyshare.Epoch `cbor:"epoch,omitzero"`
}

// AbortProposal asks a node to apply the abort rule.
type AbortProposal struct {
	// NeedsRelease is that of the tally's AdvanceRequest, if the abort answers one.
	NeedsRelease bool `cbor:"needs_release,omitempty"`
}

// ReplicaResponse answers ReplicaRequest. Its other fields are set only for the request that asks for them.
type ReplicaResponse struct {
	// State is the responder's after the request.
	State ReplicaState `cbor:"state"`

	PublicKeys [][]byte `cbor:"public_keys,omitempty"`
	// Recipient is absent if the node would refuse a KeyOffer, or shares a key with the sender.
	Recipient []byte `cbor:"recipient,omitempty"`
	// EscrowKeys answers a probe with the latest keys that the node knows of each slot, its own included.
	EscrowKeys *[keyshare.NodeCount]*EscrowKeySet `cbor:"escrow_keys,omitempty"`
	// Escrows is set if one of the round's escrows has a share that the sender lacks. It then holds those of all rounds.
	Escrows []Escrow `cbor:"escrows,omitempty"`
	// RequiredProposal, if not zero, denies an agreement, and is the digest of the only proposal that would get it.
	// Proposal is that proposal, unless the sender has stored it.
	RequiredProposal codec.Digest `cbor:"required_proposal,omitzero"`
	Proposal         *Proposal    `cbor:"proposal,omitempty"`
	// AreHeld has one element per part of the request, which is false if the node holds another chain of the relay.
	AreHeld []bool `cbor:"held,omitempty"`
	// MayConflict is the node's mask.Tag.MayConflict for each part of the request.
	MayConflict []bool `cbor:"may_conflict,omitempty"`

	// IsCreatingKey answers a poll while a probe or an offer of the node is under way.
	IsCreatingKey bool `cbor:"creating_key,omitempty"`
	// DraftEnd answers a poll with the latest end of the round in its descriptor or in a draft that the node has
	// accepted. It is 0 if there is neither.
	DraftEnd int64 `cbor:"draft_end,omitempty"`

	Evidence *Evidence    `cbor:"evidence,omitempty"`
	Ballot   *Ballot      `cbor:"ballot,omitempty"`
	Share    *SealedShare `cbor:"share,omitempty"`
	Parts    []Enrollment `cbor:"parts,omitempty"`
	// StoredParts lists the parts up to Cursor. HasMore is set if others follow.
	StoredParts []codec.Digest `cbor:"stored_parts,omitempty"`
	Cursor      SyncCursor     `cbor:"cursor"`
	HasMore     bool           `cbor:"more,omitempty"`
	// IsLogCorrupt is set if the node has lost parts, and has not merged the intact logs of both siblings since.
	IsLogCorrupt bool `cbor:"log_damaged,omitempty"`
}

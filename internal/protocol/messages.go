package protocol

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
)

// StatusRequest asks the tally for the open rounds. The tally answers once its status differs from Token's.
type StatusRequest struct {
	Token uint64 `cbor:"token"`
	// Rounds lists the rounds that the relay holds, and Network is the digest of its latest generation.
	Rounds  []HeldRound  `cbor:"rounds"`
	Network codec.Digest `cbor:"network"`
}

// MaxHeldRoundCount limits the rounds that a relay holds, which are those that have neither closed nor expired.
const MaxHeldRoundCount = 256

// HeldRound names a round and the descriptor that a relay holds for it.
type HeldRound struct {
	Round      RoundID      `cbor:"round"`
	Descriptor codec.Digest `cbor:"descriptor"`
}

// Status answers StatusRequest with what the relay lacks, and with one RoundStatus for each round that it holds.
type Status struct {
	Token uint64 `cbor:"token"`
	// Incarnation is random for each run of the tally. Only a tally with another one can have forgotten a relay.
	Incarnation uint64 `cbor:"incarnation"`
	// Time is in Unix milliseconds. It follows the median of the collectors' clocks.
	Time        int64                 `cbor:"time"`
	Successors  []*network.Generation `cbor:"successors,omitempty"`
	Descriptors []SignedDescriptor    `cbor:"descriptors,omitempty"`
	Rounds      []RoundStatus         `cbor:"rounds"`
}

// RoundStatus is what the tally knows of one relay in one round.
type RoundStatus struct {
	Round RoundID `cbor:"round"`
	// Closed is set once the round has a result or is aborted.
	Closed bool `cbor:"closed,omitempty"`
	// Enrollments lists the relay's enrollments that the tally has stored.
	Enrollments []codec.Digest `cbor:"enrollments,omitempty"`
	Reported    bool           `cbor:"reported,omitempty"`
}

// EnrollRequest carries a relay's enrollment to the tally. The answer is a Confirmation.
type EnrollRequest struct {
	Round      RoundID    `cbor:"round"`
	Enrollment Enrollment `cbor:"enrollment"`
	// StoreOnly asks for the answer once a majority of the keepers have stored the enrollment, without waiting for the others.
	StoreOnly bool `cbor:"store_only,omitempty"`
}

// Confirmation tells a relay that its enrollment or Report is durable.
type Confirmation struct {
	Incarnation uint64 `cbor:"incarnation"`
}

// SyncRequest asks a collector for the outlines that changed after Cursor. The zero cursor asks for all.
type SyncRequest struct {
	Cursor SyncCursor `cbor:"cursor"`
}

// SyncCursor is a position in the sequence of changes of one run of a collector.
type SyncCursor struct {
	Incarnation uint64 `cbor:"incarnation"`
	Sequence    uint64 `cbor:"sequence"`
}

// SyncResponse answers SyncRequest.
type SyncResponse struct {
	Cursor   SyncCursor   `cbor:"cursor"`
	Outlines []Outline    `cbor:"outlines"`
	Keeper   KeeperStatus `cbor:"keeper"`
	// Time is the sender's clock in Unix milliseconds. The tally derives Status.Time from it.
	Time int64 `cbor:"time"`
}

// KeeperStatus lists the digests of the files that a keeper approves and of the public round keys that it holds.
type KeeperStatus struct {
	Measurements []codec.Digest `cbor:"measurements"`
	Rosters      []codec.Digest `cbor:"rosters"`
	RoundKeys    []codec.Digest `cbor:"round_keys"`
}

// FetchRequest asks a collector for the Evidence that the holder of Outline lacks.
type FetchRequest struct {
	Outline Outline `cbor:"outline"`
}

// RoundKeyRequest asks a keeper for its key for a future round. The keeper creates the key if it has none.
type RoundKeyRequest struct {
	Round RoundID `cbor:"round"`
	// Measurement names an approved measurement, whose schedule sets the key's expiry.
	Measurement codec.Digest `cbor:"measurement"`
}

// RoundKeyResponse answers RoundKeyRequest.
type RoundKeyResponse struct {
	PublicKey []byte `cbor:"public_key"`
}

// DescribeRequest asks a keeper to sign a descriptor that has the tally's signature as its only one.
type DescribeRequest struct {
	Draft SignedDescriptor `cbor:"draft"`
}

// DescribeResponse answers DescribeRequest.
type DescribeResponse struct {
	Signature Signature `cbor:"signature"`
}

// PartsRequest carries a keeper's parts of enrollments.
type PartsRequest struct {
	Round      RoundID      `cbor:"round"`
	Descriptor codec.Digest `cbor:"descriptor"`
	Parts      []Enrollment `cbor:"parts"`
}

// PartsResponse answers PartsRequest with one tag per part, once the parts are durable.
type PartsResponse struct {
	Tags []mask.Tag `cbor:"tags"`
}

// AdvanceRequest gives a keeper the evidence that it lacks and asks it to take its next step: to vote, to
// release, to sign a receipt or to abort.
type AdvanceRequest struct {
	// Outline describes what the tally holds.
	Outline  Outline  `cbor:"outline"`
	Evidence Evidence `cbor:"evidence"`
	// NeedsRelease is set while the tally has neither this keeper's release nor the result. A keeper that has
	// lost its key and its sum aborts only then, because otherwise the round can be published without it.
	NeedsRelease bool `cbor:"needs_release,omitempty"`
	// Forecast is the Proposal.Enrollments that the tally expects to propose. It binds nobody, and lets the keeper
	// prepare its sum before the deadline.
	Forecast []byte `cbor:"forecast,omitempty"`
	// Releases replaces Evidence.Result for a keeper that holds the result's other parts and has set AcceptsReleases.
	Releases []*Release `cbor:"releases,omitempty"`
}

// AdvanceResponse answers AdvanceRequest.
type AdvanceResponse struct {
	// Outline describes what the keeper holds, and Evidence is the part of it that the tally lacks.
	Outline  Outline  `cbor:"outline"`
	Evidence Evidence `cbor:"evidence"`
	Release  *Release `cbor:"release,omitempty"`
	// Missing lists enrollments of the proposal whose parts the keeper needs before it can vote.
	Missing []codec.Digest `cbor:"missing,omitempty"`
	// AcceptsReleases accompanies Release if the keeper can assemble the result from AdvanceRequest.Releases.
	AcceptsReleases bool `cbor:"accepts_releases,omitempty"`
}

package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
)

var keeperMessageTypes = []reflect.Type{
	reflect.TypeFor[*RoundKeyRequest](),
	reflect.TypeFor[*RoundKeyResponse](),
	reflect.TypeFor[*DescribeRequest](),
	reflect.TypeFor[*DescribeResponse](),
	reflect.TypeFor[*PartsRequest](),
	reflect.TypeFor[*PartsResponse](),
	reflect.TypeFor[*AdvanceRequest](),
	reflect.TypeFor[*AdvanceResponse](),
	reflect.TypeFor[*ReplicaRequest](),
	reflect.TypeFor[*ReplicaResponse](),
}

// RoundKeyRequest asks a keeper for its key for a future round. The keeper creates the key if it has none.
type RoundKeyRequest struct {
	Round RoundID `cbor:"round"`
	// Measurement names an approved measurement, whose schedule sets the key's expiry.
	Measurement codec.Digest `cbor:"measurement"`
}

// RoundKeyResponse answers RoundKeyRequest.
type RoundKeyResponse struct {
	PublicKey []byte     `cbor:"public_key"`
	Audit     AuditInput `cbor:"audit"`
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
	// Inventory describes what the tally holds.
	Inventory Inventory `cbor:"outline"`
	Evidence  Evidence  `cbor:"evidence"`
	// NeedsRelease is set while the tally has neither this keeper's release nor the result. A keeper that has
	// lost its key and its sum aborts only then, because otherwise the round can be published without it.
	NeedsRelease bool `cbor:"needs_release,omitempty"`
	// Forecast is the Proposal.Enrollments that the tally expects to propose. It binds nobody, and lets the keeper
	// prepare its sum before the deadline.
	Forecast []byte `cbor:"forecast,omitempty"`
	// ProposalDelta replaces Evidence.Proposal for a keeper that has answered a Forecast. A keeper keeps the latest
	// proposal that it was sent in memory, so a later request whose Inventory names that proposal may omit both.
	ProposalDelta *ProposalDelta `cbor:"proposal_delta,omitempty"`
	// Releases replaces Evidence.Result for a keeper that holds the result's other parts and has set AcceptsReleases.
	Releases []*Release `cbor:"releases,omitempty"`
	// NeedsLatestProposal asks for that latest proposal, to which the relays may have consented at a run of the tally that is gone.
	NeedsLatestProposal bool `cbor:"needs_offer,omitempty"`
}

// AdvanceResponse answers AdvanceRequest.
type AdvanceResponse struct {
	// Inventory describes what the keeper holds, and Evidence is the part of it that the tally lacks.
	Inventory Inventory `cbor:"outline"`
	Evidence  Evidence  `cbor:"evidence"`
	Release   *Release  `cbor:"release,omitempty"`
	// Missing lists enrollments of the proposal whose parts the keeper needs before it can vote.
	Missing []codec.Digest `cbor:"missing,omitempty"`
	// AcceptsReleases accompanies Release if the keeper can assemble the result from AdvanceRequest.Releases.
	AcceptsReleases bool `cbor:"accepts_releases,omitempty"`
	// LatestProposal answers NeedsLatestProposal. It is not verified.
	LatestProposal *Proposal `cbor:"offer,omitempty"`
}

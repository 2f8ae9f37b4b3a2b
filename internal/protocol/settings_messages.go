package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Only the nodes of one collector exchange these messages, except NetworkRequest and its response.
var settingsMessageTypes = []reflect.Type{
	reflect.TypeFor[*ApprovalRequest](),
	reflect.TypeFor[*ApprovalResponse](),
	reflect.TypeFor[*NetworkRequest](),
	reflect.TypeFor[*NetworkResponse](),
}

// ApprovalRequest asks a collector's node for its approvals of one kind or, if Digest is set, for the text of that file. Only a
// sibling gets the log.
type ApprovalRequest struct {
	Kind   approval.Kind `cbor:"kind"`
	Digest codec.Digest  `cbor:"digest,omitzero"`
	// KnownLog is the hash of a Log and its ResetIDs, which the response need not repeat.
	KnownLog codec.Digest `cbor:"known_log,omitzero"`
}

// ApprovalResponse answers ApprovalRequest.
type ApprovalResponse struct {
	Log approval.Log `cbor:"log"`
	// ResetIDs is that of control.Approvals.
	ResetIDs []int64 `cbor:"reset_ids,omitempty"`
	// Stored lists the files whose text the node can supply.
	Stored []codec.Digest `cbor:"stored"`
	Text   []byte         `cbor:"text"`
}

// NetworkRequest asks a node of any collector which network file it has on disk.
type NetworkRequest struct {
	// WitnessKind, unless it is empty, also asks for a descriptor with the version in use of that kind.
	WitnessKind approval.Kind `cbor:"witness_kind,omitempty"`
}

// NetworkResponse answers NetworkRequest.
type NetworkResponse struct {
	Slot int `cbor:"slot"`
	// Generations is the installed one, with each committed successor as it was endorsed.
	Generations network.Generations `cbor:"chain"`
	Decision    succession.Decision `cbor:"decision"`
	Progress    succession.Progress `cbor:"progress"`
	Witness     *SignedDescriptor   `cbor:"witness,omitempty"`
	// CommittedDigests is that of the node's succession.Record.
	CommittedDigests []codec.Digest `cbor:"committed_digests,omitempty"`
	// Memberships holds the records of the requesting collector that the node knows.
	Memberships network.Memberships `cbor:"memberships"`
	// InstalledMemberships is the node's membership file. Only a sibling gets it.
	InstalledMemberships network.Memberships `cbor:"installed_memberships,omitempty"`
}

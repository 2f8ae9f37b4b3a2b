package protocol

import (
	"crypto/ed25519"
	"reflect"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Only collectors exchange these messages.
var settingsMessageTypes = []reflect.Type{
	reflect.TypeFor[*ApprovalRequest](),
	reflect.TypeFor[*ApprovalResponse](),
	reflect.TypeFor[*NetworkRequest](),
	reflect.TypeFor[*NetworkResponse](),
	reflect.TypeFor[*CommandIDRequest](),
	reflect.TypeFor[*CommandIDResponse](),
}

// ApprovalRequest asks a collector's node for its approvals of one kind or, if Digest is set, for the text of that file. Only a
// sibling gets the log.
type ApprovalRequest struct {
	Kind   approval.Kind `cbor:"kind"`
	Digest codec.Digest  `cbor:"digest,omitzero"`
	// KnownLog is the hash of a Log and its IDs, which the response need not repeat.
	KnownLog codec.Digest `cbor:"known_log,omitzero"`
}

// ApprovalResponse answers ApprovalRequest.
type ApprovalResponse struct {
	Log approval.Log `cbor:"log"`
	// ResetIDs and CommandIDs are those of control.Approvals.
	ResetIDs   []int64 `cbor:"reset_ids,omitempty"`
	CommandIDs []int64 `cbor:"command_ids,omitempty"`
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
	// CommittedDigests and CommandIDs are those of the node's succession.Record.
	CommandIDs       []int64        `cbor:"command_ids,omitempty"`
	CommittedDigests []codec.Digest `cbor:"committed_digests,omitempty"`
	// Memberships holds the records of the requesting collector that the node knows.
	Memberships network.Memberships `cbor:"memberships"`
	// InstalledMemberships is the node's membership file. Only a sibling gets it.
	InstalledMemberships network.Memberships `cbor:"installed_memberships,omitempty"`
}

// CommandID says that an operator has changed one of a collector's records. It does not say how, so it can approve nothing.
type CommandID struct {
	// Record is the default name of the file that the command concerns.
	Record    string `cbor:"record"`
	Value     int64  `cbor:"value"`
	Signature []byte `cbor:"signature,omitempty"`
}

// maxRecordNameLength bounds what a collector can make another store.
const maxRecordNameLength = 32

func (c CommandID) encodeSignedMessage() []byte {
	return append([]byte("kalcount/v1/command-id\x00"), codec.Encode([]any{c.Record, c.Value})...)
}

// Sign returns c with the signature of key.
func (c CommandID) Sign(key identity.PrivateKey) CommandID {
	c.Signature = ed25519.Sign(key.Ed25519(), c.encodeSignedMessage())
	return c
}

// IsSignedBy checks the length of Record, and the signature.
func (c CommandID) IsSignedBy(key identity.PublicKey) bool {
	return len(c.Record) <= maxRecordNameLength && ed25519.Verify(key[:], c.encodeSignedMessage(), c.Signature)
}

// IsSameCommand ignores the signatures.
func (c CommandID) IsSameCommand(other CommandID) bool {
	return c.Record == other.Record && c.Value == other.Value
}

// CommandIDRequest asks a node for the IDs that it stores for Collector, after it has added the IDs that the sender has signed.
// A node of Collector itself returns the elements of IDs that its records include.
type CommandIDRequest struct {
	Collector identity.PublicKey `cbor:"collector"`
	IDs       []CommandID        `cbor:"ids,omitempty"`
}

// CommandIDResponse answers CommandIDRequest.
type CommandIDResponse struct {
	IDs []CommandID `cbor:"ids,omitempty"`
}

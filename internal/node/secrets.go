package node

import (
	"errors"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Masker creates a relay's mask layers without exposing seeds or noise to the relay's process.
type Masker interface {
	// CreateLayer is mask.CreateLayer with a fresh noise seed. It leaves no copy of output behind.
	CreateLayer(request *mask.LayerRequest, output vector.Vector) (encapsulations []byte, err error)
}

var (
	// ErrRoundKeyLost reports a round key or share that is missing, erased or corrupt.
	ErrRoundKeyLost = keyshare.ErrLost
	// ErrRoundKeyIncomplete reports a share whose key is not whole until CombineShares has been called.
	ErrRoundKeyIncomplete = keyshare.ErrIncomplete
	// ErrRoundKeyBound reports a key that BindProposal has bound to another proposal.
	ErrRoundKeyBound = errors.New("the round key is bound to another proposal")
	// ErrRoundKeyStorage reports a failed write or sync in the round key directory.
	ErrRoundKeyStorage = errors.New("cannot write to round_key_directory")
)

// PartLogCorruptionRecord stands in a part log for the records that corruption has removed. It is the CBOR value false.
var PartLogCorruptionRecord = codec.Encode(false)

// KeyID names a round key at one node.
type KeyID struct {
	Times protocol.Times
	// Index separates the node's keys with the same times. Another node may have another for the same key.
	Index int
}

// RoundKeyInfo is the public part of a round key.
type RoundKeyInfo struct {
	KeyID
	PublicKey []byte
	// Placement, Epoch and Grants are stored beside a share. They are zero for a key that is not split.
	Placement *protocol.Placement
	Epoch     keyshare.Epoch
	Grants    protocol.Grants
}

// MaxActiveRoundCount is the number of latest rounds whose keys a keeper's node keeps loaded.
const MaxActiveRoundCount = 4 * protocol.MaxRoundsAhead

// RoundKeys holds a node's round keys, or its shares of them, without exposing them or any seed to the keeper's
// process. It is safe for concurrent use. An error other than ErrRoundKeyLost and ErrRoundKeyStorage is transient. After
// an error from a method that stores, the disk may hold the old key, the new one or neither.
type RoundKeys interface {
	EscrowKeys

	// SetLoadMonitor makes beginLoad precede each load of a key into memory, and its result follow. A load syncs the key's file, and any
	// method that uses a key can cause one.
	SetLoadMonitor(beginLoad func() (endLoad func()))
	// List returns the keys on disk, ordered by round. It erases those that are corrupt.
	List() ([]RoundKeyInfo, error)
	// Create durably stores a fresh key, or with a placement its share of one. It replaces any with that id.
	Create(id KeyID, placement *protocol.Placement) (RoundKeyInfo, error)
	// BindProposal durably records, beside a key, the only proposal for which the node may store a ballot with it.
	// A key whose file is gone cannot outlive a crash, and needs no binding.
	BindProposal(id KeyID, proposal codec.Digest) error
	// Erase durably removes a key and everything derived from it, from disk and memory. A missing key is no error.
	Erase(id KeyID) error
	// Unload removes everything of a key from memory, and leaves its file. A share is then incomplete.
	Unload(id KeyID)
	// RenewLeases counts as a use of each key from firstRound on. From then on, a key without a use for duration is unloaded,
	// also if the calling process is stopped.
	RenewLeases(firstRound protocol.RoundID, duration time.Duration)

	// OpenPartLog is Store.OpenLog for a round's parts. They are stored beside the keys, so that no old or empty state
	// directory leaves a node with a key and without the enrollments that it has confirmed under that key.
	// A corrupt record and those after it are atomically replaced by PartLogCorruptionRecord.
	OpenPartLog(times protocol.Times, visit func(position int64, record []byte)) (Log, error)
	// ListPartLogs returns the times with which the existing logs were created.
	ListPartLogs() ([]protocol.Times, error)
	// RemovePartLog durably deletes a log. A missing one is no error.
	RemovePartLog(times protocol.Times) error

	// GetRecipient is keyshare.Holder.GetRecipient. It stores nothing, but needs an Erase like a key.
	GetRecipient(id KeyID) ([]byte, error)
	// SealShare is keyshare.Holder.Seal.
	SealShare(id KeyID, recipient []byte) ([]byte, error)
	// CombineShares is keyshare.Holder.Combine. It durably stores a share that is new, with info.Placement.
	CombineShares(info RoundKeyInfo, sealed [][]byte) error
	// RefreshShare is keyshare.Holder.Refresh to info.Epoch. It durably and atomically replaces the share and its placement.
	RefreshShare(info RoundKeyInfo) error
	// SavePlacement durably and atomically replaces the placement beside a share.
	SavePlacement(id KeyID, placement protocol.Placement, grants protocol.Grants) error
	// DeriveSumKey is keyshare.Holder.DeriveSumKey.
	DeriveSumKey(id KeyID, slot int, proposal codec.Digest) (*keyshare.SumKey, error)
	// DeriveSuccessorPieces is keyshare.Holder.DeriveSuccessorPieces.
	DeriveSuccessorPieces(id KeyID, slot int, proposal codec.Digest) (*keyshare.SuccessorPieces, error)

	// Add is mask.Accumulator.Add, and so writes to parts if scope has an audit. The accumulator is volatile: it may be empty again at any later call.
	Add(id KeyID, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error)
	// DeriveAuditPadKey is mask.Accumulator.DeriveAuditPadKey.
	DeriveAuditPadKey(id KeyID) ([]byte, error)
	// Sum is keyshare.Holder.Sum.
	Sum(id KeyID, scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error)
	// PrepareSum is mask.Accumulator.PrepareSum.
	PrepareSum(id KeyID, scope mask.Scope, enrollments []codec.Digest) error
}

// EscrowKeys is the part of RoundKeys with which a node obtains the share of a key that was created without it.
type EscrowKeys interface {
	// CreateEscrowKey stores a fresh secret under the name firstRound, and returns its public key. The secret is durable
	// after the next WriteEscrowState.
	CreateEscrowKey(firstRound protocol.RoundID) ([]byte, error)
	// AdvanceEscrowKey durably stores, under the name newFirstRound, a secret with the public key of the secret firstRound that
	// opens no share of a round before newFirstRound. The caller erases the other. It fails for a key of v0.4.0 or earlier.
	AdvanceEscrowKey(firstRound, newFirstRound protocol.RoundID) error
	// ListEscrowKeys returns the names of the secrets on disk.
	ListEscrowKeys() ([]protocol.RoundID, error)
	// EraseEscrowKey durably removes a secret. A missing one is no error.
	EraseEscrowKey(firstRound protocol.RoundID) error
	// SealEscrow is keyshare.Holder.SealEscrow.
	SealEscrow(id KeyID, slot int, escrowKey []byte) ([]byte, error)
	// OpenEscrow durably stores the result of keyshare.OpenEscrow as the share of info. Its key is then incomplete.
	OpenEscrow(info RoundKeyInfo, firstRound protocol.RoundID, sealed []byte) error
	// ReadEscrowState returns what WriteEscrowState has stored, or nil if that is missing or corrupt.
	ReadEscrowState() ([]byte, error)
	// WriteEscrowState atomically and durably stores bytes that are not secret, but must be lost together with the secrets.
	WriteEscrowState(data []byte) error
}

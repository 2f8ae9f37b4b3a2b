package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
)

var ledgerMessageTypes = []reflect.Type{
	reflect.TypeFor[*SyncRequest](),
	reflect.TypeFor[*SyncResponse](),
	reflect.TypeFor[*FetchRequest](),
	reflect.TypeFor[*Evidence](),
	reflect.TypeFor[*PendingSetRequest](),
}

// SyncRequest asks a collector for the inventories that changed after Cursor. The zero cursor asks for all.
type SyncRequest struct {
	Cursor SyncCursor `cbor:"cursor"`
	// Membership is the sender's, so that a node at a new address makes itself known. It is omitted once an answer has listed it.
	Membership *CollectorMembership `cbor:"membership,omitempty"`
	// Files has the sender's version of each of approval.Kinds.
	Files []approval.Version `cbor:"files,omitempty"`
	// Sibling is set if the sender is a node of the same collector.
	Sibling *NodeRun `cbor:"sibling,omitempty"`
	// HasChange is set if that sibling has evidence which the receiver should fetch at once.
	HasChange bool `cbor:"has_change,omitempty"`
	// EscrowKeys is the digest of the receiver's escrow keys as that sibling knows them.
	EscrowKeys codec.Digest `cbor:"escrow_keys,omitzero"`
	// KnownStatus is the StatusID of the latest answer, or 0.
	KnownStatus uint64 `cbor:"known,omitempty"`
}

// NodeRun identifies one process among the nodes of a collector. ID is random, and not 0.
type NodeRun struct {
	_    struct{} `cbor:",toarray"`
	Slot int
	ID   uint64
	// Secret is random, and is sent only to the addresses of the collector's nodes. A response has its hash, which lets the caller
	// recognize the requests of the process at that address. The identity key cannot show that: it is on every node's disk.
	Secret string
}

// ConcealSecret returns the run as a response shows it.
func (r NodeRun) ConcealSecret() NodeRun {
	if r.Secret != "" {
		r.Secret = codec.HashBytes([]byte(r.Secret)).String()
	}
	return r
}

// CollectorMembership is the record of the collector with the given key.
type CollectorMembership struct {
	Collector  identity.PublicKey  `cbor:"collector"`
	Membership *network.Membership `cbor:"membership"`
}

// SyncCursor is a position in the sequence of changes of one run of a collector.
type SyncCursor struct {
	Incarnation uint64 `cbor:"incarnation"`
	Sequence    uint64 `cbor:"sequence"`
}

// SyncResponse answers SyncRequest. Its status consists of the fields that WithStatus replaces.
type SyncResponse struct {
	Cursor      SyncCursor  `cbor:"cursor"`
	Inventories []Inventory `cbor:"outlines,omitempty"`
	// StatusID is a hash of the status, or 0. The status is omitted if that is the request's KnownStatus.
	StatusID uint64       `cbor:"status,omitempty"`
	Keeper   KeeperStatus `cbor:"keeper,omitzero"`
	// Shortfalls has a tally's sentence on each open round, by its ID as text, that too few relays can carry. It decides nothing.
	Shortfalls map[string]string `cbor:"shortfalls,omitempty"`
	// Memberships holds every record that the sender knows. It is omitted if nothing has changed since the cursor.
	Memberships []CollectorMembership `cbor:"memberships,omitempty"`
	// BlockLists holds the latest of each tally. It is omitted if none has changed since the cursor.
	BlockLists []BlockList `cbor:"block_lists,omitempty"`
	// Witnesses has a descriptor for each file version that may supersede the request's. A revision can have removed it from
	// the inventories.
	Witnesses []SignedDescriptor `cbor:"witnesses,omitempty"`
	// Time is the sender's wall clock in Unix milliseconds. The collectors' agreed time derives from it.
	Time int64 `cbor:"time"`
	// ReachesNoSibling is set if the sender has siblings and its latest poll of each has failed, so that it can get no majority.
	ReachesNoSibling bool `cbor:"is_cut_off,omitempty"`
	// History holds for the inventories up to Cursor.
	History History `cbor:"history,omitzero"`
	// Generation is the digest of the generation that is in force at the sender.
	Generation codec.Digest `cbor:"generation,omitzero"`
	// IsRateLimited is set in the answer to a former collector that has exceeded its quota. It lacks the inventories.
	IsRateLimited bool `cbor:"is_withheld,omitempty"`
	// Run is the sender, in an answer to a sibling. IsSuperseded tells the sibling that another run answers at the address
	// of its slot.
	Run          NodeRun `cbor:"run,omitzero"`
	IsSuperseded bool    `cbor:"superseded,omitempty"`
	// Audits is set in an answer to a sibling.
	Audits AuditInventory `cbor:"audits,omitzero"`
}

// WithStatus returns r with the status of other. The fields that it keeps depend on the request or on the time.
func (r *SyncResponse) WithStatus(other *SyncResponse) *SyncResponse {
	merged := *other
	merged.Cursor = r.Cursor
	merged.Inventories = r.Inventories
	merged.StatusID = r.StatusID
	merged.Memberships = r.Memberships
	merged.BlockLists = r.BlockLists
	merged.Witnesses = r.Witnesses
	merged.Time = r.Time
	merged.History = r.History
	merged.IsSuperseded = r.IsSuperseded
	merged.Keeper.EscrowKeys = r.Keeper.EscrowKeys
	return &merged
}

// AuditInventory lists a node's audit records.
type AuditInventory struct {
	// RetainedRounds is the node's audit_retained_rounds.
	RetainedRounds int       `cbor:"retained_rounds,omitempty"`
	Rounds         []RoundID `cbor:"rounds,omitempty"`
}

// KeeperStatus lists the digests of the files that a keeper approves and of the public round keys that it holds.
// The tally sends its approvals too, so that the others can name a collector that lacks one.
type KeeperStatus struct {
	Measurements []codec.Digest `cbor:"measurements"`
	Rosters      []codec.Digest `cbor:"rosters"`
	RoundKeys    []codec.Digest `cbor:"round_keys"`
	// Generations has the digests of the sender's network file, oldest first, and then that of a successor that it has
	// endorsed and whose start is ahead.
	Generations []codec.Digest `cbor:"generations,omitempty"`
	// Endorsements changes with the latest generation of that file and with its endorsements.
	Endorsements codec.Digest `cbor:"endorsements,omitzero"`
	// IsKeyListComplete is set once RoundKeys speaks for the keeper, so that a key that it lacks is lost.
	IsKeyListComplete bool `cbor:"settled,omitempty"`
	// BlockedRounds lists the started rounds whose key is held by fewer than two of the nodes that the sender reaches.
	BlockedRounds []RoundID `cbor:"blocked_rounds,omitempty"`
	// ReachableTallyNodes has the nodes that answer the sender's polls, for each tally that may have an open round.
	ReachableTallyNodes []TallyNodeSet `cbor:"reachable_tally_nodes,omitempty"`
	// FirstSplitRound tells the keeper's other nodes that its node 0 has no whole key for that round or a later one.
	FirstSplitRound RoundID `cbor:"first_split_round,omitempty"`
	// BlockedRelays is the blocked_relays of a node of the tally. It is set only for the tally's other nodes.
	BlockedRelays []identity.PublicKey `cbor:"blocked_relays,omitempty"`
	// EscrowKeys is set only for the keeper's other nodes, and only if their request has another digest. It may be a result of OmitKeys.
	EscrowKeys *EscrowKeySet `cbor:"escrow_keys,omitempty"`
}

// TallyNodeSet has one bit in Slots per node of the tally with the key Tally.
type TallyNodeSet struct {
	Tally identity.PublicKey `cbor:"tally"`
	Slots uint32             `cbor:"slots"`
}

// FetchRequest asks a collector for the Evidence that the holder of Inventory lacks.
type FetchRequest struct {
	Inventory Inventory `cbor:"outline"`
	// Roster, unless it is zero, asks only for that roster, if it is in use or an open round has it.
	Roster codec.Digest `cbor:"roster,omitzero"`
}

// PendingSetRequest asks a keeper's node to store Set. The answer is Evidence with the node's own pending sets.
type PendingSetRequest struct {
	Round RoundID    `cbor:"round"`
	Set   PendingSet `cbor:"set"`
}

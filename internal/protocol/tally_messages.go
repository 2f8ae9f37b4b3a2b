package protocol

import (
	"cmp"
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/vector"
)

// The messages in this file travel only between the nodes of the tally.
var tallyMessageTypes = []reflect.Type{
	reflect.TypeFor[*RegisterRequest](),
	reflect.TypeFor[*RegisterResponse](),
	reflect.TypeFor[*ShardRequest](),
	reflect.TypeFor[*ShardResponse](),
	reflect.TypeFor[*ProgressRequest](),
	reflect.TypeFor[*ProgressResponse](),
	reflect.TypeFor[*ResendRequest](),
	reflect.TypeFor[*ConsentRequest](),
	reflect.TypeFor[*ConsentResponse](),
}

// RegisterBallot orders the proposers of a register. Proposer is random for each run of a node, so that no two runs
// share a ballot, whatever their disks hold.
type RegisterBallot struct {
	_        struct{} `cbor:",toarray"`
	Counter  uint64
	Proposer uint64
}

// Compare orders ballots like cmp.Compare.
func (b RegisterBallot) Compare(other RegisterBallot) int {
	return cmp.Or(cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Proposer, other.Proposer))
}

// RegisterVersion identifies a value of a register. Sequence counts the values of one ballot from 1.
type RegisterVersion struct {
	_        struct{} `cbor:",toarray"`
	Ballot   RegisterBallot
	Sequence uint64
}

// Compare orders versions like cmp.Compare.
func (v RegisterVersion) Compare(other RegisterVersion) int {
	return cmp.Or(v.Ballot.Compare(other.Ballot), cmp.Compare(v.Sequence, other.Sequence))
}

// PagePosition identifies the first Count pages of a register's value by the end of their hash chain.
type PagePosition struct {
	_      struct{} `cbor:",toarray"`
	Count  int
	Digest codec.Digest
}

// RegisterDelta is a register's value without the pages up to Base, which the receiver is expected to hold.
type RegisterDelta struct {
	Head []byte `cbor:"head"`
	// HeadDigest replaces Head if the receiver is expected to hold that too.
	HeadDigest codec.Digest `cbor:"head_digest,omitzero"`
	Base       PagePosition `cbor:"base"`
	Pages      [][]byte     `cbor:"pages,omitempty"`
	Tail       []byte       `cbor:"tail"`
}

// RegisterJoins holds, for each of a register's slots in order, the highest ballot of a join that is known to be granted.
// Only the run with that ballot's Proposer votes for the slot.
type RegisterJoins [network.MaxTallyNodeCount]RegisterBallot

// RegisterRequest asks a replica to promise Version.Ballot and, if Value is set, to accept Value as Version.
type RegisterRequest struct {
	Name    string          `cbor:"name"`
	Version RegisterVersion `cbor:"version"`
	Value   *RegisterDelta  `cbor:"value,omitempty"`
	// Known, KnownPages and KnownHead describe the sender's own replica in a request without Value.
	Known      RegisterVersion `cbor:"known"`
	KnownPages PagePosition    `cbor:"known_pages"`
	KnownHead  codec.Digest    `cbor:"known_head,omitzero"`
	// IsJoin marks the read by which the sender becomes a voter. A replica that is not yet a voter answers no other.
	IsJoin bool          `cbor:"join,omitempty"`
	Sender NodeRun       `cbor:"sender"`
	Joins  RegisterJoins `cbor:"joins"`
	// InTransfer makes a request without a Version a notice that the sender is still committing a large value.
	InTransfer RegisterVersion `cbor:"in_transfer,omitzero"`
}

// RegisterResponse answers RegisterRequest. The request has succeeded if Promise is its ballot, Joins names its
// sender, and LacksPages is not set.
type RegisterResponse struct {
	Slot    int  `cbor:"slot"`
	IsVoter bool `cbor:"voter,omitempty"`
	// Proposer is that of the responder's own ballots.
	Proposer uint64          `cbor:"proposer"`
	Joins    RegisterJoins   `cbor:"joins"`
	Promise  RegisterBallot  `cbor:"promise"`
	Accepted RegisterVersion `cbor:"accepted"`
	// Value is set in the answer to a request without one, if Accepted is later than its Known.
	Value *RegisterDelta `cbor:"value,omitempty"`
	// LacksPages is set if the replica lacks the base or the head of the request's value. Pages then describes what it holds.
	LacksPages bool         `cbor:"lacks_pages,omitempty"`
	Pages      PagePosition `cbor:"pages"`
}

// ShardRequest asks one of a shard's nodes for the shard's committed value.
type ShardRequest struct {
	Round      RoundID      `cbor:"round"`
	Descriptor codec.Digest `cbor:"descriptor"`
	Shard      int          `cbor:"shard"`
	// Closes makes the value final first, if its records begin with Known.
	Closes bool         `cbor:"closes,omitempty"`
	Known  RecordPrefix `cbor:"known"`
	Sender NodeRun      `cbor:"sender"`
}

// RecordPrefix identifies the records that a shard had when it was last read. The zero value stands for none.
type RecordPrefix struct {
	Length int          `cbor:"length"`
	Digest codec.Digest `cbor:"digest"`
}

// NewRecordPrefix identifies the Records of a ShardResponse.
func NewRecordPrefix(records []byte) RecordPrefix {
	return RecordPrefix{len(records), codec.HashBytes(records)}
}

// IsPrefixOf is false for the records of a shard that has lost some since p was read.
func (p RecordPrefix) IsPrefixOf(records []byte) bool {
	return p.Length <= 0 || p.Length <= len(records) && p == NewRecordPrefix(records[:p.Length])
}

// ShardResponse answers ShardRequest.
type ShardResponse struct {
	// Records lists the changes of the relays' inclusions, in the encoding of package tally.
	Records []byte `cbor:"records"`
	// Sum is empty unless the shard is closed and includes a report.
	Sum []byte `cbor:"sum,omitempty"`
}

// ProgressRequest asks a node what it knows of each relay in a round.
type ProgressRequest struct {
	Round      RoundID      `cbor:"round"`
	Descriptor codec.Digest `cbor:"descriptor"`
	// Known is the hash of the Flags that the sender has.
	Known codec.Digest `cbor:"known"`
	// ResidueCursor is that of the previous response.
	ResidueCursor ResidueCursor `cbor:"residue_cursor"`
}

// EnrollmentResidue is the sum of all keepers' tags for one enrollment.
type EnrollmentResidue struct {
	_          struct{} `cbor:",toarray"`
	RelayIndex int
	Enrollment codec.Digest
	Residue    vector.Residue
	IsSeal     bool
}

// ResidueCursor counts the residues that one run of a node has listed.
type ResidueCursor struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Count       int
}

// ProgressResponse answers ProgressRequest.
type ProgressResponse struct {
	// Flags has one bit set per relay, as defined in package tally. It is empty if its hash is the request's Known.
	Flags []byte `cbor:"flags,omitempty"`
	// LastKeeperOutage is when an enrollment last waited for a keeper that did not answer, in Unix milliseconds.
	LastKeeperOutage int64 `cbor:"last_keeper_outage,omitempty"`
	// ServiceStart is since when the node knows that the tally has had no outage, in Unix milliseconds. It is 0 during one.
	ServiceStart int64 `cbor:"service_start,omitempty"`
	// LastDelay is when the node last kept a relay waiting, in Unix milliseconds.
	LastDelay int64 `cbor:"last_delay,omitempty"`
	// HasSlowWrite is set while a seal or a report has waited for over a second for the node's log or commit.
	HasSlowWrite bool `cbor:"slow_write,omitempty"`
	// Residues lists those that the node has completed since the request's cursor, and ResidueCursor follows them.
	Residues      []EnrollmentResidue `cbor:"residues,omitempty"`
	ResidueCursor ResidueCursor       `cbor:"residue_cursor"`
	// Sequences has the highest number of each relay's SequenceRequests, as a varint. It is empty if all are 0.
	Sequences []byte `cbor:"sequences,omitempty"`
	// IsJoining is set while the node is no voter of one of the round's registers.
	IsJoining bool `cbor:"is_joining,omitempty"`
	// ReachableSlots has one bit per other node that answers the sender's polls.
	ReachableSlots uint32 `cbor:"reachable_slots,omitempty"`
	// ReachesKeepers is set if every keeper of the round answers the sender's polls.
	ReachesKeepers bool `cbor:"reaches_keepers,omitempty"`
	// Commitment is the one that the node shows to its relays, or zero.
	Commitment Commitment `cbor:"commitment,omitzero"`
	// ProposalTime is when the node, as an active coordinator, expects to have a pending proposal, in Unix milliseconds.
	ProposalTime int64 `cbor:"draft_time,omitempty"`
	// IsClosing is set once the node has sent a keeper the round's proposal or result.
	IsClosing bool `cbor:"is_closing,omitempty"`
}

// ResendRequest lists the included enrollments whose parts a keeper lacks. The answer is a Confirmation.
type ResendRequest struct {
	Round       RoundID      `cbor:"round"`
	Descriptor  codec.Digest `cbor:"descriptor"`
	KeeperIndex int          `cbor:"keeper_index"`
	// RelayIndexes has one element per element of Enrollments.
	Enrollments  []codec.Digest `cbor:"enrollments"`
	RelayIndexes []int          `cbor:"relay_indexes"`
}

// ConsentRequest makes a node ask its relays for their consent to Commitment, and reads what they have answered.
type ConsentRequest struct {
	Round      RoundID      `cbor:"round"`
	Descriptor codec.Digest `cbor:"descriptor"`
	Commitment Commitment   `cbor:"commitment"`
	// Known is what the sender has collected, which the receiver passes on to the coordinators that cannot dial its source.
	Known ConsentResponse `cbor:"known"`
}

// ConsentResponse answers ConsentRequest.
type ConsentResponse struct {
	// Relays has the bit of each relay whose consent the sender has, in the order of ListIncludedBits.
	Relays []byte `cbor:"relays"`
	// Consents has those that the receiver lacked in its latest message.
	Consents ConsentList `cbor:"consents,omitzero"`
	// Conflicts has the indexes of the relays of which any node is known to have had a ConflictNotice.
	Conflicts []int `cbor:"conflicts,omitempty"`
}

package protocol

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
)

var relayMessageTypes = []reflect.Type{
	reflect.TypeFor[*StatusRequest](),
	reflect.TypeFor[*Status](),
	reflect.TypeFor[*EnrollRequest](),
	reflect.TypeFor[*Report](),
	reflect.TypeFor[*Confirmation](),
	reflect.TypeFor[*ConflictNotice](),
	reflect.TypeFor[*TimeRequest](),
	reflect.TypeFor[*TimeResponse](),
	reflect.TypeFor[*SequenceRequest](),
}

// relayRequestTypes lists what a peer that is no collector may send. None nests arrays. A former collector polls and fetches.
var relayRequestTypes = []reflect.Type{
	reflect.TypeFor[*StatusRequest](),
	reflect.TypeFor[*EnrollRequest](),
	reflect.TypeFor[*Report](),
	reflect.TypeFor[*ConflictNotice](),
	reflect.TypeFor[*TimeRequest](),
	reflect.TypeFor[*SequenceRequest](),
	reflect.TypeFor[*UploadRequest](),
	reflect.TypeFor[*TableRequest](),
	reflect.TypeFor[*SyncRequest](),
	reflect.TypeFor[*FetchRequest](),
}

// CheckRelayRequest refuses an encoded message that a relay may not send, or whose decoded form could be much larger.
// The longest valid array holds the leaves of MaxLayerCount layers for 32 keepers.
func CheckRelayRequest(data []byte) error {
	if len(data) == 0 || int(data[0]) >= len(messageTypes) || !slices.Contains(relayRequestTypes, messageTypes[data[0]]) {
		return errors.New("message has no kind that a relay may send")
	}
	return codec.CheckRequestArrays(data[1:])
}

// StatusRequest asks the tally for the open rounds. The tally answers once its status differs from Token's.
// Its usual keys are integers, because it is also the probe that every waiting relay repeats.
type StatusRequest struct {
	Token uint64 `cbor:"1,keyasint"`
	// Rounds lists the rounds that the relay holds, and Network is the digest of its latest generation.
	Rounds  []HeldRound  `cbor:"2,keyasint"`
	Network codec.Digest `cbor:"3,keyasint"`
}

// MaxHeldRoundCount limits the rounds that a relay holds, which are those that have neither closed nor expired.
const MaxHeldRoundCount = 256

// MaxListedRoundCount limits the rounds of a StatusRequest and of a Status. Beside the held rounds, it leaves room for the
// consents in rounds that a relay has missed or dropped.
const MaxListedRoundCount = MaxHeldRoundCount + 32

// MaxHeldRoundSize bounds the encoding of a HeldRound.
const MaxHeldRoundSize = 176

// HeldRound names a round and the descriptor that a relay holds for it. Descriptor is zero if the relay only consents.
type HeldRound struct {
	Round      RoundID      `cbor:"1,keyasint"`
	Descriptor codec.Digest `cbor:"2,keyasint"`
	// HasAbandoned is set while the relay does not expect to report the round. A late source can clear it again.
	HasAbandoned bool `cbor:"3,keyasint,omitempty"`
	// Consent is the only commitment of the round that the relay accepts.
	Consent Commitment `cbor:"consent,omitzero"`
	// ConsentSignature is set whenever Consent is.
	ConsentSignature ConsentSignature `cbor:"consent_signature,omitzero"`
}

// Status answers StatusRequest with what the relay lacks, and with one RoundStatus for each round in the request, and then for each
// other round that has ended, and in which the tally may ask for its consent.
type Status struct {
	Token uint64 `cbor:"token"`
	// Incarnation is random for each run of the tally. Only a tally with another one can have forgotten a relay.
	Incarnation uint64 `cbor:"incarnation"`
	// Time is in Unix milliseconds. It follows the median of the collectors' clocks.
	Time int64 `cbor:"time"`
	// Uptime and MayBeStale are those of a TimeResponse.
	Uptime      int64                 `cbor:"uptime,omitempty"`
	MayBeStale  bool                  `cbor:"may_be_stale,omitempty"`
	Successors  []*network.Generation `cbor:"successors,omitempty"`
	Descriptors []SignedDescriptor    `cbor:"descriptors,omitempty"`
	// Roles has the relay's roles in the roster of each of Descriptors.
	Roles roster.RoleSetList `cbor:"roles,omitempty"`
	// Memberships holds the records of this tally and of later generations' tallies. One that has only ever had the one
	// address in its network file has none.
	Memberships []CollectorMembership `cbor:"memberships,omitempty"`
	Rounds      []RoundStatus         `cbor:"rounds"`
	// AwaitsApproval is set if the tally has open rounds, and the roster of none lists the relay.
	AwaitsApproval bool `cbor:"awaits_approval,omitempty"`
	// Admission is omitted while the node can accept a socket and a request from all of its relays at once.
	Admission *Admission `cbor:"admission,omitempty"`
	// ExtraTimeout is how much longer than usual a relay's request may go unanswered, because the node's link is full.
	ExtraTimeout time.Duration `cbor:"extra_timeout,omitempty"`
}

// Admission holds the time that a node of the tally needs to accept a socket from each of its relays. A relay delays a dial by
// a uniformly random fraction of that time, because no grant can precede it.
type Admission struct {
	// Enrollment and Report apply to the first request of those bursts. They are 0 unless the node suspends connections,
	// or has a link that is too slow for a small request from all of its relays at once.
	Enrollment time.Duration `cbor:"enrollment"`
	Report     time.Duration `cbor:"report"`
	// Reconnection applies to a handshake, as after an outage.
	Reconnection time.Duration `cbor:"reconnection"`
	// BurstDelay is how long a burst can delay an answer of the node. A relay waits that much longer before it leaves the node.
	BurstDelay time.Duration `cbor:"burst_delay,omitempty"`
}

// RoundStatus is what the tally knows of one relay in one round.
type RoundStatus struct {
	Round RoundID `cbor:"round"`
	// End is Times.End. It is set only for a round that has ended and that the request does not list.
	End int64 `cbor:"end,omitempty"`
	// Closed is set once the round has a result or is aborted.
	Closed bool `cbor:"closed,omitempty"`
	// HasResult is set from the round's result until Times.GetInclusionCutoff. IncludedEnrollment is then Report.Enrollment of the relay's
	// report in that result, or zero if the result excludes the relay.
	HasResult          bool         `cbor:"has_result,omitempty"`
	IncludedEnrollment codec.Digest `cbor:"included_enrollment,omitzero"`
	// IsUnlisted is set if the roster of the tally's descriptor lacks the relay, which then holds another revision.
	IsUnlisted bool `cbor:"is_unlisted,omitempty"`
	// IsBlocked is set while the node would refuse the relay's report because of blocked_relays.
	IsBlocked bool `cbor:"is_blocked,omitempty"`
	// Reported is set once the relay's report is durable.
	Reported bool `cbor:"reported,omitempty"`
	// IsReportPending is set while the node holds the report for a commit that has not failed.
	IsReportPending bool `cbor:"pending,omitempty"`
	// NeedsReport replaces Reported once another run has sent a ConflictNotice. The tally subtracts the report when it gets it again.
	NeedsReport bool `cbor:"needs_report,omitempty"`
	// Conflicted is set once the relay's conflict is durable, and NeedsEnrollment while this node or a keeper lacks its enrollment.
	Conflicted      bool `cbor:"conflicted,omitempty"`
	NeedsEnrollment bool `cbor:"needs_enrollment,omitempty"`
	// Commitment is that of the proposal for which the tally asks the relay's consent.
	Commitment Commitment `cbor:"commitment,omitzero"`
	// HasVote is set once a keeper has voted. The round then needs no report or consent.
	HasVote bool `cbor:"has_vote,omitempty"`
}

// EnrollRequest carries a relay's enrollment to the tally. The answer is a Confirmation.
type EnrollRequest struct {
	Round      RoundID    `cbor:"round"`
	Enrollment Enrollment `cbor:"enrollment"`
	// WaitsForAll delays the answer until every keeper holds the enrollment. Otherwise a majority suffices.
	WaitsForAll bool `cbor:"waits_for_all,omitempty"`
}

// Confirmation tells a relay that its enrollment or Report is durable.
type Confirmation struct {
	Incarnation uint64 `cbor:"incarnation"`
}

// ConflictNotice says that this run of the relay has had a source in a round in which its enrollment was refused, or that it has missed.
// The answer is a Confirmation.
type ConflictNotice struct {
	Round RoundID `cbor:"round"`
}

// SequenceRequest carries a number that a relay raises while it counts a round. The answer is a TimeResponse, or the refusal
// Conflict if the node has had a higher one: the relay's memory has then been reverted.
type SequenceRequest struct {
	Round    RoundID `cbor:"round"`
	Sequence uint32  `cbor:"sequence"`
}

// TimeRequest asks for the collectors' time.
type TimeRequest struct {
	// Sequence is set in the request that precedes a report, which is refused like a SequenceRequest.
	Sequence SequenceRequest `cbor:"sequence,omitzero"`
}

// TimeResponse answers TimeRequest and SequenceRequest.
type TimeResponse struct {
	// Time is in Unix milliseconds. A node that doubts it refuses a TimeRequest, and answers a SequenceRequest with 0.
	Time int64 `cbor:"time"`
	// MayBeStale is set if no recent votes confirm Time, so that a pause of the node's machine can have gone unnoticed for any time.
	MayBeStale bool `cbor:"may_be_stale,omitempty"`
	// Uptime is the milliseconds of the node's raw clock in its run Incarnation, or 0. It can stop, but is never set.
	Incarnation uint64 `cbor:"incarnation,omitempty"`
	Uptime      int64  `cbor:"uptime,omitempty"`
}

package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

// Message is a pointer to one of the types in messageTypes.
type Message any

// messageTypes assigns each message its kind byte, the index.
var messageTypes = slices.Concat([]reflect.Type{reflect.TypeFor[*Refusal]()}, relayMessageTypes, ledgerMessageTypes, keeperMessageTypes, tallyMessageTypes, settingsMessageTypes,
	uploadMessageTypes, tableMessageTypes, auditMessageTypes, attestationMessageTypes)

// MaxCollectorMessageSize bounds a message between collectors. The largest carries a result.
const MaxCollectorMessageSize = MaxResultSize + 1<<20

// EncodeMessage returns the kind byte of message followed by its encoding.
func EncodeMessage(message Message) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, EstimateMessageSize(message)))
	EncodeMessageTo(buffer, message)
	return buffer.Bytes()
}

// EncodeMessageTo is EncodeMessage that appends to buffer.
func EncodeMessageTo(buffer *bytes.Buffer, message Message) {
	kind := slices.Index(messageTypes, reflect.TypeOf(message))
	if kind < 0 {
		panic(fmt.Sprintf("%T is not a protocol message", message))
	}
	buffer.WriteByte(byte(kind))
	if request, isParts := message.(*PartsRequest); isParts {
		buffer.Write(request.appendTo(buffer.AvailableBuffer()))
	} else {
		codec.EncodeTo(buffer, message)
	}
}

// EstimateMessageSize returns a buffer capacity that holds the encoding of a usual message of the kinds that are sent
// per relay. The encoding of another message may exceed it.
func EstimateMessageSize(message Message) int {
	const fieldsSize = 1 << 10
	size := fieldsSize
	switch message := message.(type) {
	case *Status:
		for _, descriptor := range message.Descriptors {
			size += len(descriptor.Body) + fieldsSize
		}
	case *EnrollRequest:
		size += len(message.Enrollment.Encapsulations)
	case *TableResponse:
		size += len(message.Data)
	case *Report:
		size += len(message.Vector)
	case *PartsRequest:
		for index := range message.Parts {
			size += len(message.Parts[index].Encapsulations) + fieldsSize/2
		}
	}
	return size
}

// DecodeMessage is the inverse of EncodeMessage. The message does not alias data.
func DecodeMessage(data []byte) (Message, error) {
	if len(data) == 0 || int(data[0]) >= len(messageTypes) {
		return nil, errors.New("message has no known kind")
	}
	message := reflect.New(messageTypes[data[0]].Elem()).Interface()
	if err := codec.Decode(data[1:], message); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

// RefusalCode tells the sender of a request what to do next.
type RefusalCode string

// The values of RefusalCode.
const (
	// Unavailable means that the same request may succeed later.
	Unavailable RefusalCode = "unavailable"
	// Rejected means that the same request will not succeed.
	Rejected RefusalCode = "rejected"
	// EnrollFirst means that the tally holds no confirmed enrollment for the report.
	EnrollFirst RefusalCode = "enroll_first"
	// Conflict means that another run of the relay has counted in the round, or holds the slot of a collector's node.
	Conflict RefusalCode = "conflict"
)

// Refusal is the negative answer to any request.
type Refusal struct {
	Code   RefusalCode `cbor:"code"`
	Reason string      `cbor:"reason"`
	// RetryAfter, if positive, is the least delay before the request is repeated at this node.
	RetryAfter time.Duration `cbor:"retry_after,omitempty"`
	// Network is set if the tally refuses a key that it does not list.
	Network *NetworkUpdate `cbor:"network,omitempty"`
}

// NetworkUpdate holds the changes of a network that verify by themselves.
type NetworkUpdate struct {
	Successors  []*network.Generation `cbor:"successors"`
	Memberships []CollectorMembership `cbor:"memberships"`
	// PublishedRound is set only in a relay's own copy. It is a round with a result, of the latest successor that has had one.
	PublishedRound RoundID `cbor:"published_round,omitempty"`
}

// Refuse returns a refusal with a formatted reason.
func Refuse(code RefusalCode, format string, arguments ...any) *Refusal {
	return &Refusal{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}

// Error implements error. It quotes and shortens the reason, which comes from a peer.
func (r *Refusal) Error() string { return fmt.Sprintf("%.20s: %.300q", r.Code, r.Reason) }

// HasRefusalCode reports whether err is a refusal with the given code.
func HasRefusalCode(err error, code RefusalCode) bool {
	refusal, isRefusal := errors.AsType[*Refusal](err)
	return isRefusal && refusal.Code == code
}

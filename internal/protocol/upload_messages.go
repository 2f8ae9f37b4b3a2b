package protocol

import (
	"reflect"
	"time"
)

var uploadMessageTypes = []reflect.Type{
	reflect.TypeFor[*UploadRequest](),
	reflect.TypeFor[*UploadResponse](),
}

// UploadClass names the enrollments or the reports of one round.
type UploadClass struct {
	_        struct{} `cbor:",toarray"`
	Round    RoundID
	IsReport bool
}

// UploadRequest asks a node of the tally for the grant that precedes an EnrollRequest or a Report. The answer is an
// UploadResponse, or the refusal that the upload would get. It is encoded as an array, because queued relays repeat it.
type UploadRequest struct {
	_     struct{} `cbor:",toarray"`
	Class UploadClass
	// Size is that of the upload, in bytes.
	Size int
	// RoundTrip is the shortest time in which a node of the tally has answered the relay.
	RoundTrip time.Duration
	// HoldTime is how long the node may delay an answer that is no grant.
	HoldTime time.Duration
}

// UploadResponse answers UploadRequest. Without a grant, the relay repeats its request after RetryAfter.
type UploadResponse struct {
	IsGranted bool `cbor:"is_granted,omitempty"`
	// RetryAfter is 0 if the relay has a position in the queue.
	RetryAfter time.Duration `cbor:"retry_after,omitempty"`
	// ExtraTimeout is that of Status.
	ExtraTimeout time.Duration `cbor:"extra_timeout,omitempty"`
	// IdleTime is the time since the node last received a part of any upload. It tells a long queue from a blocked one.
	IdleTime time.Duration `cbor:"idle_time,omitempty"`
}

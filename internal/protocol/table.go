package protocol

import (
	"reflect"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// TableChunkSize is the most that one TableResponse holds.
const TableChunkSize = 64 << 10

var tableMessageTypes = []reflect.Type{reflect.TypeFor[*TableRequest](), reflect.TypeFor[*TableResponse]()}

// TableRequest asks any node of the tally for a part of an address table that a descriptor names only by its digest.
type TableRequest struct {
	Digest codec.Digest `cbor:"digest"`
	Offset uint32       `cbor:"offset"`
	// HoldTime is the longest for which the node may delay its answer.
	HoldTime time.Duration `cbor:"hold_time"`
}

// TableResponse holds the table's encoding from the requested offset on, up to TableChunkSize.
type TableResponse struct {
	Data []byte `cbor:"data"`
}

package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
)

var ledgerMessageTypes = []reflect.Type{
	reflect.TypeFor[*SyncRequest](),
	reflect.TypeFor[*SyncResponse](),
	reflect.TypeFor[*FetchRequest](),
	reflect.TypeFor[*Evidence](),
}

// SyncRequest asks a collector for the outlines that changed after Cursor. The zero cursor asks for all.
type SyncRequest struct {
	Cursor SyncCursor `cbor:"cursor"`
}

// SyncCursor is a position in the sequence of changes of one run of a collector.
type SyncCursor struct {
	Incarnation uint64 `cbor:"incarnation"`
	Sequence    uint64 `cbor:"sequence"`
}

// SyncResponse answers SyncRequest.
type SyncResponse struct {
	Cursor   SyncCursor   `cbor:"cursor"`
	Outlines []Outline    `cbor:"outlines"`
	Keeper   KeeperStatus `cbor:"keeper"`
	// Time is the sender's clock in Unix milliseconds. The tally derives Status.Time from it.
	Time int64 `cbor:"time"`
}

// KeeperStatus lists the digests of the files that a keeper approves and of the public round keys that it holds.
type KeeperStatus struct {
	Measurements []codec.Digest `cbor:"measurements"`
	Rosters      []codec.Digest `cbor:"rosters"`
	RoundKeys    []codec.Digest `cbor:"round_keys"`
	// IsSettled is set once RoundKeys speaks for the keeper, so that a key that it lacks is lost.
	IsSettled bool `cbor:"settled,omitempty"`
}

// FetchRequest asks a collector for the Evidence that the holder of Outline lacks.
type FetchRequest struct {
	Outline Outline `cbor:"outline"`
}

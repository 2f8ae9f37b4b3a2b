package node

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// KeyDeadlinesName is the file of a keeper's store that holds its KeyDeadlines.
const KeyDeadlinesName = "key-deadlines"

// KeyDeadlines bounds the lifetime of round keys by a clock that no peer can set, as of the reading RawTime of that clock.
type KeyDeadlines struct {
	BootID    string        `cbor:"boot_id"`
	RawTime   time.Duration `cbor:"raw_time"`
	Deadlines []KeyDeadline `cbor:"deadlines"`
}

// KeyDeadline is the remaining lifetime of the keys of Round that expire at the Unix time Expiry or earlier.
type KeyDeadline struct {
	Round     protocol.RoundID `cbor:"round"`
	Expiry    int64            `cbor:"expiry"`
	Remaining time.Duration    `cbor:"remaining"`
}

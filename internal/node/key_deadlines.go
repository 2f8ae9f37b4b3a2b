package node

import (
	"slices"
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

// ConvertToBoot returns d for the raw clock with the given boot ID. The readings of two clocks are unrelated, so the
// deadlines of another one count from rawTime.
func (d KeyDeadlines) ConvertToBoot(bootID string, rawTime time.Duration) KeyDeadlines {
	if bootID == "" || d.BootID != bootID || d.RawTime > rawTime {
		d.BootID, d.RawTime = bootID, rawTime
	}
	return d
}

// HasPassed reports whether a deadline that covers the keys with the given times has passed at rawTime. It requires
// a result of ConvertToBoot.
func (d KeyDeadlines) HasPassed(times protocol.Times, rawTime time.Duration) bool {
	return slices.ContainsFunc(d.Deadlines, func(deadline KeyDeadline) bool {
		return deadline.Round >= times.ID && deadline.Expiry >= times.Expiry && rawTime >= d.RawTime+deadline.Remaining
	})
}

package roster

import (
	"crypto/sha256"
	"errors"
	"math"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Every result holds a roster, and reflection over its rows would dominate the time to assemble or verify one.
// These methods therefore produce the bytes of codec.Encode without it. See journal/finalize.md.

const (
	relaysKey       = "relays"
	relayFieldCount = 5
	chunkSize       = 4 << 10
	// minRelaySize is the size of a row with empty strings and small numbers.
	minRelaySize = 7 + len(identity.PublicKey{})
)

var errInvalidEncoding = errors.New("roster is not a list of [name, public_key, operator, roles, weight]")

// EncodeChunks yields the canonical encoding of r in consecutive chunks, each valid until the next.
func (r *Roster) EncodeChunks(yield func([]byte) bool) {
	data := codec.AppendMapHead(make([]byte, 0, 2*chunkSize), 1)
	data = codec.AppendArrayHead(codec.AppendText(data, relaysKey), len(r.Relays))
	for index := range r.Relays {
		if len(data) >= chunkSize {
			if !yield(data) {
				return
			}
			data = data[:0]
		}
		relay := &r.Relays[index]
		data = codec.AppendArrayHead(data, relayFieldCount)
		data = codec.AppendText(data, relay.Name)
		data = codec.AppendBytes(data, relay.PublicKey[:])
		data = codec.AppendText(data, relay.Operator)
		data = codec.AppendUint(data, uint64(relay.Roles))
		data = codec.AppendUint(data, relay.Weight)
	}
	yield(data)
}

// MarshalCBOR returns the canonical encoding of r.
func (r *Roster) MarshalCBOR() (data []byte, err error) {
	for chunk := range r.EncodeChunks {
		data = append(data, chunk...)
	}
	return data, nil
}

// ComputeDigest returns the digest of the canonical encoding.
func (r *Roster) ComputeDigest() codec.Digest {
	hash := sha256.New()
	for chunk := range r.EncodeChunks {
		hash.Write(chunk)
	}
	return codec.Digest(hash.Sum(nil))
}

func readRelay(reader *codec.Reader, relay *Relay) (isValid bool) {
	fieldCount := reader.ReadArrayHead()
	relay.Name = reader.ReadText()
	key := reader.ReadBytes()
	copy(relay.PublicKey[:], key)
	relay.Operator = reader.ReadText()
	roles := reader.ReadUint()
	relay.Roles, relay.Weight = Role(roles), reader.ReadUint()
	return fieldCount == relayFieldCount && len(key) == len(relay.PublicKey) && roles <= math.MaxUint8
}

// UnmarshalCBOR accepts only what MarshalCBOR returns. The names of all relays share one copy of data.
func (r *Roster) UnmarshalCBOR(data []byte) error {
	reader := codec.NewReader(data)
	pairCount, key, relayCount := reader.ReadMapHead(), reader.ReadText(), reader.ReadArrayHead()
	if pairCount != 1 || key != relaysKey || relayCount > uint64(len(data)/minRelaySize) {
		return errInvalidEncoding
	}
	relays := make([]Relay, relayCount)
	for index := range relays {
		if !readRelay(reader, &relays[index]) {
			return errInvalidEncoding
		}
	}
	if !reader.IsComplete() {
		return errInvalidEncoding
	}
	r.Relays = relays
	return nil
}

package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"unicode/utf8"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Every result holds a roster, and reflection over its rows would dominate the time to assemble or verify one.
// These methods therefore spell out the encoding that package codec gives the type. See journal/finalize.md.

// The CBOR major types (RFC 8949, section 3.1), as the high bits of an initial byte.
const (
	majorUnsigned = 0 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorTypeMask = 7 << 5
)

const (
	// encodingPrefix is the head of a map of one pair, and its key.
	encodingPrefix  = "\xa1\x66relays"
	relayFieldCount = 5
	// firstSizedArgument is the additional information for a 1-byte argument. The next three are for 2, 4 and 8 bytes.
	firstSizedArgument = 24
	chunkSize          = 4 << 10
	// minRelaySize is the size of a row with empty strings and small numbers.
	minRelaySize = 7 + len(identity.PublicKey{})
)

var errInvalidEncoding = errors.New("roster is not a list of [name, public_key, operator, roles, weight]")

func appendHead(data []byte, majorType byte, argument uint64) []byte {
	switch {
	case argument < firstSizedArgument:
		return append(data, majorType|byte(argument))
	case argument <= math.MaxUint8:
		return append(data, majorType|firstSizedArgument, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, majorType|(firstSizedArgument+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, majorType|(firstSizedArgument+2)), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(data, majorType|(firstSizedArgument+3)), argument)
}

// EncodeChunks yields the canonical encoding of r in consecutive chunks, each valid until the next.
func (r *Roster) EncodeChunks(yield func([]byte) bool) {
	data := appendHead(append(make([]byte, 0, 2*chunkSize), encodingPrefix...), majorArray, uint64(len(r.Relays)))
	for index := range r.Relays {
		if len(data) >= chunkSize {
			if !yield(data) {
				return
			}
			data = data[:0]
		}
		relay := &r.Relays[index]
		data = appendHead(data, majorArray, relayFieldCount)
		data = append(appendHead(data, majorText, uint64(len(relay.Name))), relay.Name...)
		data = append(appendHead(data, majorBytes, uint64(len(relay.PublicKey))), relay.PublicKey[:]...)
		data = append(appendHead(data, majorText, uint64(len(relay.Operator))), relay.Operator...)
		data = appendHead(appendHead(data, majorUnsigned, uint64(relay.Roles)), majorUnsigned, relay.Weight)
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

// Digest returns the digest of the canonical encoding.
func (r *Roster) Digest() codec.Digest {
	hash := sha256.New()
	for chunk := range r.EncodeChunks {
		hash.Write(chunk)
	}
	return codec.Digest(hash.Sum(nil))
}

// decoder reads CBOR items from remaining. After an unexpected item isInvalid is set, and the values are meaningless.
type decoder struct {
	remaining string
	isInvalid bool
}

func (d *decoder) readBytes(count uint64) (data string) {
	if count > uint64(len(d.remaining)) {
		d.isInvalid = true
		return ""
	}
	data, d.remaining = d.remaining[:count], d.remaining[count:]
	return data
}

// readHead returns the argument of the next item, which must have majorType and be the shortest form.
func (d *decoder) readHead(majorType byte) (argument uint64) {
	initial := d.readBytes(1)
	if initial == "" || initial[0]&majorTypeMask != majorType || initial[0]&^majorTypeMask > firstSizedArgument+3 {
		d.isInvalid = true
		return 0
	}
	information := initial[0] &^ majorTypeMask
	if information < firstSizedArgument {
		return uint64(information)
	}
	size := uint64(1) << (information - firstSizedArgument)
	for _, value := range []byte(d.readBytes(size)) {
		argument = argument<<8 | uint64(value)
	}
	d.isInvalid = d.isInvalid || argument < firstSizedArgument || argument>>(size/2*8) == 0
	return argument
}

func (d *decoder) readText() string {
	text := d.readBytes(d.readHead(majorText))
	d.isInvalid = d.isInvalid || !utf8.ValidString(text)
	return text
}

func (d *decoder) readRelay(relay *Relay) {
	fieldCount := d.readHead(majorArray)
	relay.Name = d.readText()
	key := d.readBytes(d.readHead(majorBytes))
	copy(relay.PublicKey[:], key)
	relay.Operator = d.readText()
	roles := d.readHead(majorUnsigned)
	relay.Roles, relay.Weight = Role(roles), d.readHead(majorUnsigned)
	d.isInvalid = d.isInvalid || fieldCount != relayFieldCount || len(key) != len(relay.PublicKey) || roles > math.MaxUint8
}

// UnmarshalCBOR accepts only what MarshalCBOR returns. The names of all relays share one copy of data.
func (r *Roster) UnmarshalCBOR(data []byte) error {
	d := decoder{remaining: string(data)}
	prefix, relayCount := d.readBytes(uint64(len(encodingPrefix))), d.readHead(majorArray)
	if prefix != encodingPrefix || relayCount > uint64(len(d.remaining)/minRelaySize) {
		return errInvalidEncoding
	}
	relays := make([]Relay, relayCount)
	for index := range relays {
		d.readRelay(&relays[index])
	}
	if d.isInvalid || d.remaining != "" {
		return errInvalidEncoding
	}
	r.Relays = relays
	return nil
}

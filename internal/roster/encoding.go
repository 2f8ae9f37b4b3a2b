package roster

import (
	"crypto/sha256"
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// Every result holds a roster, and reflection over its rows would dominate the time to assemble or verify one.
// These methods therefore produce the bytes of codec.Encode without it. See journal/finalize.md.

const (
	relaysKey   = "relays"
	unlistedKey = "unlisted"
	// relayFieldCount omits the last field, which only a relay with RoleWeights has.
	relayFieldCount = 5
	chunkSize       = 4 << 10
	// minRelaySize is the size of a row with empty strings and small numbers.
	minRelaySize = 7 + len(identity.PublicKey{})
)

var errInvalidEncoding = errors.New("roster is not a list of [name, public_key, operator, roles, weight]")

// EncodeChunks yields the canonical encoding of r in consecutive chunks, each valid until the next.
func (r *Roster) EncodeChunks(yield func([]byte) bool) {
	data := codec.AppendMapHead(make([]byte, 0, 2*chunkSize), 1+min(len(r.UnlistedWeights), 1))
	data = codec.AppendArrayHead(codec.AppendText(data, relaysKey), len(r.Relays))
	for index := range r.Relays {
		if len(data) >= chunkSize {
			if !yield(data) {
				return
			}
			data = data[:0]
		}
		relay := &r.Relays[index]
		data = codec.AppendArrayHead(data, relayFieldCount+min(len(relay.RoleWeights), 1))
		data = codec.AppendText(data, relay.Name)
		data = codec.AppendBytes(data, relay.PublicKey[:])
		data = codec.AppendText(data, relay.Operator)
		data = relay.Roles.AppendCBOR(data)
		data = codec.AppendUint(data, relay.Weight)
		if len(relay.RoleWeights) > 0 {
			data = appendRoleWeights(data, relay.RoleWeights)
		}
	}
	if len(r.UnlistedWeights) > 0 {
		data = appendRoleWeights(codec.AppendText(data, unlistedKey), r.UnlistedWeights)
	}
	yield(data)
}

// appendRoleWeights appends a list of [role, weight], with each role by its name.
func appendRoleWeights(data []byte, weights RoleWeights) []byte {
	data = codec.AppendArrayHead(data, len(weights))
	for _, element := range weights {
		data = codec.AppendText(codec.AppendArrayHead(data, 2), element.Role.String())
		data = codec.AppendUint(data, element.Weight)
	}
	return data
}

// readRoleWeights returns nil unless it reads what appendRoleWeights appends.
func readRoleWeights(reader *codec.Reader) (weights RoleWeights) {
	elementCount := reader.ReadArrayHead()
	if elementCount > MaxRoleCount+1 {
		return nil
	}
	for range elementCount {
		fieldCount := reader.ReadArrayHead()
		role := Role(reader.ReadText())
		if fieldCount != 2 || role.Validate() != nil {
			return nil
		}
		weights = append(weights, RoleWeight{role, reader.ReadUint()})
	}
	return weights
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
	roles, hasValidRoles := readRoleSet(reader)
	relay.Roles = roles
	relay.Weight = reader.ReadUint()
	if fieldCount == relayFieldCount+1 {
		relay.RoleWeights = readRoleWeights(reader)
	}
	hasAllFields := fieldCount == relayFieldCount || relay.RoleWeights != nil
	return hasAllFields && len(key) == len(relay.PublicKey) && hasValidRoles
}

// UnmarshalCBOR accepts only what MarshalCBOR returns. The names of all relays share one copy of data.
func (r *Roster) UnmarshalCBOR(data []byte) error {
	reader := codec.NewReader(data)
	pairCount := reader.ReadMapHead()
	key := reader.ReadText()
	relayCount := reader.ReadArrayHead()
	if key != relaysKey || relayCount > uint64(len(data)/minRelaySize) {
		return errInvalidEncoding
	}
	relays := make([]Relay, relayCount)
	for index := range relays {
		if !readRelay(reader, &relays[index]) {
			return errInvalidEncoding
		}
	}
	var unlisted RoleWeights
	if pairCount == 2 && reader.ReadText() == unlistedKey {
		unlisted = readRoleWeights(reader)
	}
	if hasAllPairs := pairCount == 1 || unlisted != nil; !hasAllPairs || !reader.IsComplete() {
		return errInvalidEncoding
	}
	*r = Roster{Relays: relays, UnlistedWeights: unlisted}
	return nil
}

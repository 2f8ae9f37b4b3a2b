package roster

import (
	"bytes"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

// reflectedRoster has the fields of Roster without its methods, so package codec encodes it by reflection.
type reflectedRoster Roster

// generateBoundaryRoster has a weight on each side of every change in the size of a CBOR head.
func generateBoundaryRoster() *Roster {
	weights := []uint64{0, 23, 24, 255, 256, 65535, 65536, math.MaxUint32, math.MaxUint32 + 1, math.MaxUint64}
	roster := generateRoster(len(weights))
	for index, weight := range weights {
		relay := &roster.Relays[index]
		relay.Weight = weight
		relay.Roles = []RoleSet{"", Guard, Exit, GuardAndExit, "guard bridge"}[weight%5]
		relay.Operator = strings.Repeat("ë", int(weight%300/2))
	}
	return roster
}

func TestEncodingEqualsReflectedEncoding(t *testing.T) {
	for _, roster := range []*Roster{{Relays: []Relay{}}, generateBoundaryRoster(), generateRoster(300)} {
		expected := codec.Encode((*reflectedRoster)(roster))
		if !bytes.Equal(codec.Encode(roster), expected) || roster.ComputeDigest() != codec.HashBytes(expected) {
			t.Errorf("the encoding or digest of %d relays differs from the reflected one", len(roster.Relays))
		}
		var decoded Roster
		assert.RequireNoError(t, codec.Decode(expected, &decoded))
		if !reflect.DeepEqual(decoded.Relays, roster.Relays) {
			t.Errorf("decoded relays are %v, expected %v", decoded.Relays, roster.Relays)
		}
	}
}

// requireReflectedDecoding requires that UnmarshalCBOR accepts exactly the canonical encodings, with the same value.
func requireReflectedDecoding(t *testing.T, data []byte) {
	var actual Roster
	var expected reflectedRoster
	err, expectedErr := actual.UnmarshalCBOR(data), codec.DecodeCanonical(data, &expected)
	if (err == nil) != (expectedErr == nil) || err == nil && !reflect.DeepEqual(actual.Relays, expected.Relays) {
		t.Fatalf("%x gives %v and error %v, expected %v and error %v", data, actual.Relays, err, expected.Relays, expectedErr)
	}
}

func TestUnmarshalAcceptsOnlyCanonicalEncodings(t *testing.T) {
	for _, relay := range generateBoundaryRoster().Relays {
		relay.Operator = "ë"
		encoded := codec.Encode(&Roster{Relays: []Relay{relay}})
		for index := range encoded {
			requireReflectedDecoding(t, encoded[:index])
			changed := bytes.Clone(encoded)
			for value := range 256 {
				changed[index] = byte(value)
				requireReflectedDecoding(t, changed)
			}
		}
		requireReflectedDecoding(t, append(encoded, 0))
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(codec.Encode(generateBoundaryRoster()))
	f.Fuzz(requireReflectedDecoding)
}

package codec_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
)

type sample struct {
	Long  []byte `cbor:"aa"`
	Short int    `cbor:"b"`
}

func TestDecodeAcceptsOneEncodingAsCanonical(t *testing.T) {
	for name, test := range map[string]struct {
		encoding                 string
		isDecodable, isCanonical bool
	}{
		"canonical":         {"a261620162616140", true, true},
		"unsorted keys":     {"a262616140616201", true, false},
		"long integer":      {"a26162180162616140", true, false},
		"null for empty":    {"a2616201626161f6", true, false},
		"unknown key":       {"a361620161630162616140", true, false},
		"duplicate key":     {"a2616201616202", false, false},
		"indefinite length": {"bf616201ff", false, false},
		"tag":               {"a16162c101", false, false},
		"trailing byte":     {"a26162016261614000", false, false},
		"huge length":       {"a16261615b7fffffffffffffff", false, false},
	} {
		data, _ := hex.DecodeString(test.encoding)
		decodeErr, canonicalErr := codec.Decode(data, new(sample)), codec.DecodeCanonical(data, new(sample))
		if (decodeErr == nil) != test.isDecodable || (canonicalErr == nil) != test.isCanonical {
			t.Errorf("%s: Decode returned %v and DecodeCanonical %v", name, decodeErr, canonicalErr)
		}
	}
}

func TestDecodeDoesNotAliasInput(t *testing.T) {
	data := codec.Encode(sample{Long: []byte("value")})
	decoded := new(sample)
	err := codec.Decode(data, decoded)
	clear(data)
	if err != nil || string(decoded.Long) != "value" {
		t.Errorf("Long is %q with error %v after the input was cleared", decoded.Long, err)
	}
}

func TestDecodeLimitsArrayLength(t *testing.T) {
	for length, isAccepted := range map[int]bool{1 << 20: true, 1<<20 + 1: false} {
		if err := codec.Decode(codec.Encode(make([]bool, length)), new([]bool)); (err == nil) != isAccepted {
			t.Errorf("length %d: Decode returned %v", length, err)
		}
	}
}

func TestDigestIsEncodedLikeAnArray(t *testing.T) {
	type record[Array any] struct {
		Present Array   `cbor:"present,omitzero"`
		Absent  Array   `cbor:"absent,omitzero"`
		List    []Array `cbor:"list"`
	}
	digests := record[codec.Digest]{Present: codec.Digest{1}, List: []codec.Digest{{}, {31: 2}}}
	arrays := record[[32]byte]{Present: [32]byte{1}, List: [][32]byte{{}, {31: 2}}}
	if encoded, expected := codec.Encode(digests), codec.Encode(arrays); !bytes.Equal(encoded, expected) {
		t.Errorf("the encoding is %x, expected %x", encoded, expected)
	}
	for _, size := range []int{0, 31, 32, 33} {
		encoded := codec.Encode(bytes.Repeat([]byte{7}, size))
		digest := codec.Digest{31: 1}
		array := [32]byte{31: 1}
		if err := errors.Join(codec.Decode(encoded, &digest), codec.Decode(encoded, &array)); err != nil || digest != array {
			t.Errorf("%d bytes decode to %s with error %v, expected %x", size, digest, err, array)
		}
	}
}

// Package codec is the one binary encoding of kalcount: deterministic CBOR (RFC 8949, section 4.2.1).
package codec

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// maxArrayLength bounds every decoded array. The longest legitimate array has one element per relay.
const maxArrayLength = 1 << 20

// MaxShortArrayLength is the limit of CheckShortArrays.
const MaxShortArrayLength = 512

// MaxRequestArrayLength is the limit of CheckRequestArrays.
const MaxRequestArrayLength = 1024

// ErrNotCanonical reports input that decodes but is not the encoding that Encode produces.
var ErrNotCanonical = errors.New("encoding is not canonical")

var (
	encoder, decoder                       = newEncoder(), newDecoder(maxArrayLength)
	shortArrayDecoder, requestArrayDecoder = newDecoder(MaxShortArrayLength), newDecoder(MaxRequestArrayLength)
)

func newEncoder() cbor.UserBufferEncMode {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	mode, err := options.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	return mode
}

func newDecoder(maxElementCount int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		MaxArrayElements:  maxElementCount,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// encodeBuffers replaces the library's pool, whose buffers keep the end of each encoding, such as a masked sum, until a longer one.
var encodeBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Encode returns the canonical encoding of value. It panics on a type that CBOR cannot represent.
func Encode(value any) []byte {
	buffer := encodeBuffers.Get().(*bytes.Buffer)
	EncodeTo(buffer, value)
	data := make([]byte, buffer.Len())
	copy(data, buffer.Bytes())
	clear(buffer.Bytes())
	buffer.Reset()
	encodeBuffers.Put(buffer)
	return data
}

// EncodeTo is Encode that appends to buffer.
func EncodeTo(buffer *bytes.Buffer, value any) {
	if err := encoder.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
}

// CheckShortArrays returns an error if data is malformed or has an array of more than MaxShortArrayLength elements.
// It allocates nothing, whereas Decode allocates a whole element for each byte of an array of empty ones.
func CheckShortArrays(data []byte) error { return shortArrayDecoder.Wellformed(data) }

// CheckRequestArrays is CheckShortArrays with the limit MaxRequestArrayLength.
func CheckRequestArrays(data []byte) error { return requestArrayDecoder.Wellformed(data) }

// DecodeFirst is Decode for the value at the start of data. It returns the bytes after it, which alias data.
func DecodeFirst(data []byte, target any) (rest []byte, err error) {
	return decoder.UnmarshalFirst(data, target)
}

// Decode parses data into the value that target points to. The value does not alias data.
func Decode(data []byte, target any) error {
	return decoder.Unmarshal(data, target)
}

// DecodeCanonical is Decode for signed data: it also requires that the value encodes to exactly data.
func DecodeCanonical(data []byte, target any) error {
	if err := Decode(data, target); err != nil {
		return err
	}
	if !bytes.Equal(Encode(target), data) {
		return ErrNotCanonical
	}
	return nil
}

// Digest is a SHA-256 hash.
type Digest [sha256.Size]byte

// HashBytes returns the digest of data.
func HashBytes(data []byte) Digest { return sha256.Sum256(data) }

// HashValue returns the digest of the canonical encoding of value.
func HashValue(value any) Digest { return HashBytes(Encode(value)) }

// String returns the digest in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalBinary gives the encoding of the array, for which the CBOR library would use reflection on each byte.
func (d *Digest) MarshalBinary() ([]byte, error) { return d[:], nil }

// UnmarshalBinary pads or truncates data, as the CBOR library does for an array.
func (d *Digest) UnmarshalBinary(data []byte) error {
	clear(d[copy(d[:], data):])
	return nil
}

// JoinDigests returns the concatenation of digests.
func JoinDigests(digests []Digest) []byte {
	data := make([]byte, 0, len(digests)*sha256.Size)
	for index := range digests {
		data = append(data, digests[index][:]...)
	}
	return data
}

// SplitDigests is the inverse of JoinDigests. It ignores the bytes after the last whole digest.
func SplitDigests(data []byte) []Digest {
	digests := make([]Digest, len(data)/sha256.Size)
	for index := range digests {
		digests[index] = Digest(data[index*sha256.Size:])
	}
	return digests
}

package control

import (
	"encoding/json"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/vector"
)

// Lie is a vector that a relay adds to each report before it signs that again with the key of KeySeed.
type Lie struct {
	Shape   vector.Shape
	Vector  []byte
	KeySeed [32]byte
}

// MarshalJSON wraps the CBOR encoding, because a vector.Shape has strings that are not UTF-8.
func (l Lie) MarshalJSON() ([]byte, error) { return json.Marshal(codec.Encode(encodedLie(l))) }

// UnmarshalJSON is the inverse of MarshalJSON.
func (l *Lie) UnmarshalJSON(text []byte) error {
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	return codec.Decode(data, (*encodedLie)(l))
}

// encodedLie is Lie without its methods.
type encodedLie Lie

package approval

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/roster"
)

// Kind is the kind of an approved file. Its value is the file's default name.
type Kind string

// The values of Kind.
const (
	Measurement Kind = "measurement.toml"
	Roster      Kind = "roster.csv"
)

// Kinds lists the values of Kind.
var Kinds = []Kind{Measurement, Roster}

// Content is a *measurement.Measurement or a *roster.Roster.
type Content interface{ ComputeDigest() codec.Digest }

// Parse validates the text of the file at path.
func (k Kind) Parse(path string, text []byte) (Content, error) {
	if k == Measurement {
		return parseMeasurement(path, text)
	}
	return roster.Parse(path, text)
}

// ParseExpected is Parse for a file that must have the given digest.
func (k Kind) ParseExpected(path string, text []byte, expected codec.Digest) (Content, error) {
	content, err := k.Parse(path, text)
	if err != nil {
		return nil, err
	}
	if digest := content.ComputeDigest(); digest != expected {
		return nil, fmt.Errorf("%s has the digest %.12s, expected %.12s: run kalcount approve on the right file", path, digest, expected)
	}
	return content, nil
}

// Version identifies the file of one kind in a descriptor. Number rises by one when the file changes.
type Version struct {
	Number uint64 `cbor:"number"`
	// Digest is zero before the first descriptor.
	Digest codec.Digest `cbor:"digest"`
}

// ComputeNextNumber returns the number with which the descriptor after v uses the file with the given digest.
func (v Version) ComputeNextNumber(digest codec.Digest) uint64 {
	if v.Digest == digest || v.Digest == (codec.Digest{}) {
		return v.Number
	}
	return v.Number + 1
}

// CountRetired returns how many of digests, which were approved in that order on base, are retired once rounds use current.
// It lets a node sign before Log.Advance has stored the same outcome.
func CountRetired(digests []codec.Digest, base, current Version) int {
	index := slices.Index(digests, current.Digest)
	followsBase := index >= 0 && current.Number <= base.Number+1
	if current == base || followsBase || current.Number < base.Number {
		return index + 1
	}
	return len(digests)
}

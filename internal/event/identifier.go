package event

import (
	"unicode/utf8"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/sketch"
)

// addressPrefix precedes the 16 bytes of an IP address in the hash input. It never occurs in UTF-8,
// so no opaque identifier has the hash input of an address.
const addressPrefix = 0xff

// maxStackIdentifierBytes is the longest identifier with escapes that is decoded without an allocation.
const maxStackIdentifierBytes = 1024

// distinctCounter marks identifiers in one sketch.
type distinctCounter struct {
	field     int
	firstWord int
	hasher    sketch.Hasher
	filters   []*matcher
	// At most one is set: identifierGroups if the identifier selects the group, and fieldGroups if another field does.
	identifierGroups, fieldGroups *matcher
}

// markIdentifier takes the group that fieldGroups has selected, or 0. The groups of identifierGroups share one epsilon because an
// identifier has one bit, so they must depend only on the bytes that are hashed.
func (d *distinctCounter) markIdentifier(identifier []byte, group int, touched []uint64) {
	address := [17]byte{addressPrefix}
	isAddress := parseAddress(identifier, (*[16]byte)(address[1:]))
	if isAddress {
		identifier = address[:]
	}
	if d.identifierGroups != nil && isAddress {
		group = d.identifierGroups.findAddress((*[16]byte)(address[1:]))
	} else if d.identifierGroups != nil {
		group = d.identifierGroups.findIdentifier(identifier)
	}
	bitIndex, isSampled := d.hasher.Locate(identifier, group)
	confine.Erase(address[:])
	if isSampled {
		touched[d.firstWord+int(bitIndex/64)] |= 1 << (bitIndex % 64)
	}
}

// markEscapedIdentifier is not inlined, so that only lines with escapes pay for its stack frame.
//
//go:noinline
func (d *distinctCounter) markEscapedIdentifier(text []byte, group int, touched []uint64) {
	// A frame for the longest identifier would exceed the stack that confine.Run erases.
	scratch := make([]byte, maxStackIdentifierBytes+utf8.UTFMax)
	if len(text) > maxStackIdentifierBytes {
		scratch = make([]byte, len(text)+utf8.UTFMax)
	}
	identifier := unescapeText(scratch, text)
	d.markIdentifier(identifier, group, touched)
	confine.Erase(identifier)
}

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
}

func (d *distinctCounter) markIdentifier(identifier []byte, touched []uint64) {
	address := [17]byte{addressPrefix}
	if parseAddress(identifier, (*[16]byte)(address[1:])) {
		identifier = address[:]
	}
	bitIndex, isSampled := d.hasher.Locate(identifier)
	confine.Erase(address[:])
	if isSampled {
		touched[d.firstWord+int(bitIndex/64)] |= 1 << (bitIndex % 64)
	}
}

// markEscapedIdentifier is not inlined, so that only lines with escapes pay for its stack frame.
//
//go:noinline
func (d *distinctCounter) markEscapedIdentifier(text []byte, touched []uint64) {
	// A frame for the longest identifier would exceed the stack that confine.Run erases.
	scratch := make([]byte, maxStackIdentifierBytes+utf8.UTFMax)
	if len(text) > maxStackIdentifierBytes {
		scratch = make([]byte, len(text)+utf8.UTFMax)
	}
	identifier := unescapeText(scratch, text)
	d.markIdentifier(identifier, touched)
	confine.Erase(identifier)
}

// parseAddress parses what netip.ParseAddr does, except zones, into a zeroed address. IPv4 becomes
// IPv4-mapped. netip would need a string, and would keep any other identifier in an error on the heap.
func parseAddress(text []byte, address *[16]byte) bool {
	if parseIPv4(text, address[12:]) {
		address[10], address[11] = 0xff, 0xff
		return true
	}
	clear(address[12:])
	return parseIPv6(text, address)
}

func parseIPv4(text, address []byte) bool {
	octet, digitCount, octetIndex := 0, 0, 0
	for _, character := range text {
		switch {
		case character-'0' <= 9 && (octet > 0 || digitCount == 0):
			octet, digitCount = octet*10+int(character-'0'), digitCount+1
			if octet > 255 {
				return false
			}
		case character == '.' && digitCount > 0 && octetIndex < 3:
			address[octetIndex] = byte(octet)
			octet, digitCount, octetIndex = 0, 0, octetIndex+1
		default:
			return false
		}
	}
	address[3] = byte(octet)
	return octetIndex == 3 && digitCount > 0
}

func parseIPv6(text []byte, address *[16]byte) bool {
	length, gapOffset := 0, -1 // gapOffset is where "::" stands in address
	if hasByte(text, 0, ':') && hasByte(text, 1, ':') {
		text, gapOffset = text[2:], 0
	}
	for len(text) > 0 {
		group, digitCount := parseHexDigits(text)
		if digitCount == 0 || length == 16 {
			return false
		}
		if hasByte(text, digitCount, '.') {
			if length > 12 || !parseIPv4(text, address[length:]) {
				return false
			}
			length += 4
			break
		}
		address[length], address[length+1] = byte(group>>8), byte(group)
		length += 2
		text = text[digitCount:]
		switch {
		case len(text) == 0:
		case len(text) == 1 || text[0] != ':':
			return false
		case text[1] == ':' && gapOffset < 0:
			text, gapOffset = text[2:], length
		default:
			text = text[1:]
		}
	}
	if gapOffset < 0 {
		return length == 16
	}
	gapEnd := gapOffset + 16 - length
	copy(address[gapEnd:], address[gapOffset:length])
	clear(address[gapOffset:gapEnd])
	return length < 16
}

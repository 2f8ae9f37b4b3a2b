package event

import (
	"encoding/binary"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// maxLinearSearchCount is the number of names up to which a linear search beats a map.
const maxLinearSearchCount = 8

// nameIndex numbers a set of strings from 0. Looking one up does not allocate.
type nameIndex struct {
	names []string
	// indexes also holds each name's decomposed form (NFD), because a measurement has composed accents and an event may not.
	indexes map[string]int
	// needsMap is set if names is too long for a linear search, or lacks a decomposed form.
	needsMap bool
	// keyPatterns holds the pattern of each of the first maxLinearSearchCount names.
	keyPatterns []keyPattern
}

// keyPattern matches the text "name": in two little-endian words, or nothing if length is 0.
type keyPattern struct {
	words, masks [2]uint64
	length       int
}

func newKeyPattern(name string) keyPattern {
	var text, mask [16]byte
	key := `"` + name + `":`
	if len(key) > len(text) || strings.ContainsAny(name, `"\`) {
		return keyPattern{words: [2]uint64{1}}
	}
	for index := range copy(text[:], key) {
		mask[index] = 0xff
	}
	return keyPattern{loadWords(text[:]), loadWords(mask[:]), len(key)}
}

func loadWords(text []byte) [2]uint64 {
	return [2]uint64{binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[8:])}
}

// matchKey is a shortcut for scanString and findText on a short key that is followed by its colon.
// It returns the key's index and the length of both, which is 0 if the shortcut does not apply.
func (n *nameIndex) matchKey(text []byte) (index, length int) {
	if len(text) < 16 {
		return -1, 0
	}
	first, second := binary.LittleEndian.Uint64(text), binary.LittleEndian.Uint64(text[8:])
	for index := range n.keyPatterns {
		if pattern := &n.keyPatterns[index]; first&pattern.masks[0] == pattern.words[0] && second&pattern.masks[1] == pattern.words[1] {
			return index, pattern.length
		}
	}
	return -1, 0
}

// addName returns the index of name, which is the previous number of names if name is new.
func (n *nameIndex) addName(name string) int {
	index, isListed := n.indexes[name]
	if !isListed {
		if n.indexes == nil {
			n.indexes = map[string]int{}
		}
		index = len(n.names)
		n.names = append(n.names, name)
		n.indexes[name] = index
		if decomposed := norm.NFD.String(name); len(decomposed) <= measurement.MaxNameBytes {
			n.indexes[decomposed] = index
		}
		n.needsMap = len(n.names) > maxLinearSearchCount || len(n.indexes) > len(n.names)
		if index < maxLinearSearchCount {
			n.keyPatterns = append(n.keyPatterns, newKeyPattern(name))
		}
	}
	return index
}

// findText returns the index of a scanned string's contents, or -1.
func (n *nameIndex) findText(text []byte, kind valueKind) int {
	if kind == kindEscapedString {
		return n.findEscapedText(text)
	}
	if !n.needsMap {
		for index, name := range n.names {
			if name == string(text) {
				return index
			}
		}
	} else if index, isListed := n.indexes[string(text)]; isListed {
		return index
	}
	return -1
}

//go:noinline
func (n *nameIndex) findEscapedText(text []byte) int {
	var scratch nameScratch
	index, isListed := n.indexes[string(unescapeText(scratch[:], text))]
	confine.Erase(scratch[:])
	if !isListed {
		return -1
	}
	return index
}

// nameScratch is long enough that text which unescapeText cuts short is longer than any name.
type nameScratch [measurement.MaxNameBytes + 2*utf8.UTFMax]byte

// unescapeText decodes a scanned string's contents into scratch. It stops when fewer than utf8.UTFMax bytes are free.
func unescapeText(scratch, text []byte) []byte {
	length := 0
	for len(text) > 0 && length+utf8.UTFMax <= len(scratch) {
		if text[0] == '\\' {
			character, size := decodeEscape(text)
			length = length + utf8.EncodeRune(scratch[length:], character)
			text = text[size:]
		} else {
			scratch[length] = text[0]
			length = length + 1
			text = text[1:]
		}
	}
	return scratch[:length]
}

// decodeEscape decodes the escape sequence that starts text. Its size is 0 if it is invalid.
// An unpaired surrogate decodes to U+FFFD.
func decodeEscape(text []byte) (character rune, size int) {
	if len(text) >= 2 {
		if index := strings.IndexByte(`"\/bfnrt`, text[1]); index >= 0 {
			return rune("\"\\/\b\f\n\r\t"[index]), 2
		}
	}
	character = decodeCodeUnit(text)
	if character < 0 {
		return 0, 0
	}
	if !utf16.IsSurrogate(character) {
		return character, 6
	}
	character = utf16.DecodeRune(character, decodeCodeUnit(text[6:]))
	if character == utf8.RuneError {
		return character, 6
	}
	return character, 12
}

// decodeCodeUnit decodes the \uXXXX that starts text, or returns -1.
func decodeCodeUnit(text []byte) rune {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	unit, digitCount := parseHexDigits(text[2:])
	if digitCount < 4 {
		return -1
	}
	return rune(unit)
}

// hexDigitValues has 255 for each other character. A branch between digits and letters would often be mispredicted.
var hexDigitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = byte(max(strings.IndexByte("0123456789abcdef", byte(character)), strings.IndexByte("0123456789ABCDEF", byte(character))))
	}
	return values
}()

// parseHexDigits parses up to four hexadecimal digits at the start of text.
func parseHexDigits(text []byte) (value uint16, digitCount int) {
	for ; digitCount < min(4, len(text)); digitCount++ {
		digit := hexDigitValues[text[digitCount]]
		if digit > 15 {
			break
		}
		value = value<<4 | uint16(digit)
	}
	return value, digitCount
}

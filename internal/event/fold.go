package event

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// stringTable maps the strings that a grouping lists to bins. A value matches without its surrounding spaces: exactly
// if it can, and otherwise regardless of letter case. A lookup does not allocate.
type stringTable struct {
	exact nameIndex
	// bins holds the bin of each name in exact.
	bins []int
	// foldedBins maps each result of foldText to the bin of the first string that has it.
	foldedBins map[string]int
}

// foldScratch holds any folded name, which can be half as long again, and is long enough that text which foldText cuts
// short is longer than that.
type foldScratch [2 * measurement.MaxNameBytes]byte

func (t *stringTable) addString(text string, bin int) {
	if t.exact.addName(text) < len(t.bins) {
		return
	}
	t.bins = append(t.bins, bin)
	if t.foldedBins == nil {
		t.foldedBins = map[string]int{}
	}
	for _, form := range []string{text, norm.NFD.String(text)} {
		folded := string(foldText(new(foldScratch)[:], []byte(form), kindString, foldCharacter))
		if _, isListed := t.foldedBins[folded]; !isListed && len(form) <= measurement.MaxNameBytes {
			t.foldedBins[folded] = bin
		}
	}
}

// findBin returns the bin of a scanned string's contents.
func (t *stringTable) findBin(text []byte, kind valueKind) (bin int, isListed bool) {
	text = trimText(text, kind)
	if index := t.exact.findText(text, kind); index >= 0 {
		return t.bins[index], true
	}
	var scratch foldScratch
	folded := foldText(scratch[:], text, kind, foldCharacter)
	bin, isListed = t.foldedBins[string(folded)]
	confine.Erase(folded)
	return bin, isListed
}

// decodeCharacter decodes the first character of a scanned string's contents, which must not be empty.
func decodeCharacter(text []byte, kind valueKind) (character rune, size int) {
	if text[0] == '\\' && kind == kindEscapedString {
		return decodeEscape(text)
	}
	return utf8.DecodeRune(text)
}

// trimText returns a scanned string's contents without the white space at both ends, escaped or not.
func trimText(text []byte, kind valueKind) []byte {
	if kind != kindEscapedString {
		return bytes.TrimSpace(text)
	}
	start := len(text)
	end := len(text)
	for offset := 0; offset < len(text); {
		character, size := decodeCharacter(text[offset:], kind)
		if !unicode.IsSpace(character) {
			start = min(start, offset)
			end = offset + size
		}
		offset += size
	}
	return text[start:end]
}

// foldCharacter joins the letters that have two lower cases, such as sigma. Host names keep those apart.
func foldCharacter(character rune) rune { return unicode.ToLower(unicode.ToUpper(character)) }

// foldText decodes a scanned string's contents into scratch in lower case. It stops when fewer than utf8.UTFMax bytes are free.
func foldText(scratch, text []byte, kind valueKind, toLower func(rune) rune) []byte {
	length := 0
	for len(text) > 0 && length+utf8.UTFMax <= len(scratch) {
		if character := text[0]; character < utf8.RuneSelf && character != '\\' {
			if character-'A' <= 'Z'-'A' {
				character += 'a' - 'A'
			}
			scratch[length] = character
			length++
			text = text[1:]
			continue
		}
		character, size := decodeCharacter(text, kind)
		length += utf8.EncodeRune(scratch[length:], toLower(character))
		text = text[size:]
	}
	return scratch[:length]
}

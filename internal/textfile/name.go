package textfile

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// ValidateName requires 1 to maxBytes bytes of printable UTF-8 with no space at either end.
// The error is a predicate, to follow the name of the key or column.
func ValidateName(name string, maxBytes int) error {
	switch {
	case name == "":
		return errors.New("is missing or empty")
	case len(name) > maxBytes:
		return fmt.Errorf("%.20q... is longer than %d bytes", name, maxBytes)
	case name[0] == ' ' || name[len(name)-1] == ' ':
		return fmt.Errorf("%q starts or ends with a space", name)
	}
	for _, character := range name {
		if character >= ' ' && character <= '~' {
			continue
		}
		if character == utf8.RuneError {
			return fmt.Errorf("%q is not valid UTF-8: save the file as UTF-8", name)
		}
		if !unicode.IsPrint(character) {
			return fmt.Errorf("%q contains the unprintable character %U", name, character)
		}
	}
	return nil
}

// ValidateComposed requires Unicode normalization form C, for a name whose bytes are hashed or signed as they are.
// The error is a predicate, like that of ValidateName.
func ValidateComposed(name string) error {
	if !norm.NFC.IsNormalString(name) {
		return fmt.Errorf("%+.128q has a decomposed accent or is otherwise not in Unicode normalization form C, so its digest would differ from that of the same text: use %.128q",
			name, norm.NFC.String(name))
	}
	return nil
}

// EscapeCSVCell prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
// Use it for text cells only: it would turn a negative number into text.
func EscapeCSVCell(text string) string {
	if isFormula(text) {
		return "'" + text
	}
	return text
}

// UnescapeCSVCell is the inverse of EscapeCSVCell.
func UnescapeCSVCell(cell string) string {
	if isFormula(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}

// isFormula skips leading apostrophes so that escaping is reversible for text that starts with one.
func isFormula(text string) bool {
	text = strings.TrimLeft(text, "' ")
	return text != "" && strings.IndexByte("=+-@\t\r\n", text[0]) >= 0
}

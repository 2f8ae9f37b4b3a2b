package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// MaxTOMLBytes is the size limit of a TOML file.
const MaxTOMLBytes = 4 << 20

// DecodeTOML reads the file at path into target, as ParseTOML does.
func DecodeTOML(path string, target any) error {
	data, err := Read(path, MaxTOMLBytes)
	if err != nil {
		return err
	}
	return ParseTOML(path, data, target)
}

// ParseTOML decodes data into target. A key that target lacks is an error. Errors cite name, line and key.
func ParseTOML(name string, data []byte, target any) error {
	text, err := DecodeText(name, data)
	if err != nil {
		return err
	}
	if err := checkKeyCounts(name, text); err != nil {
		return err
	}
	if err := checkFields(name, text, reflect.TypeOf(target)); err != nil {
		return err
	}
	err = toml.Unmarshal(text, target)
	if err == nil {
		return nil
	}
	decodeErr, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", name, err)
	}
	line, column := decodeErr.Position()
	key := strings.Join(decodeErr.Key(), ".")
	cause := strings.TrimPrefix(decodeErr.Error(), "toml: ")
	// The names of Go structs mean nothing to the author of the file.
	if found, field, isMismatch := strings.Cut(cause, " into struct field "); isMismatch {
		_, expectedType, _ := strings.Cut(field, " of type ")
		cause = found + " as " + expectedType
	}
	// The position can be that of a character's second byte.
	if lines := bytes.SplitN(text, []byte("\n"), line+1); line <= len(lines) {
		rest := lines[line-1][min(max(column-utf8.UTFMax, 0), len(lines[line-1])):]
		code, _, _ := bytes.Cut(rest, []byte("#"))
		if hint := describeLookalike(code); hint != "" {
			cause = hint + " (" + cause + ")"
		}
	}
	if key != "" {
		cause = fmt.Sprintf("%.80s: %s", key, cause)
	}
	return fmt.Errorf("%s:%d: %s", name, line, cause)
}

// describeLookalike names the first character in line that looks like a space, a quote or a hyphen but is not one in TOML.
func describeLookalike(line []byte) string {
	for _, character := range string(line) {
		switch {
		case character <= unicode.MaxASCII:
		case unicode.Is(unicode.Zs, character):
			return fmt.Sprintf("the line has a non-breaking or other special space (%U): type an ordinary space", character)
		case unicode.In(character, unicode.Cf, unicode.Zl, unicode.Zp):
			return fmt.Sprintf("the line has an invisible character (%U): delete it", character)
		case unicode.Is(unicode.Quotation_Mark, character):
			return fmt.Sprintf(`the line has a typographic quote (%#U): type a straight one (")`, character)
		case unicode.Is(unicode.Dash, character):
			return fmt.Sprintf("the line has a typographic dash (%#U): type a hyphen (-)", character)
		}
	}
	return ""
}

// FindTOMLLine returns the line of key in the index-th table named table, the line of that table's
// header if it lacks key, or 0 if no such header exists. It locates errors that are found after decoding.
func FindTOMLLine(text []byte, table string, index int, key string) int {
	var parser unstable.Parser
	parser.Reset(text)
	line, isInTable := 0, false
	for parser.NextExpression() {
		expression := parser.Expression()
		parts := expression.Key()
		parts.Next()
		first := parts.Node()
		switch {
		case expression.Kind == unstable.KeyValue:
			if isInTable && strings.EqualFold(string(first.Data), key) {
				return parser.Shape(first.Raw).Start.Line
			}
		case parts.IsLast() && strings.EqualFold(string(first.Data), table):
			isInTable = index == 0
			if isInTable {
				line = parser.Shape(first.Raw).Start.Line
			}
			index--
		default:
			isInTable = false
		}
	}
	return line
}

package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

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
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if err == nil {
		return nil
	}
	decodeErr, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", name, err)
	}
	line, _ := decodeErr.Position()
	key := strings.Join(decodeErr.Key(), ".")
	if _, isUnknownKey := errors.AsType[*toml.StrictMissingError](err); isUnknownKey {
		return fmt.Errorf("%s:%d: unknown key %.80q", name, line, key)
	}
	cause := strings.TrimPrefix(decodeErr.Error(), "toml: ")
	// The names of Go structs mean nothing to the author of the file.
	if found, field, isMismatch := strings.Cut(cause, " into struct field "); isMismatch {
		_, expectedType, _ := strings.Cut(field, " of type ")
		cause = found + " as " + expectedType
	}
	if key != "" {
		cause = fmt.Sprintf("%.80s: %s", key, cause)
	}
	return fmt.Errorf("%s:%d: %s", name, line, cause)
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

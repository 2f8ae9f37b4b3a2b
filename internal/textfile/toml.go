package textfile

import (
	"bytes"
	"cmp"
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
		return checkKeyCase(name, text)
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

// checkKeyCase refuses two spellings of one key or table that differ only by letter case. The decoder maps both to
// one field and keeps the last, so [[Keeper]] would discard every [[keeper]] before it. The keys of a nested table
// are exempt, because they can be names that the user chose.
func checkKeyCase(name string, text []byte) error {
	var parser unstable.Parser
	parser.Reset(text)
	topLevel := map[string]string{}
	section := topLevel
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		var first *unstable.Node
		for keys := expression.Key(); keys.Next(); {
			parts, first = append(parts, string(keys.Node().Data)), cmp.Or(first, keys.Node())
		}
		spellings, key := section, parts[0]
		if expression.Kind != unstable.KeyValue {
			spellings, key, section = topLevel, strings.Join(parts, "."), nil
			if len(parts) == 1 {
				section = map[string]string{}
			}
		}
		if spellings == nil {
			continue
		}
		if earlier, isKnown := spellings[strings.ToLower(key)]; isKnown && earlier != key {
			return fmt.Errorf("%s:%d: %.80q differs from %.80q only by letter case: use one spelling", name, parser.Shape(first.Raw).Start.Line, key, earlier)
		}
		spellings[strings.ToLower(key)] = key
	}
	return nil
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

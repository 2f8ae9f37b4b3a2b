package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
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
	if err := checkStructure(name, text); err != nil {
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
		if hint := formatLookalike(code); hint != "" {
			cause = hint + " (" + cause + ")"
		}
	}
	if key != "" {
		cause = fmt.Sprintf("%.80s: %s", key, cause)
	}
	return fmt.Errorf("%s:%d: %s", name, line, cause)
}

// formatLookalike names the first character in line that looks like a space, a quote or a hyphen but is not one in TOML.
func formatLookalike(line []byte) string {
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

// FindTOMLLine locates an error that is found after decoding, in the index-th table named table. keyParts has an index after each
// nested array of tables. Without that key it returns the line of the closest enclosing one, or 0.
func FindTOMLLine(text []byte, table string, index int, keyParts ...string) (line int) {
	path := append([]string{table, strconv.Itoa(index)}, keyParts...)
	var parser unstable.Parser
	parser.Reset(text)
	var section []string
	// tableCounts has the length so far of each array of tables, by path.
	tableCounts := map[string]int{}
	for longestLength := 0; longestLength < len(path) && parser.NextExpression(); {
		expression := parser.Expression()
		parts, first := getKeyParts(expression)
		if expression.Kind != unstable.KeyValue {
			section = resolveHeader(parts, expression.Kind == unstable.ArrayTable, tableCounts)
			parts = nil
		}
		current := slices.Concat(section, parts)
		if length := min(len(current), len(path)); length > longestLength && slices.EqualFunc(current[:length], path[:length], strings.EqualFold) {
			longestLength = length
			line = parser.Shape(first.Raw).Start.Line
		}
	}
	return line
}

func resolveHeader(parts []string, isArray bool, tableCounts map[string]int) (path []string) {
	for index, part := range parts {
		path = append(path, strings.ToLower(part))
		name := strings.Join(path, ".")
		if isArray && index == len(parts)-1 {
			tableCounts[name]++
		}
		if count := tableCounts[name]; count > 0 || index == 0 {
			path = append(path, strconv.Itoa(max(count-1, 0)))
		}
	}
	return path
}

package textfile

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// The decoder compares each key with the earlier ones of its table, so its time is quadratic in their number.
const (
	// MaxTableKeyCount bounds the keys under one table header or in one inline table, and the different headers of a file.
	MaxTableKeyCount = 8192
	// MaxFileKeyCount bounds the keys of a file.
	MaxFileKeyCount = 200_000
)

// keyCounter counts the keys of a document.
type keyCounter struct {
	fileKeyCount int
	// excessKey is the first key past a limit.
	excessKey *unstable.Node
}

// checkKeyCounts enforces MaxTableKeyCount and MaxFileKeyCount in linear time. It leaves syntax errors to the decoder.
func checkKeyCounts(name string, text []byte) error {
	var parser unstable.Parser
	parser.Reset(text)
	var counter keyCounter
	var sectionKeyCount, headerCount int
	arrayHeaders := map[string]bool{}
	for parser.NextExpression() {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			counter.addKey(expression, &sectionKeyCount)
		} else {
			sectionKeyCount = 0
			if parts, _ := getKeyParts(expression); expression.Kind == unstable.ArrayTable {
				header := strings.Join(parts, ".")
				if arrayHeaders[header] {
					continue
				}
				arrayHeaders[header] = true
			}
			counter.addKey(expression, &headerCount)
		}
		if counter.excessKey != nil {
			return fmt.Errorf("%s:%d: more keys than the limit of %d in one table and %d in a file",
				name, parser.Shape(counter.excessKey.Raw).Start.Line, MaxTableKeyCount, MaxFileKeyCount)
		}
	}
	return nil
}

// addKey counts the key of a header or a key-value pair in tableKeyCount, and then the keys within its value.
func (c *keyCounter) addKey(expression *unstable.Node, tableKeyCount *int) {
	c.fileKeyCount++
	*tableKeyCount++
	if c.excessKey == nil && (c.fileKeyCount > MaxFileKeyCount || *tableKeyCount > MaxTableKeyCount) {
		_, c.excessKey = getKeyParts(expression)
	}
	if expression.Kind == unstable.KeyValue {
		c.addValue(expression.Value())
	}
}

func (c *keyCounter) addValue(value *unstable.Node) {
	tableKeyCount := 0
	for children := value.Children(); children.Next(); {
		if child := children.Node(); child.Kind == unstable.KeyValue {
			c.addKey(child, &tableKeyCount)
		} else {
			c.addValue(child)
		}
	}
}

// getKeyParts returns the parts of the dotted key of a header or a key-value pair, and the node of the first.
func getKeyParts(expression *unstable.Node) (parts []string, first *unstable.Node) {
	for keys := expression.Key(); keys.Next(); {
		parts = append(parts, string(keys.Node().Data))
		first = cmp.Or(first, keys.Node())
	}
	return parts, first
}

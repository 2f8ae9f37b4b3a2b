package textfile

import (
	"bytes"
	"fmt"
)

// The parser builds a node for each token of an expression before it returns any, so these limits precede it.
const (
	// maxItemCount bounds the items of a file's lists, with the lists themselves and the parts of dotted keys. It admits several address tables of 2^20 ranges.
	maxItemCount = 1 << 22
	// maxTableCount bounds the table headers and the inline tables of a file.
	maxTableCount = MaxFileKeyCount
	// maxDepth bounds the nesting of arrays and inline tables, and the parts of a dotted key.
	maxDepth = 16
)

// checkStructure enforces those limits in constant memory. It leaves syntax errors to the decoder.
func checkStructure(name string, text []byte) error {
	var itemCount, tableCount, depth, dotCount int
	isInValue := false
	for offset := 0; offset < len(text); offset++ {
		switch text[offset] {
		case '#', '"', '\'':
			offset += measureLiteral(text[offset:]) - 1
		case '.':
			itemCount, dotCount = itemCount+1, dotCount+1
		case '=':
			isInValue, dotCount = true, 0
		case '\n':
			isInValue, dotCount = isInValue && depth > 0, 0
		case ',':
			itemCount, dotCount = itemCount+1, 0
		case '[', '{':
			if isHeader := depth == 0 && !isInValue; isHeader || text[offset] == '{' {
				tableCount++
			}
			itemCount, depth = itemCount+1, depth+1
		case ']', '}':
			depth = max(depth-1, 0)
		default:
			continue
		}
		var excess string
		switch {
		case itemCount > maxItemCount:
			excess = fmt.Sprintf("more items of lists than the limit of %d in a file", maxItemCount)
		case tableCount > maxTableCount:
			excess = fmt.Sprintf("more tables than the limit of %d in a file", maxTableCount)
		case depth > maxDepth || dotCount >= maxDepth:
			excess = fmt.Sprintf("more levels of nesting than the limit of %d", maxDepth)
		default:
			continue
		}
		return fmt.Errorf("%s:%d: %s", name, 1+bytes.Count(text[:offset], []byte("\n")), excess)
	}
	return nil
}

// measureLiteral returns the length of the comment or the string with which text starts. Only a multi-line string includes a newline.
func measureLiteral(text []byte) int {
	quote := text[0]
	delimiter := text[:1]
	isMultiline := quote != '#' && len(text) >= 3 && text[1] == quote && text[2] == quote
	if isMultiline {
		delimiter = text[:3]
	}
	for offset := len(delimiter); offset < len(text); offset++ {
		switch character := text[offset]; {
		case character == '\n' && !isMultiline:
			return offset
		case character == '\\' && quote == '"':
			offset++
		case character == quote && quote != '#' && bytes.HasPrefix(text[offset:], delimiter):
			if isMultiline {
				// Quotes that precede the closing three belong to the string.
				return len(text) - len(bytes.TrimLeft(text[offset:], string(quote)))
			}
			return offset + 1
		}
	}
	return len(text)
}

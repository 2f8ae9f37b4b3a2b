package event

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"
)

// maxDepth bounds the nesting of arrays and objects in a line.
const maxDepth = 100

// Each scan function takes the offset at which a JSON production starts and returns the offset after
// it. If the syntax is invalid, it returns the bitwise complement of the offending offset, which is negative.

type valueKind uint8

const (
	kindAbsent valueKind = iota
	kindNull
	kindInteger
	kindFraction
	kindString
	kindEscapedString
	kindBoolean
	kindComposite
	// kindDuplicate marks a field that occurs more than once.
	kindDuplicate
)

// fieldValue is the value of one field. Text stays in the line, so scanning copies no identifier.
type fieldValue struct {
	// integer is the floor of a number, saturated just beyond measurement.MaxInteger.
	integer int64
	// start and end delimit a string's contents, or true or false, in the line.
	start, end uint16
	kind       valueKind
}

// noFields is the empty set of fields, for nested objects.
var noFields nameIndex

// scanObject scans the event at offset. It stores the members that fields names in values.
func scanObject(line []byte, offset int, fields *nameIndex, values []fieldValue) int {
	offset = skipSpace(line, offset+1)
	if hasByte(line, offset, '}') {
		return offset + 1
	}
	var ignored fieldValue
	for {
		index, keyLength := fields.matchKey(line[offset:])
		offset += keyLength
		if keyLength == 0 {
			offset, index = scanKey(line, offset, fields)
			if offset < 0 {
				return offset
			}
		}
		value := &ignored
		if index >= 0 {
			value = &values[index]
		}
		isDuplicate := value.kind != kindAbsent
		offset = scanValue(line, skipSpace(line, offset), value)
		if offset < 0 {
			return offset
		}
		if isDuplicate {
			value.kind = kindDuplicate
		}
		offset = skipSpace(line, offset)
		if !hasByte(line, offset, ',') {
			return scanByte(line, offset, '}')
		}
		offset = skipSpace(line, offset+1)
	}
}

// scanKey scans a key and its colon. index is the key's index in fields, or -1.
func scanKey(line []byte, offset int, fields *nameIndex) (end, index int) {
	if !hasByte(line, offset, '"') {
		return ^offset, -1
	}
	end, kind := scanString(line, offset)
	if end < 0 {
		return end, -1
	}
	return scanByte(line, skipSpace(line, end), ':'), fields.findText(line[offset+1:end-1], kind)
}

// scanComposite scans an array or object that is a member of the event. It does not recurse, because the stack that
// confine.Run erases has no room for maxDepth frames.
func scanComposite(line []byte, offset int) int {
	// closers[:openCount] holds the closing byte of each open array and object.
	var closers [maxDepth - 1]byte
	var ignored fieldValue
	for openCount := 0; ; {
		isValueComplete := true
		switch {
		case !hasByte(line, offset, '[') && !hasByte(line, offset, '{'):
			offset = scanValue(line, offset, &ignored)
		case openCount == len(closers):
			return ^offset
		default:
			// The brackets and the braces have the same distance in ASCII.
			closers[openCount] = line[offset] + (']' - '[')
			offset = skipSpace(line, offset+1)
			isValueComplete = hasByte(line, offset, closers[openCount])
			openCount++
		}
		for isValueComplete {
			if offset < 0 || openCount == 0 {
				return offset
			}
			if offset = skipSpace(line, offset); hasByte(line, offset, ',') {
				offset = skipSpace(line, offset+1)
				break
			}
			openCount--
			offset = scanByte(line, offset, closers[openCount])
		}
		if closers[openCount-1] == '}' {
			if offset, _ = scanKey(line, offset, &noFields); offset < 0 {
				return offset
			}
			offset = skipSpace(line, offset)
		}
	}
}

func scanValue(line []byte, offset int, value *fieldValue) (end int) {
	if offset >= len(line) {
		return ^offset
	}
	switch line[offset] {
	case '"':
		end, value.kind = scanString(line, offset)
		value.start, value.end = uint16(offset+1), uint16(end-1)
	case '{', '[':
		end = scanComposite(line, offset)
		value.kind = kindComposite
	case 't':
		end = scanLiteral(line, offset, "true")
		value.kind = kindBoolean
		value.start = uint16(offset)
		value.end = uint16(end)
	case 'f':
		end = scanLiteral(line, offset, "false")
		value.kind = kindBoolean
		value.start = uint16(offset)
		value.end = uint16(end)
	case 'n':
		end = scanLiteral(line, offset, "null")
		value.kind = kindNull
	default:
		end = scanNumber(line, offset, value)
	}
	return end
}

func scanString(line []byte, offset int) (end int, kind valueKind) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	kind = kindString
	for offset++; offset < len(line); {
		// Skip to the first quote, backslash, control or non-ASCII byte, eight bytes at a time.
		// A borrow can set a false bit only above a true one.
		if offset+8 <= len(line) {
			word := binary.LittleEndian.Uint64(line[offset:])
			special := (word | (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) & highBits
			if special == 0 {
				offset += 8
				continue
			}
			offset += bits.TrailingZeros64(special) / 8
		}
		size := 1
		switch character := line[offset]; {
		case character == '"':
			return offset + 1, kind
		case character == '\\':
			kind = kindEscapedString
			_, size = decodeEscape(line[offset:])
		case character < ' ':
			size = 0
		case character >= utf8.RuneSelf:
			_, size = utf8.DecodeRune(line[offset:])
			if size == 1 {
				size = 0
			}
		}
		if size == 0 {
			break
		}
		offset += size
	}
	return ^offset, kind
}

func scanLiteral(line []byte, offset int, literal string) int {
	if end := offset + len(literal); end <= len(line) && string(line[offset:end]) == literal {
		return end
	}
	return ^offset
}

func scanByte(line []byte, offset int, expected byte) int {
	if hasByte(line, offset, expected) {
		return offset + 1
	}
	return ^offset
}

func hasByte(line []byte, offset int, expected byte) bool {
	return uint(offset) < uint(len(line)) && line[offset] == expected
}

func skipSpace(line []byte, offset int) int {
	const spaceBits uint64 = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for uint(offset) < uint(len(line)) && line[offset] <= ' ' && spaceBits>>(line[offset]&63)&1 != 0 {
		offset++
	}
	return offset
}

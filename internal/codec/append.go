package codec

import (
	"encoding/binary"
	"math"
)

// The functions of this file produce the same bytes as Encode without reflection, for the few structures that have
// an element per relay. The caller appends map keys in the order of their length, and then of their bytes.

// Major types of RFC 8949, in the upper three bits of an item's first byte.
const (
	majorUnsigned = iota << 5
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
	majorTypeMask = 7 << 5
)

// firstSizedArgument is the additional information for a 1-byte argument. The next three are for 2, 4 and 8 bytes.
const firstSizedArgument = 24

func appendHead(data []byte, major byte, argument uint64) []byte {
	switch {
	case argument < firstSizedArgument:
		return append(data, major|byte(argument))
	case argument <= math.MaxUint8:
		return append(data, major|firstSizedArgument, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(data, major|(firstSizedArgument+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(data, major|(firstSizedArgument+2)), uint32(argument))
	}
	return binary.BigEndian.AppendUint64(append(data, major|(firstSizedArgument+3)), argument)
}

// AppendInt appends an integer.
func AppendInt(data []byte, value int64) []byte {
	if value < 0 {
		return appendHead(data, majorNegative, uint64(^value))
	}
	return appendHead(data, majorUnsigned, uint64(value))
}

// AppendUint appends an unsigned integer.
func AppendUint(data []byte, value uint64) []byte { return appendHead(data, majorUnsigned, value) }

// AppendBytes appends a byte string.
func AppendBytes(data, value []byte) []byte {
	return append(appendHead(data, majorBytes, uint64(len(value))), value...)
}

// AppendText appends a text string, such as a map key.
func AppendText(data []byte, value string) []byte {
	return append(appendHead(data, majorText, uint64(len(value))), value...)
}

// AppendArrayHead appends the head of an array whose length elements follow.
func AppendArrayHead(data []byte, length int) []byte {
	return appendHead(data, majorArray, uint64(length))
}

// AppendMapHead appends the head of a map whose pairCount keys and values follow.
func AppendMapHead(data []byte, pairCount int) []byte {
	return appendHead(data, majorMap, uint64(pairCount))
}

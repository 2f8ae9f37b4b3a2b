package event

import "github.com/kalvane/kalcount/internal/measurement"

// saturatedInteger stands for every magnitude that no value or edge of a measurement can have.
const saturatedInteger = measurement.MaxInteger + 1

// scanNumber scans a number. It handles a plain integer itself and leaves other forms to scanDecimal.
func scanNumber(line []byte, offset int, value *fieldValue) int {
	end := offset
	integer := int64(0)
	for ; uint(end) < uint(len(line)) && line[end]-'0' <= 9; end++ {
		integer = integer*10 + int64(line[end]-'0')
	}
	digitCount := end - offset
	if digitCount == 0 || digitCount > 18 || (line[offset] == '0' && digitCount > 1) ||
		end == len(line) || line[end] == '.' || line[end]|0x20 == 'e' {
		return scanDecimal(line, offset, value)
	}
	value.kind = kindInteger
	value.integer = integer
	return end
}

// scanDecimal scans any number exactly, so that 443.0 and 4.43e2 are the integer 443.
func scanDecimal(line []byte, offset int, value *fieldValue) int {
	isNegative := hasByte(line, offset, '-')
	if isNegative {
		offset++
	}
	end := scanDigits(line, offset)
	if end < 0 || (line[offset] == '0' && end > offset+1) {
		return ^offset
	}
	integerDigitCount := end - offset
	if hasByte(line, end, '.') {
		end = scanDigits(line, end+1)
		if end < 0 {
			return end
		}
	}
	mantissa := line[offset:end]
	if hasByte(line, end, 'e') || hasByte(line, end, 'E') {
		var exponent int
		end, exponent = scanExponent(line, end+1)
		if end < 0 {
			return end
		}
		integerDigitCount += exponent
	}
	value.integer, value.kind = truncateMantissa(mantissa, integerDigitCount)
	if isNegative {
		value.integer = -value.integer
		if value.kind == kindFraction {
			value.integer--
		}
	}
	return end
}

// truncateMantissa returns the integer made of the first digitCount digits of mantissa, padded with
// zeros, and kindFraction if a later digit is not 0.
func truncateMantissa(mantissa []byte, digitCount int) (int64, valueKind) {
	integer := uint64(0)
	kind := kindInteger
	for _, character := range mantissa {
		switch {
		case character == '.':
		case digitCount > 0:
			integer = min(integer*10+uint64(character-'0'), saturatedInteger)
			digitCount--
		case character != '0':
			kind = kindFraction
		}
	}
	for range min(digitCount, 19) {
		integer = min(integer*10, saturatedInteger)
	}
	return int64(integer), kind
}

// scanExponent saturates the exponent at a magnitude that no line's digit count can offset.
func scanExponent(line []byte, offset int) (end, exponent int) {
	isNegative := hasByte(line, offset, '-')
	if isNegative || hasByte(line, offset, '+') {
		offset++
	}
	end = scanDigits(line, offset)
	if end < 0 {
		return end, 0
	}
	for _, character := range line[offset:end] {
		exponent = min(exponent*10+int(character-'0'), 2*MaxLineBytes)
	}
	if isNegative {
		exponent = -exponent
	}
	return end, exponent
}

func scanDigits(line []byte, offset int) int {
	end := offset
	for end < len(line) && line[end]-'0' <= 9 {
		end++
	}
	if end == offset {
		return ^offset
	}
	return end
}

package event

import "bytes"

// parseAddress parses an IP address into address, in which IPv4 becomes IPv4-mapped. It ignores what programs print around
// one: spaces, brackets, a zone, a port, a full-length prefix, and the leading slash of Java.
//
// A last group of up to 4 digits belongs to an IPv6 address, unless the address is in brackets or has 8 groups without it.
func parseAddress(text []byte, address *[16]byte) bool {
	if parseBareAddress(text, address) {
		return true
	}
	text = bytes.TrimPrefix(bytes.Trim(text, " \t\r\n"), []byte("/"))
	if host, prefixLength, hasPrefix := bytes.Cut(text, []byte("/")); hasPrefix {
		fullLength := "32"
		if bytes.IndexByte(host, ':') >= 0 {
			fullLength = "128"
		}
		return string(prefixLength) == fullLength && parseHost(host, address)
	}
	if parseHost(text, address) {
		return true
	}
	colonOffset := bytes.LastIndexByte(text, ':')
	portDigitCount := len(text) - colonOffset - 1
	return colonOffset >= 0 && portDigitCount <= 5 && scanDigits(text, colonOffset+1) == len(text) && parseHost(text[:colonOffset], address)
}

// parseHost parses an address that may be in brackets and, for IPv6, have a zone.
func parseHost(text []byte, address *[16]byte) bool {
	if hasByte(text, 0, '[') && hasByte(text, len(text)-1, ']') {
		text = text[1 : len(text)-1]
	}
	if host, zone, _ := bytes.Cut(text, []byte("%")); len(zone) > 0 && bytes.IndexByte(host, ':') >= 0 {
		text = host
	}
	return parseBareAddress(text, address)
}

// parseBareAddress parses what netip.ParseAddr does, except zones, and also decimal octets that are padded with zeros.
// netip would need a string, and would keep any other identifier in an error on the heap.
func parseBareAddress(text []byte, address *[16]byte) bool {
	*address = [16]byte{10: 0xff, 11: 0xff}
	if parseIPv4(text, address[12:]) {
		return true
	}
	clear(address[:])
	return parseIPv6(text, address)
}

func parseIPv4(text, address []byte) bool {
	octet, digitCount, octetIndex := 0, 0, 0
	for _, character := range text {
		switch {
		case character-'0' <= 9 && digitCount < 3:
			octet, digitCount = octet*10+int(character-'0'), digitCount+1
			if octet > 255 {
				return false
			}
		case character == '.' && digitCount > 0 && octetIndex < 3:
			address[octetIndex] = byte(octet)
			octet, digitCount, octetIndex = 0, 0, octetIndex+1
		default:
			return false
		}
	}
	address[3] = byte(octet)
	return octetIndex == 3 && digitCount > 0
}

func parseIPv6(text []byte, address *[16]byte) bool {
	length, gapOffset := 0, -1 // gapOffset is where "::" stands in address
	if hasByte(text, 0, ':') && hasByte(text, 1, ':') {
		text = text[2:]
		gapOffset = 0
	}
	for len(text) > 0 {
		group, digitCount := parseHexDigits(text)
		if digitCount == 0 || length == 16 {
			return false
		}
		if hasByte(text, digitCount, '.') {
			if length > 12 || !parseIPv4(text, address[length:]) {
				return false
			}
			length += 4
			break
		}
		address[length], address[length+1] = byte(group>>8), byte(group)
		length += 2
		text = text[digitCount:]
		switch {
		case len(text) == 0:
		case len(text) == 1 || text[0] != ':':
			return false
		case text[1] == ':' && gapOffset < 0:
			text = text[2:]
			gapOffset = length
		default:
			text = text[1:]
		}
	}
	if gapOffset < 0 {
		return length == 16
	}
	gapEnd := gapOffset + 16 - length
	copy(address[gapEnd:], address[gapOffset:length])
	clear(address[gapOffset:gapEnd])
	return length < 16
}

package addresstable

import (
	"fmt"
	"net/netip"
	"strings"
)

// Range is the addresses from Low to High, both included. They have one family and no zone, and are not IPv4-mapped.
type Range struct{ Low, High netip.Addr }

// NewRange returns the range from low to high, in which an IPv4-mapped address becomes IPv4.
func NewRange(low, high netip.Addr) (Range, error) {
	r := Range{low.Unmap(), high.Unmap()}
	switch {
	case low.Zone() != "" || high.Zone() != "":
		return r, fmt.Errorf("%.80s has a zone: remove it", r)
	case r.Low.Is4() != r.High.Is4():
		return r, fmt.Errorf("%s mixes IPv4 and IPv6", r)
	case r.High.Less(r.Low):
		return r, fmt.Errorf("%s ends before it starts", r)
	}
	return r, nil
}

// ParseRange parses "192.0.2.0/24", "192.0.2.7" or "192.0.2.7-192.0.2.9".
func ParseRange(text string) (Range, error) {
	lowText, highText, hasHigh := strings.Cut(text, "-")
	if !hasHigh {
		highText = lowText
		if prefix, err := netip.ParsePrefix(strings.TrimSpace(text)); err == nil {
			if prefix != prefix.Masked() {
				return Range{}, fmt.Errorf("%q has bits beyond its prefix length: write %q", text, prefix.Masked())
			}
			return NewRange(prefix.Addr(), findLastAddress(prefix))
		}
	}
	low, lowErr := netip.ParseAddr(strings.TrimSpace(lowText))
	high, highErr := netip.ParseAddr(strings.TrimSpace(highText))
	if lowErr != nil || highErr != nil {
		return Range{}, fmt.Errorf(`%.80q is not an address, a prefix such as "192.0.2.0/24" or a range such as "192.0.2.7-192.0.2.9"`, text)
	}
	return NewRange(low, high)
}

func findLastAddress(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for index := range octets {
		octets[index] |= 0xff >> max(prefix.Bits()-8*index, 0)
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

// String returns a prefix if r is one, and otherwise "LOW-HIGH".
func (r Range) String() string {
	low := newUint128(r.Low.As16())
	prefixLength := low.countCommonBits(newUint128(r.High.As16())) - (128 - r.Low.BitLen())
	if prefix, _ := r.Low.Prefix(prefixLength); prefix.Addr() == r.Low && findLastAddress(prefix) == r.High {
		return prefix.String()
	}
	return r.Low.String() + "-" + r.High.String()
}

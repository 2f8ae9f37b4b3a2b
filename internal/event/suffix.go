package event

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/idna"
	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/confine"
)

// maxHostBytes admits the longest DNS name with a final dot and a port.
const maxHostBytes = 253 + len(".:65535")

// hostScratch is long enough that text which is cut short in it is longer than maxHostBytes.
type hostScratch [maxHostBytes + 2*utf8.UTFMax]byte

// addSuffix indexes an international name also in Unicode, composed and decomposed, since clients send either form.
func (m *matcher) addSuffix(suffix string, bin int) {
	if m.suffixBins == nil {
		m.suffixBins = map[string]int{}
	}
	m.suffixBins[suffix] = bin
	if decoded, err := idna.Punycode.ToUnicode(suffix); err == nil && decoded != suffix {
		m.suffixBins[decoded] = bin
		m.suffixBins[norm.NFD.String(decoded)] = bin
	}
}

// findSuffix ignores letter case, surrounding spaces, a port and a final dot.
func (m *matcher) findSuffix(text []byte, kind valueKind) int {
	var scratch hostScratch
	host := foldText(scratch[:], trimText(text, kind), kind, unicode.ToLower)
	defer confine.Erase(host)
	if len(host) > maxHostBytes {
		return m.otherBin
	}
	if colonOffset := bytes.IndexByte(host, ':'); colonOffset >= 0 && scanDigits(host, colonOffset+1) == len(host) {
		host = host[:colonOffset]
	}
	for suffix := trimSuffix(host, '.'); ; {
		if bin, isListed := m.suffixBins[string(suffix)]; isListed {
			return bin
		}
		dotOffset := bytes.IndexByte(suffix, '.')
		if dotOffset < 0 {
			return m.otherBin
		}
		suffix = suffix[dotOffset+1:]
	}
}

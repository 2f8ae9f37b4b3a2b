package addresstable

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// parseEntries gives each text the bin of its index.
func parseEntries(t testing.TB, texts ...string) (entries []Entry) {
	t.Helper()
	for bin, text := range texts {
		addresses, err := ParseRange(text)
		assert.RequireNoError(t, err)
		entries = append(entries, Entry{addresses, bin})
	}
	return entries
}

func TestParseRangeGivesCanonicalText(t *testing.T) {
	for text, expected := range map[string]string{
		" 192.0.2.0/24": "192.0.2.0/24", "192.0.2.7": "192.0.2.7/32", "192.0.2.0 - 192.0.2.255": "192.0.2.0/24", "::ffff:192.0.2.0/120": "192.0.2.0/24",
		"192.0.2.1-192.0.2.2": "192.0.2.1-192.0.2.2", "2001:DB8:0::/32": "2001:db8::/32", "::/0": "::/0", "0.0.0.0/0": "0.0.0.0/0",
	} {
		if actual := parseEntries(t, text)[0].String(); actual != expected {
			t.Errorf("%q is %q, expected %q", text, actual, expected)
		}
	}
	for text, cause := range map[string]string{
		"192.0.2.1/24": `write "192.0.2.0/24"`, "192.0.2.0/33": "is not an address", "example.org": "is not an address", "": "is not an address",
		"192.0.2.9-192.0.2.1": "ends before it starts", "192.0.2.1-2001:db8::": "mixes IPv4 and IPv6", "fe80::1%eth0": "has a zone",
	} {
		_, err := ParseRange(text)
		assert.RequireError(t, err, cause)
	}
}

func TestEncodeRefusesAmbiguousEntries(t *testing.T) {
	_, err := Encode(parseEntries(t, "10.0.0.0/8", "10.0.0.0-10.255.255.255"), 3)
	assert.RequireError(t, err, "10.0.0.0/8 is listed twice")
	_, err = Encode(parseEntries(t, "10.0.0.0-10.0.0.5", "10.0.0.5-10.0.0.9"), 3)
	assert.RequireError(t, err, "neither contains the other")
}

func TestFindBinAgreesWithALinearSearchForTheLongestPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// Few different octets make prefixes nest, adjoin and reach the ends of their family.
	drawAddress := func() netip.Addr {
		octets := make([]byte, []int{4, 16}[random.IntN(2)])
		for index := range octets {
			octets[index] = []byte{0, 0, 1, 0x80, 0xff, 0xff}[random.IntN(6)]
		}
		address, _ := netip.AddrFromSlice(octets)
		return address.Unmap()
	}
	for range 300 {
		var prefixes []netip.Prefix
		var texts []string
		for range random.IntN(200) {
			address := drawAddress()
			if prefix, _ := address.Prefix(random.IntN(address.BitLen() + 1)); !slices.Contains(prefixes, prefix) {
				prefixes = append(prefixes, prefix)
				texts = append(texts, prefix.String())
			}
		}
		entries := parseEntries(t, texts...)
		data, err := Encode(entries, len(texts)+1)
		assert.RequireNoError(t, err)
		table, err := Decode(data)
		assert.RequireNoError(t, err)
		if reencoded, err := Encode(slices.Collect(table.ListEntries()), len(texts)+1); err != nil || !bytes.Equal(reencoded, data) {
			t.Fatalf("the disjoint entries of %q have another encoding, error %v", texts, err)
		}
		for _, entry := range entries {
			for _, address := range []netip.Addr{entry.Low, entry.High, entry.Low.Prev(), entry.High.Next(), drawAddress()} {
				expected := len(prefixes)
				for bin, prefix := range prefixes {
					if prefix.Contains(address) && (expected == len(prefixes) || prefix.Bits() > prefixes[expected].Bits()) {
						expected = bin
					}
				}
				if actual := table.FindBin(new(address.As16())); address.IsValid() && actual != expected {
					t.Fatalf("%s is in bin %d of %q, expected %d", address, actual, texts, expected)
				}
			}
		}
	}
}

func TestEncodingIsThatOfTheSpecification(t *testing.T) {
	data, err := Encode(parseEntries(t, "192.0.2.0/24"), 2)
	expected := []byte{0, 0, 0, 3, 0, 0, 0, 1, 0x00, 0, 1, 0x02, 192, 0, 2, 0, 0x20, 3, 1, 0x00, 0, 1}
	if err != nil || !bytes.Equal(data, expected) {
		t.Errorf("encoding is %x, expected %x; error %v", data, expected, err)
	}
}

func FuzzDecodedTableHasABinForEveryAddress(f *testing.F) {
	data, _ := Encode(parseEntries(f, "192.0.2.0/24", "2001:db8::/32"), 3)
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		table, err := Decode(data)
		if err != nil {
			return
		}
		for entry := range table.ListEntries() {
			if !entry.Low.Is4In6() && table.FindBin(new(entry.Low.As16())) != entry.Bin || entry.High.Less(entry.Low) {
				t.Fatalf("%s is not in its bin %d", entry, entry.Bin)
			}
		}
	})
}

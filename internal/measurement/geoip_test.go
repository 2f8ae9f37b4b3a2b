package measurement

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func formatWithGeoIP(t *testing.T, texts ...string) ([]byte, error) {
	t.Helper()
	var paths []string
	for _, text := range texts {
		paths = append(paths, filepath.Join(t.TempDir(), "geoip"))
		assert.RequireNoError(t, os.WriteFile(paths[len(paths)-1], []byte(text), 0o600))
	}
	return FormatWithCountries(paths)
}

func TestGeoIPFilesGroupClientsAndConnections(t *testing.T) {
	text, err := formatWithGeoIP(t,
		"\ufeff# comment\r\n3221225984,3221226239,XA\r\n\r\n\"198.51.100.1\", \"198.51.100.9\", \"xb\"\r\n3405803776;3405804031;??;\r;;",
		"2001:db8::,2001:db8:ffff:ffff:ffff:ffff:ffff:ffff,XB\n")
	assert.RequireNoError(t, err)
	m, err := Parse("m.toml", text)
	assert.RequireNoError(t, err)
	if len(m.Statistics) != len(NewDefault().Statistics)+1 || len(m.Distincts) != 1 || !m.Distincts[0].IsGroupedByIdentifier() {
		t.Fatalf("the measurement is not the default one with countries:\n%s", text)
	}
	for _, grouping := range []Grouping{m.Distincts[0].Grouping, m.Statistics[len(m.Statistics)-2].Grouping} {
		table, err := grouping.Table.Decode(grouping.Table.GetData())
		assert.RequireNoError(t, err)
		for address, expected := range map[string]string{"192.0.2.255": "xa", "198.51.100.9": "xb", "198.51.100.10": "other", "203.0.113.1": "other", "2001:db8::1": "xb"} {
			if actual := grouping.ListBinNames()[table.FindBin(new(netip.MustParseAddr(address).As16()))]; actual != expected {
				t.Errorf("%s is in %q, expected %q", address, actual, expected)
			}
		}
	}
}

func TestGeoIPErrorsNameTheirCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                  "no line LOW,HIGH,CC",
		"1,2,XA\n3,,XB":     "geoip:2: the line has 2 cells",
		"low,high,cc":       "geoip:1: \"low\" is neither",
		"1,4294967296,XA":   "an integer below 2^32",
		"2,1,XA":            "geoip:1: 0.0.0.2-0.0.0.1 ends before it starts",
		"1,2,Country":       "is not a country code",
		"1,5,XA\n5,9,XB":    "overlaps",
		"1,2001:db8::,XA\n": "mixes IPv4 and IPv6",
	} {
		_, err := formatWithGeoIP(t, text)
		assert.RequireError(t, err, cause)
	}
}

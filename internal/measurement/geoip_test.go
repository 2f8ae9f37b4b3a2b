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
		"":                       "no line LOW,HIGH,CC",
		"1,2,XA\n3,4":            "geoip:2: the line has 2 cells",
		"1,2,XA\n3,,XB":          `geoip:2: "" is neither`,
		"low,high,cc":            "no line LOW,HIGH,CC",
		"1,2,XA\nlow,high,cc":    `geoip:2: "low" is neither`,
		"1,2,XA\n#DIV/0!,4,XB":   `geoip:2: "#DIV/0!" is neither`,
		"1,2,XA\n#REF!;#REF!;XB": `geoip:2: "#REF!" is neither`,
		"1,2,#N/A":               `geoip:1: "#N/A" is not a country code`,
		"1,2,EU,XA":              "cells 3 and 4 both look like",
		"1\t2\t\tXA":             "adjacent tabs",
		"1,2,??":                 "no line LOW,HIGH,CC",
		"1,4294967296,XA":        "an integer below 2^32",
		"2,1,XA":                 "geoip:1: 0.0.0.2-0.0.0.1 ends before it starts",
		"1,2,Country":            "is not a country code",
		"1,5,XA\n5,9,XB":         "geoip:2: 0.0.0.5-0.0.0.9 overlaps",
		"1,2001:db8::,XA\n":      "mixes IPv4 and IPv6",
	} {
		_, err := formatWithGeoIP(t, text)
		assert.RequireError(t, err, cause)
	}
}

// findCountry returns the bin of address in the measurement for the given GeoIP file.
func findCountry(t *testing.T, geoIPText, address string) string {
	t.Helper()
	text, err := formatWithGeoIP(t, geoIPText)
	assert.RequireNoError(t, err)
	m, err := Parse("m.toml", text)
	assert.RequireNoError(t, err)
	grouping := m.Distincts[0].Grouping
	table, err := grouping.Table.Decode(grouping.Table.GetData())
	assert.RequireNoError(t, err)
	return grouping.ListBinNames()[table.FindBin(new(netip.MustParseAddr(address).As16()))]
}

func TestUnknownRangeWithinACountryCountsInOther(t *testing.T) {
	for _, code := range []string{"??", "ZZ", "-", "", `""`} {
		text := "192.0.2.0,192.0.2.255,XA\n192.0.2.128,192.0.2.191," + code + "\n192.0.2.160,192.0.2.160,XB\n"
		for address, expected := range map[string]string{"192.0.2.127": "xa", "192.0.2.150": "other", "192.0.2.160": "xb", "192.0.2.192": "xa"} {
			if actual := findCountry(t, text, address); actual != expected {
				t.Errorf("with the code %q, %s is in %q, expected %q", code, address, actual, expected)
			}
		}
	}
}

func TestGeoIPLayoutsReadAlike(t *testing.T) {
	for text, address := range map[string]string{
		`"3221225984","3221226239","XA","Republic of A, The"`:                              "192.0.2.1",
		"sep=;\nip_from;ip_to;country\n3221225984;3221226239;XA":                           "192.0.2.1",
		"#LOW,HIGH,CC\n#1,2,XB\n192.0.2.0\t192.0.2.255 xa# a comment":                      "192.0.2.1",
		"ipv4_start,ipv4_end,iso2\n192.0.2.0,192.0.2.255,XA,\"EL REINO\"":                  "192.0.2.1",
		"192.0.2.0,192.0.2.255,XA\n192.0.2.0,192.0.2.255,XA":                               "192.0.2.1",
		"0,281470681743359,-,-\n281473902969344,281473902969599,XA,A":                      "192.0.2.1",
		"42540766411282592856903984951653826560,42540766490510755371168322545197776895,XA": "2001:db8::1",
	} {
		if actual := findCountry(t, text, address); actual != "xa" {
			t.Errorf("with the file %q, %s is in %q, expected xa", text, address, actual)
		}
	}
}

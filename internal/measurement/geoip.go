package measurement

import (
	"cmp"
	_ "embed" // for countriesTOML
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/textfile"
)

// countriesTOML continues DefaultTOML, which ends within guard_clients.
//
//go:embed countries.toml
var countriesTOML string

var countryPattern = regexp.MustCompile(`^[a-z][a-z0-9]$`)

// FormatWithCountries returns DefaultTOML with guard_clients and a counter of connections grouped by the countries of GeoIP files.
func FormatWithCountries(geoIPPaths []string) ([]byte, error) {
	countries := map[string][]addresstable.Range{}
	for _, path := range geoIPPaths {
		if err := readGeoIP(path, countries); err != nil {
			return nil, err
		}
	}
	text := []byte(regexp.MustCompile(`(?m)^bits = .*\n`).ReplaceAllString(DefaultTOML, "") + countriesTOML)
	var entries []addresstable.Entry
	for bin, country := range slices.Sorted(maps.Keys(countries)) {
		text = fmt.Appendf(text, "%s = [\n", country)
		for _, addresses := range countries[country] {
			text = fmt.Appendf(text, "\"%s\",\n", addresses)
			entries = append(entries, addresstable.Entry{Range: addresses, Bin: bin})
		}
		text = append(text, "]\n"...)
	}
	if _, err := addresstable.Encode(entries, len(countries)+1); err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(geoIPPaths, " and "), err)
	}
	return text, nil
}

// readGeoIP adds the ranges of a file to countries. It omits those of the unknown country, "??".
func readGeoIP(path string, countries map[string][]addresstable.Range) error {
	text, err := textfile.Read(path, MaxFileBytes)
	if err != nil {
		return err
	}
	lineNumber, rangeCount := 0, 0
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))) {
		lineNumber++
		line, _, _ = strings.Cut(line, "#")
		cells := strings.FieldsFunc(line, func(character rune) bool { return strings.ContainsRune(`,;"`, character) || unicode.IsSpace(character) })
		if len(cells) == 0 {
			continue
		}
		addresses, country, err := parseGeoIPCells(cells)
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		if country != "??" {
			countries[country] = append(countries[country], addresses)
			rangeCount++
		}
		if rangeCount > addresstable.MaxRangeCount {
			return fmt.Errorf("%s: more address ranges than the limit of %d", path, addresstable.MaxRangeCount)
		}
	}
	if rangeCount == 0 {
		return fmt.Errorf("%s: no line LOW,HIGH,CC gives addresses a country", path)
	}
	return nil
}

func parseGeoIPCells(cells []string) (addresses addresstable.Range, country string, err error) {
	if len(cells) != 3 {
		return addresses, "", fmt.Errorf("the line has %d cells, expected LOW,HIGH,CC", len(cells))
	}
	low, lowErr := parseGeoIPAddress(cells[0])
	high, highErr := parseGeoIPAddress(cells[1])
	if err := cmp.Or(lowErr, highErr); err != nil {
		return addresses, "", err
	}
	country = strings.ToLower(cells[2])
	if country != "??" && !countryPattern.MatchString(country) {
		return addresses, "", fmt.Errorf(`%.40q is not a country code of two characters, or "??"`, cells[2])
	}
	addresses, err = addresstable.NewRange(low, high)
	return addresses, country, err
}

func parseGeoIPAddress(text string) (netip.Addr, error) {
	if strings.ContainsAny(text, ".:") {
		if address, err := netip.ParseAddr(text); err == nil {
			return address, nil
		}
	} else if integer, err := strconv.ParseUint(text, 10, 32); err == nil {
		return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(integer)))), nil
	}
	return netip.Addr{}, fmt.Errorf(`%.60q is neither an IP address nor an integer below 2^32; a heading needs a leading "#"`, text)
}

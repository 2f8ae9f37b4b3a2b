package measurement

import (
	_ "embed" // for countriesTOML
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/addresstable"
)

// countriesTOML continues DefaultTOML, which ends within guard_clients.
//
//go:embed countries.toml
var countriesTOML string

// FormatWithCountries returns DefaultTOML with guard_clients and a counter of connections grouped by the countries of GeoIP files.
func FormatWithCountries(geoIPPaths []string) ([]byte, error) {
	rows := geoIPRows{}
	for _, path := range geoIPPaths {
		if err := rows.readFile(path); err != nil {
			return nil, err
		}
	}
	countries, err := rows.resolveNesting()
	if overlap, isOverlap := errors.AsType[*addresstable.OverlapError](err); isOverlap {
		return nil, fmt.Errorf("%s: %w (see %s)", rows[overlap.Range].formatPosition(), err, rows[overlap.Other].formatPosition())
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", strings.Join(geoIPPaths, " and "), err)
	}
	text := []byte(regexp.MustCompile(`(?m)^bits = .*\n`).ReplaceAllString(DefaultTOML, "") + countriesTOML)
	for _, country := range slices.Sorted(maps.Keys(countries)) {
		text = fmt.Appendf(text, "%s = [\n", country)
		for _, addresses := range countries[country] {
			text = fmt.Appendf(text, "\"%s\",\n", addresses)
		}
		text = append(text, "]\n"...)
	}
	return text, nil
}

// resolveNesting returns each country's addresses as disjoint ranges. The unknown country takes part in the nesting, and is then omitted.
func (rows geoIPRows) resolveNesting() (map[string][]addresstable.Range, error) {
	bins := map[string]int{}
	var names []string
	entries := make([]addresstable.Entry, 0, len(rows))
	for addresses, row := range rows {
		if _, hasBin := bins[row.country]; !hasBin {
			bins[row.country] = len(names)
			names = append(names, row.country)
		}
		entries = append(entries, addresstable.Entry{Range: addresses, Bin: bins[row.country]})
	}
	names = append(names, unknownCountry) // The bin of the unlisted addresses.
	data, err := addresstable.Encode(entries, len(names))
	if err != nil {
		return nil, err
	}
	table, err := addresstable.Decode(data)
	if err != nil {
		return nil, err
	}
	countries := map[string][]addresstable.Range{}
	for entry := range table.ListEntries() {
		if country := names[entry.Bin]; country != unknownCountry {
			countries[country] = append(countries[country], entry.Range)
		}
	}
	return countries, nil
}

package measurement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
)

// filterClassName names the one class of a filter.
const filterClassName = "match"

// maxGroupingBytes bounds the encodings of all groupings and filters, which every descriptor repeats.
const maxGroupingBytes = 12 << 20

// binKeys are the keys that list the bins of a field.
type binKeys struct {
	Match   string           `toml:"match,omitempty"`
	Classes map[string][]any `toml:"classes,omitempty,inline"`
	// Table names the [table.NAME] that has the classes.
	Table       string   `toml:"table,omitempty"`
	Values      []any    `toml:"values,omitempty"`
	ValueRanges []string `toml:"value_ranges,omitempty"`
	Edges       []any    `toml:"edges,omitempty"`
}

// namedTables holds the classes of each [table.NAME].
type namedTables map[string]map[string][]any

// groupingBuilder builds the groupings of one file, and each named table once.
type groupingBuilder struct {
	tables namedTables
	// built holds the classes and the address table by the table's name and the match.
	built map[[2]string]Grouping
	// encodedSize is that of the groupings so far.
	encodedSize int
}

func (b *groupingBuilder) buildGrouping(field string, keys binKeys) (Grouping, *keyError) {
	grouping, err := b.resolveBins(field, keys)
	b.encodedSize += len(codec.Encode(grouping))
	if err == nil && b.encodedSize > maxGroupingBytes {
		return grouping, failKey("classes", "the file's lists would add over %d bytes to every descriptor; only lists of addresses may be longer", maxGroupingBytes)
	}
	return grouping, err
}

func (b *groupingBuilder) resolveBins(field string, keys binKeys) (Grouping, *keyError) {
	match := Match(strings.ToLower(keys.Match))
	if match == "exact" {
		match = MatchExact
	}
	if err := checkMatch(match); err != nil {
		return Grouping{}, err
	}
	if keys.Table == "" {
		return keys.buildBins(field, match)
	}
	switch {
	case b.tables[keys.Table] == nil:
		return Grouping{}, failKey("table", "the file has no [table.%.128q] with classes", keys.Table)
	case len(keys.Classes)+len(keys.Values)+len(keys.ValueRanges)+len(keys.Edges) > 0:
		return Grouping{}, failKey("table", "excludes classes, values and edges")
	}
	cacheKey := [2]string{keys.Table, string(match)}
	grouping, isBuilt := b.built[cacheKey]
	if !isBuilt {
		var err *keyError
		grouping, err = binKeys{Classes: b.tables[keys.Table]}.buildBins(field, match)
		if err != nil {
			return grouping, failKey("table", "[table.%.128q]: %w", keys.Table, err.cause)
		}
		b.built[cacheKey] = grouping
	}
	grouping.GroupBy = field
	return grouping, nil
}

func (k binKeys) buildBins(field string, match Match) (Grouping, *keyError) {
	grouping := Grouping{GroupBy: field, Match: match}
	for _, item := range k.Edges {
		edge, err := convertInteger(item)
		if err != nil {
			return grouping, checkKey("edges", err)
		}
		grouping.Edges = append(grouping.Edges, edge)
	}
	for _, text := range k.ValueRanges {
		integers, ok := parseRange(text)
		if !ok {
			return grouping, failKey("value_ranges", `%.40q is not a range such as "1-1023"`, text)
		}
		grouping.Values.Ranges = append(grouping.Values.Ranges, integers)
	}
	// entries holds those of each bin.
	entries := make([][]addresstable.Entry, len(k.Classes)+len(k.Values))
	var err error
	for bin, name := range slices.Sorted(maps.Keys(k.Classes)) {
		class := Class{Name: name}
		if match == MatchCIDR {
			entries[bin], err = parseEntries(k.Classes[name], bin)
		} else {
			err = class.Members.addItems(k.Classes[name], match, true)
		}
		if err != nil {
			return grouping, checkKey("classes", &classError{name, err})
		}
		grouping.Classes = append(grouping.Classes, class)
	}
	if err := grouping.Values.addItems(k.Values, match, false); err != nil || match != MatchCIDR {
		return grouping, checkKey("values", err)
	}
	key := "classes"
	for bin, text := range grouping.Values.Strings {
		key = "values"
		entries[bin], _ = parseEntries([]any{text}, bin) // addItems has parsed text.
	}
	data, err := addresstable.Encode(slices.Concat(entries...), grouping.GetBinCount())
	grouping.Table = newTable(data)
	return grouping, checkKey(key, err)
}

// parseEntries assigns the addresses in the items of a TOML array to bin.
func parseEntries(items []any, bin int) ([]addresstable.Entry, error) {
	if len(items) == 0 {
		return nil, errEmptyList
	}
	entries := make([]addresstable.Entry, len(items))
	for index, item := range items {
		text, isString := item.(string)
		if !isString {
			return nil, fmt.Errorf(`item %.40q is not a string such as "192.0.2.0/24"`, fmt.Sprint(item))
		}
		addresses, err := addresstable.ParseRange(text)
		if err != nil {
			return nil, err
		}
		entries[index] = addresstable.Entry{Range: addresses, Bin: bin}
	}
	return entries, nil
}

// buildFilters builds the filters of a `where` table.
func (b *groupingBuilder) buildFilters(where map[string]any) (filters []Grouping, _ *keyError) {
	for _, field := range slices.Sorted(maps.Keys(where)) {
		match := ""
		values := where[field]
		if table, isTable := values.(map[string]any); isTable {
			match, _ = table["match"].(string)
			values = table["values"]
			if len(table) != 2 || match == "" || values == nil {
				return nil, failKey("where."+field, `must be a list, or a table such as { match = "suffix", values = ["example.org"] }; quote a field that has a dot`)
			}
		}
		items, isList := values.([]any)
		if !isList {
			items = []any{values}
		}
		filter, err := b.buildGrouping(field, binKeys{Match: match, Classes: map[string][]any{filterClassName: items}})
		if err != nil {
			return nil, err.moveToFilter(field)
		}
		filters = append(filters, filter)
	}
	return filters, nil
}

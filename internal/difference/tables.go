package difference

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// listLargeTables returns the groupings and filters of m, which may be nil, that have a detached address table.
func listLargeTables(m *measurement.Measurement) map[string]measurement.Grouping {
	groupings := map[string]measurement.Grouping{}
	addTables := func(name string, matchers []measurement.Grouping) {
		tableCount := 0
		for _, grouping := range matchers {
			if grouping.Table != nil && grouping.Table.IsDetached() {
				tableCount++
				groupings[fmt.Sprintf("Address table %d of %s", tableCount, name)] = grouping
			}
		}
	}
	m = cmp.Or(m, &measurement.Measurement{})
	for _, statistic := range m.Statistics {
		addTables(statistic.Name, statistic.ListMatchers())
	}
	for _, distinct := range m.Distincts {
		addTables(distinct.Name, distinct.ListMatchers())
	}
	return groupings
}

// writeTableChanges summarizes each new or changed address table that is too large to list.
func writeTableChanges(output io.Writer, before, after *measurement.Measurement) {
	oldTables, newTables := listLargeTables(before), listLargeTables(after)
	firstNames := map[[2]codec.Digest]string{}
	for _, name := range listKeys(newTables, nil) {
		switch change := [2]codec.Digest{codec.HashValue(oldTables[name]), codec.HashValue(newTables[name])}; {
		case change[0] == change[1]:
		case firstNames[change] != "":
			fmt.Fprintf(output, "%s: see %q.\n", name, firstNames[change])
		default:
			firstNames[change] = name
			writeTableChange(output, name, oldTables[name], newTables[name])
		}
	}
}

// addressMove counts the addresses that one bin has lost to another.
type addressMove struct{ rangeCount, ipv4Count int64 }

func (m addressMove) addRange(addresses addresstable.Range) addressMove {
	m.rangeCount++
	if addresses.Low.Is4() {
		m.ipv4Count += int64(binary.BigEndian.Uint32(addresses.High.AsSlice())-binary.BigEndian.Uint32(addresses.Low.AsSlice())) + 1
	}
	return m
}

// writeTableChange lists the largest moves. Without the earlier table, every address comes from the bin "other".
func writeTableChange(output io.Writer, name string, before, after measurement.Grouping) {
	fmt.Fprintf(output, "%s: %d bins; each relay fetches its %d bytes once.\n", name, after.GetBinCount(), after.Table.Size)
	oldData, _ := addresstable.Encode(nil, 1)
	oldNames, newNames := []string{measurement.OtherBinName}, after.ListBinNames()
	if before.Table != nil {
		oldData = before.Table.GetData()
		oldNames = before.ListBinNames()
	}
	oldTable, oldErr := addresstable.Decode(oldData)
	newTable, newErr := addresstable.Decode(after.Table.GetData())
	if oldErr != nil || newErr != nil {
		fmt.Fprintln(output, "  This node lacks the earlier table.")
		return
	}
	var total addressMove
	moves := map[string]addressMove{}
	for entry, newBin := range oldTable.Intersect(newTable) {
		if oldNames[entry.Bin] != newNames[newBin] {
			direction := oldNames[entry.Bin] + " -> " + newNames[newBin]
			moves[direction] = moves[direction].addRange(entry.Range)
			total = total.addRange(entry.Range)
		}
	}
	directions := slices.SortedFunc(maps.Keys(moves), func(a, b string) int {
		return cmp.Or(cmp.Compare(moves[b].ipv4Count, moves[a].ipv4Count), cmp.Compare(moves[b].rangeCount, moves[a].rangeCount), cmp.Compare(a, b))
	})
	moves["all moves"] = total
	for _, direction := range append(directions[:min(len(directions), maxListedCount)], "all moves") {
		fmt.Fprintf(output, "  %s: %s, with %d IPv4 addresses\n", direction, FormatCount(int(moves[direction].rangeCount), "range"), moves[direction].ipv4Count)
	}
}

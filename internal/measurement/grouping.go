package measurement

import (
	"fmt"
	"strconv"
)

// OtherBinName names the last bin of a grouping by classes or values, which takes the remaining events.
const OtherBinName = "other"

// Match is the rule by which an event's value matches a listed one.
type Match string

// The values of Match.
const (
	MatchExact Match = ""
	// MatchSuffix matches whole DNS labels at the end of a host name. The longest suffix wins.
	MatchSuffix Match = "suffix"
	// MatchCIDR matches IP addresses. The narrowest prefix or range wins.
	MatchCIDR Match = "cidr"
)

// Grouping maps the values of one event field to bins. The zero value has the one bin "".
type Grouping struct {
	// GroupBy is the field that selects the bin. If it is set, so is exactly one of Classes, Values and Edges.
	GroupBy string `cbor:"group_by,omitempty"`
	Match   Match  `cbor:"match,omitempty"`
	// Classes has one bin per class, in ascending order of name, and then the bin "other".
	Classes []Class `cbor:"classes,omitempty"`
	// Values has one bin per integer, then one per string, and then the bin "other".
	Values ValueSet `cbor:"values,omitempty"`
	// Edges has one bin below the first edge, and then one that starts at each edge.
	Edges []int64 `cbor:"edges,omitempty"`
	// Table is set exactly with MatchCIDR. It alone gives an address its bin, so the classes have no members.
	Table *Table `cbor:"table,omitempty"`
}

// Class is a named bin that takes a set of values.
type Class struct {
	Name    string   `cbor:"name"`
	Members ValueSet `cbor:"members,omitempty"`
}

// GetBinCount returns the number of bins.
func (g *Grouping) GetBinCount() int {
	binCount := 1 + len(g.Classes) + len(g.Edges) + len(g.Values.Strings)
	for _, integers := range g.Values.Ranges {
		binCount += int(integers.High-integers.Low) + 1
	}
	return binCount
}

// ListBinNames returns the name of each bin.
func (g *Grouping) ListBinNames() []string {
	if g.GroupBy == "" {
		return []string{""}
	}
	names := make([]string, 0, g.GetBinCount())
	if len(g.Edges) > 0 {
		names = append(names, fmt.Sprintf("(-inf, %d)", g.Edges[0]))
		for index, upperEdge := range g.Edges[1:] {
			names = append(names, fmt.Sprintf("[%d, %d)", g.Edges[index], upperEdge))
		}
		return append(names, fmt.Sprintf("[%d, inf)", g.Edges[len(g.Edges)-1]))
	}
	for _, class := range g.Classes {
		names = append(names, class.Name)
	}
	for _, integers := range g.Values.Ranges {
		for value := integers.Low; value <= integers.High; value++ {
			names = append(names, strconv.FormatInt(value, 10))
		}
	}
	return append(append(names, g.Values.Strings...), OtherBinName)
}

// ListStrings yields each string of the classes or values, after its bin.
func (g *Grouping) ListStrings(yield func(bin int, text string) bool) {
	for bin, class := range g.Classes {
		for _, text := range class.Members.Strings {
			if !yield(bin, text) {
				return
			}
		}
	}
	firstBin := g.GetBinCount() - 1 - len(g.Values.Strings)
	for index, text := range g.Values.Strings {
		if !yield(firstBin+index, text) {
			return
		}
	}
}

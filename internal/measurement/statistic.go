package measurement

import (
	"fmt"
	"strconv"

	"github.com/kalvane/kalcount/internal/roster"
)

// OtherBinName names the last bin of a statistic with classes or values, which takes the remaining events.
const OtherBinName = "other"

// Statistic counts the events of one type, or sums some of their fields, in one or more bins.
type Statistic struct {
	Name string `cbor:"name"`
	// Event is the event type. It is empty only for rejected_events.
	Event string `cbor:"event,omitempty"`
	// Role is the one role whose relays count Event, or 0 if every relay does.
	Role roster.Role `cbor:"role,omitempty"`
	// Sum lists the summed fields in ascending order. If it is empty, each event adds 1.
	Sum []string `cbor:"sum,omitempty"`
	// UserBound is the most that one protected user adds in a round, over all bins.
	UserBound    uint64  `cbor:"user_bound"`
	BudgetWeight Decimal `cbor:"budget_weight"`
	// ExpectedTotal is empty if the file omits it.
	ExpectedTotal Decimal `cbor:"expected_total,omitempty"`

	// GroupBy is the field that selects the bin. If it is set, so is exactly one of Classes, Values and Edges.
	GroupBy string `cbor:"group_by,omitempty"`
	// Classes has one bin per class, in ascending order of name, and then the bin "other".
	Classes []Class `cbor:"classes,omitempty"`
	// Values has one bin per integer, then one per string, and then the bin "other".
	Values ValueSet `cbor:"values,omitempty"`
	// Edges has one bin below the first edge, and then one that starts at each edge.
	Edges []int64 `cbor:"edges,omitempty"`
}

// Class is a named bin that takes a set of values.
type Class struct {
	Name    string   `cbor:"name"`
	Members ValueSet `cbor:"members"`
}

// NewRejectedEventsStatistic returns the statistic that ends every measurement.
func NewRejectedEventsStatistic(userBound uint64) Statistic {
	return Statistic{Name: RejectedEventsName, UserBound: userBound, BudgetWeight: "0.1"}
}

// GetBinCount returns the number of counters of the statistic.
func (s *Statistic) GetBinCount() int {
	binCount := 1 + len(s.Classes) + len(s.Edges) + len(s.Values.Strings)
	for _, integers := range s.Values.Ranges {
		binCount += int(integers.High-integers.Low) + 1
	}
	return binCount
}

// ListBinNames returns the name of each counter. A statistic without GroupBy has the one bin "".
func (s *Statistic) ListBinNames() []string {
	if s.GroupBy == "" {
		return []string{""}
	}
	names := make([]string, 0, s.GetBinCount())
	if len(s.Edges) > 0 {
		names = append(names, fmt.Sprintf("(-inf, %d)", s.Edges[0]))
		for index, upperEdge := range s.Edges[1:] {
			names = append(names, fmt.Sprintf("[%d, %d)", s.Edges[index], upperEdge))
		}
		return append(names, fmt.Sprintf("[%d, inf)", s.Edges[len(s.Edges)-1]))
	}
	for _, class := range s.Classes {
		names = append(names, class.Name)
	}
	for _, integers := range s.Values.Ranges {
		for value := integers.Low; value <= integers.High; value++ {
			names = append(names, strconv.FormatInt(value, 10))
		}
	}
	return append(append(names, s.Values.Strings...), OtherBinName)
}

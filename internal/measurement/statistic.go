package measurement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/roster"
)

// BinSeparator joins the labels in the name of a bin of several dimensions. No such label contains it.
const BinSeparator = "|"

// Statistic counts the events of one type, or sums some of their fields, in one or more bins.
type Statistic struct {
	Name string `cbor:"name"`
	// Event is the event type. It is empty only for rejected_events.
	Event string `cbor:"event,omitempty"`
	// Role is the one role whose relays count Event, or roster.Common if every relay does.
	Role roster.Role `cbor:"role,omitzero"`
	// Sum lists the summed fields in ascending order. If it is empty, each event adds 1.
	Sum []string `cbor:"sum,omitempty"`
	// UserBound is the most that one protected user adds in a round, over all bins.
	UserBound    uint64  `cbor:"user_bound"`
	BudgetWeight Decimal `cbor:"budget_weight"`
	// ExpectedTotal is empty if the file omits it.
	ExpectedTotal Decimal `cbor:"expected_total,omitempty"`
	// SmallestBin is the least total of a bin that should be accurate, or empty. Only plans use it.
	SmallestBin Decimal `cbor:"smallest_bin,omitempty"`

	// Where has the filters, in ascending order of field. Each has one class, and an event counts if it is in all of them.
	Where []Grouping `cbor:"where,omitempty"`
	// Grouping is the first dimension, and Subgroupings are the further ones.
	Grouping
	Subgroupings []Grouping `cbor:"subgroupings,omitempty"`
	// Interval, unless it is zero, adds the event's time as the last dimension. A round has IntervalCount of them.
	Interval      time.Duration `cbor:"interval,omitempty"`
	IntervalCount int           `cbor:"interval_count,omitempty"`

	Presentation
	// Quantiles are ascending, and need Edges as the only dimension.
	Quantiles []Decimal `cbor:"quantiles,omitempty"`
}

// Presentation tells readers what a value means. It affects no count.
type Presentation struct {
	Description string `cbor:"description,omitempty"`
	Unit        string `cbor:"unit,omitempty"`
	// Scale is empty for 1. Read it through GetScale.
	Scale Decimal `cbor:"scale,omitempty"`
}

// GetScale returns the factor that converts a raw total to Unit.
func (p *Presentation) GetScale() float64 { return cmp.Or(p.Scale, "1").ToFloat() }

// NewRejectedEventsStatistic returns the statistic that ends every measurement.
func NewRejectedEventsStatistic(userBound uint64) Statistic {
	return Statistic{Name: RejectedEventsName, UserBound: userBound, BudgetWeight: "0.1"}
}

// ListGroupings returns the dimensions that read a field, in order.
func (s *Statistic) ListGroupings() (groupings []*Grouping) {
	if s.GroupBy != "" {
		groupings = append(groupings, &s.Grouping)
	}
	for index := range s.Subgroupings {
		groupings = append(groupings, &s.Subgroupings[index])
	}
	return groupings
}

// ListMatchers returns the filters and the groupings, of which one may be the zero value.
func (s *Statistic) ListMatchers() []Grouping {
	return slices.Concat(s.Where, []Grouping{s.Grouping}, s.Subgroupings)
}

// ListFields returns the event fields that the statistic reads, with repetitions.
func (s *Statistic) ListFields() []string { return appendFields(slices.Clone(s.Sum), s.ListMatchers()) }

func appendFields(fields []string, groupings []Grouping) []string {
	for _, grouping := range groupings {
		if grouping.GroupBy != "" {
			fields = append(fields, grouping.GroupBy)
		}
	}
	return fields
}

// GetBinCount returns the number of counters of the statistic.
func (s *Statistic) GetBinCount() int { return int(s.multiplyBinCounts()) }

// multiplyBinCounts returns a float64, which does not overflow for a statistic with too many bins.
func (s *Statistic) multiplyBinCounts() float64 {
	binCount := float64(s.Grouping.GetBinCount()) * float64(max(s.IntervalCount, 1))
	for index := range s.Subgroupings {
		binCount *= float64(s.Subgroupings[index].GetBinCount())
	}
	return binCount
}

// ListDimensions returns the labels of each grouping, and then those of the intervals. The counters are in row-major order.
func (s *Statistic) ListDimensions() (dimensions [][]string) {
	for _, grouping := range s.ListGroupings() {
		dimensions = append(dimensions, grouping.ListBinNames())
	}
	if s.Interval == 0 {
		return dimensions
	}
	labels := make([]string, s.IntervalCount)
	for index := range labels {
		seconds := index * int(s.Interval/time.Second)
		labels[index] = fmt.Sprintf("%02d:%02d:%02d", seconds/3600, seconds/60%60, seconds%60)
	}
	return append(dimensions, labels)
}

// ListBinNames returns the name of each counter. A statistic without a dimension has the one bin "".
func (s *Statistic) ListBinNames() []string {
	dimensions := s.ListDimensions()
	if len(dimensions) == 0 {
		return []string{""}
	}
	names := dimensions[0]
	for _, labels := range dimensions[1:] {
		prefixes := names
		names = make([]string, 0, len(prefixes)*len(labels))
		for _, prefix := range prefixes {
			for _, label := range labels {
				names = append(names, prefix+BinSeparator+label)
			}
		}
	}
	return names
}

package plan

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/sketch"
)

// Distinct is the predicted error of one distinct count at its expected_total. Groups that can share identifiers have no total,
// so their ExpectedError is empty.
type Distinct struct {
	Name    string  `json:"name"`
	Bits    int     `json:"bits"`
	Epsilon float64 `json:"epsilon"`
	ExpectedError
	Groups []Group `json:"groups,omitempty"`
	// AccurateGroupCount is the number of groups within usefulRelativeError.
	AccurateGroupCount int `json:"groups_within_10_percent"`
}

// Group is one bin of a distinct count.
type Group struct {
	Bin           string  `json:"bin"`
	ExpectedTotal float64 `json:"expected_total"`
	ExpectedError
}

// ExpectedError is the error of a count of identifiers. It has no figures if the sketch is saturated.
type ExpectedError struct {
	SampleFraction float64  `json:"sample_fraction"`
	Saturated      bool     `json:"saturated"`
	StandardError  *float64 `json:"standard_error"`
	RelativeError  *float64 `json:"relative_error"`
}

func predictDistincts(m *measurement.Measurement, parameters privacy.Parameters, sliceCounts privacy.SliceCounts) []Distinct {
	distincts := make([]Distinct, len(m.Distincts))
	for index := range m.Distincts {
		source := &m.Distincts[index]
		distincts[index] = predictDistinct(source, sketch.ComputeEmptySignal(parameters.FlipThresholds[index], sliceCounts[source.Role]))
	}
	return distincts
}

func predictDistinct(source *measurement.Distinct, emptySignal float64) Distinct {
	distinct := Distinct{Name: source.Name, Bits: source.Bits, Epsilon: source.Epsilon.ToFloat()}
	shape := source.GetSketchShape()
	shape.EmptySignal = emptySignal
	counts := source.ListExpectedCounts()
	layout := sketch.Allocate(shape, counts, nil)
	levels := layout.ListGroups(shape)
	estimates, sum := layout.PredictGroups(shape, counts, emptySignal)
	var total, sampledTotal float64
	for index, bin := range source.ListBinNames() {
		group := Group{bin, counts[index], newExpectedError(estimates[index], counts[index], sketch.ComputeSampleFraction(levels[index]))}
		if source.GroupBy == "" {
			distinct.ExpectedError = group.ExpectedError
			return distinct
		}
		if group.RelativeError != nil && *group.RelativeError <= usefulRelativeError {
			distinct.AccurateGroupCount++
		}
		distinct.Groups = append(distinct.Groups, group)
		total += group.ExpectedTotal
		sampledTotal += group.ExpectedTotal * group.SampleFraction
	}
	if source.IsGroupedByIdentifier() {
		distinct.ExpectedError = newExpectedError(sum, total, sampledTotal/max(total, 1))
	}
	return distinct
}

func newExpectedError(estimate sketch.Estimate, count, sampleFraction float64) ExpectedError {
	if estimate.Saturated {
		return ExpectedError{SampleFraction: sampleFraction, Saturated: true}
	}
	return ExpectedError{sampleFraction, false, &estimate.StandardError, computeRelativeError(estimate.StandardError, count)}
}

func (e ExpectedError) formatCells() string {
	switch {
	case e.Saturated:
		return formatPercent(&e.SampleFraction) + "\tsaturated\tno estimate: raise bits or epsilon"
	case e.StandardError == nil:
		return "-\t-\tno total: an identifier can be in several groups"
	}
	return formatPercent(&e.SampleFraction) + "\t" + formatNumber(e.StandardError) + "\t" + formatPercent(e.RelativeError)
}

func (p *Plan) writeDistincts(table io.Writer) {
	if len(p.Distincts) == 0 {
		return
	}
	fmt.Fprintln(table, "\nDistinct counts at their expected_total")
	fmt.Fprintln(table, "DISTINCT\tBITS\tEPSILON\tSAMPLED\tSTANDARD ERROR\tRELATIVE ERROR")
	for _, d := range p.Distincts {
		fmt.Fprintf(table, "%s\t%d\t%g\t%s\n", d.Name, d.Bits, d.Epsilon, d.formatCells())
	}
	for _, d := range p.Distincts {
		if len(d.Groups) > 0 {
			d.writeGroups(table)
		}
	}
}

// writeGroups lists the largest groups first, and many of one size in one row.
func (d *Distinct) writeGroups(table io.Writer) {
	const maxEqualRowCount = 5
	fmt.Fprintf(table, "\nGroups of %s: %d of %d have an error within %g%%\n", d.Name, d.AccurateGroupCount, len(d.Groups), 100*usefulRelativeError)
	fmt.Fprintln(table, "GROUP\tEXPECTED\tSAMPLED\tSTANDARD ERROR\tRELATIVE ERROR")
	equalCounts := map[float64]int{}
	for _, group := range d.Groups {
		equalCounts[group.ExpectedTotal]++
	}
	groups := slices.SortedStableFunc(slices.Values(d.Groups), func(a, b Group) int { return cmp.Compare(b.ExpectedTotal, a.ExpectedTotal) })
	for index := 0; index < len(groups); index++ {
		group := groups[index]
		if count := equalCounts[group.ExpectedTotal]; count > maxEqualRowCount {
			group.Bin += fmt.Sprintf(" and %d more", count-1)
			index += count - 1
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", group.Bin, formatNumber(&group.ExpectedTotal), group.formatCells())
	}
	fmt.Fprintln(table, "The groups that expected_totals lacks share the rest of expected_total equally.")
}

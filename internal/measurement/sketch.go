package measurement

import "github.com/kalvane/kalcount/internal/sketch"

// GetSketchShape returns what d fixes of its sketch's layout.
func (d *Distinct) GetSketchShape() sketch.Shape {
	return sketch.Shape{Bits: d.Bits, GroupCount: d.GetBinCount(), HasDisjointHashes: !d.IsGroupedByIdentifier()}
}

// ListExpectedCounts returns the number of identifiers that d expects in each bin. The bins that ExpectedTotals lacks share
// the rest of ExpectedTotal equally.
func (d *Distinct) ListExpectedCounts() (counts []float64) {
	bins := d.ListBinNames()
	remainder := d.ExpectedTotal.ToFloat()
	for _, bin := range bins {
		remainder -= d.ExpectedTotals[bin].ToFloat()
	}
	for _, bin := range bins {
		if expected, isStated := d.ExpectedTotals[bin]; isStated {
			counts = append(counts, expected.ToFloat())
		} else {
			counts = append(counts, max(remainder, 0)/float64(len(bins)-len(d.ExpectedTotals)))
		}
	}
	return counts
}

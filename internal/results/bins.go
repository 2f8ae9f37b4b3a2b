package results

import (
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
)

// binNames names the bins of a statistic by the labels of each dimension, in row-major order. The names of 125,000 bins can
// take 45 MB, so it builds each on demand.
type binNames struct {
	dimensions [][]string
	// labelIndexes is set by the first search. It holds each label's index plus 1.
	labelIndexes []map[string]int
}

func newBinNames(dimensions ...[]string) *binNames { return &binNames{dimensions: dimensions} }

func (n *binNames) getName(binIndex int) string {
	if len(n.dimensions) == 1 {
		return n.dimensions[0][binIndex]
	}
	labels := make([]string, len(n.dimensions), 4)
	for dimension, candidates := range slices.Backward(n.dimensions) {
		labels[dimension] = candidates[binIndex%len(candidates)]
		binIndex /= len(candidates)
	}
	return strings.Join(labels, measurement.BinSeparator)
}

// findName is the inverse of getName, and returns -1 for any other name.
func (n *binNames) findName(name string) (binIndex int) {
	for dimension := len(n.labelIndexes); dimension < len(n.dimensions); dimension++ {
		n.labelIndexes = append(n.labelIndexes, make(map[string]int, len(n.dimensions[dimension])))
		for index, label := range n.dimensions[dimension] {
			n.labelIndexes[dimension][label] = index + 1
		}
	}
	labels := strings.SplitN(name, measurement.BinSeparator, len(n.dimensions))
	if len(labels) != len(n.dimensions) {
		return -1
	}
	for dimension, label := range labels {
		index := n.labelIndexes[dimension][label] - 1
		if index < 0 {
			return -1
		}
		binIndex = binIndex*len(n.dimensions[dimension]) + index
	}
	return binIndex
}

// CountBins returns the number of values.
func (s *Statistic) CountBins() int {
	if s.operands != nil {
		return s.operands.binCount
	}
	return len(s.Values) + len(s.estimates)
}

// getBinNames must not be called on a ratio, or on a statistic without bins.
func (s *Statistic) getBinNames() *binNames {
	if s.bins == nil {
		s.bins = newBinNames(s.Counter.ListDimensions()...)
		if len(s.bins.dimensions) == 0 {
			s.bins = newBinNames([]string{""})
		}
	}
	return s.bins
}

// GetBin returns the name of one value.
func (s *Statistic) GetBin(binIndex int) string {
	if s.operands != nil {
		return s.operands.numerator.GetBin(s.operands.findIndex(s.operands.numerator, binIndex))
	}
	return s.getBinNames().getName(binIndex)
}

// ListBins yields the index and the name of each value.
func (s *Statistic) ListBins(yield func(binIndex int, bin string) bool) {
	for index := range s.CountBins() {
		if !yield(index, s.GetBin(index)) {
			return
		}
	}
}

// FindBin returns the index of a bin, or -1. It takes constant time after the first call with a wrong expectedIndex.
func (s *Statistic) FindBin(bin string, expectedIndex int) int {
	switch {
	case s.CountBins() == 0:
		return -1
	case expectedIndex < s.CountBins() && s.GetBin(expectedIndex) == bin:
		return expectedIndex
	case s.operands != nil:
		numerator := s.operands.numerator
		return max(numerator.FindBin(bin, 0)-s.operands.findIndex(numerator, 0), -1)
	}
	return s.getBinNames().findName(bin)
}

// hasBin includes the bins that a withheld statistic, or its quantiles, would have had.
func (s *Statistic) hasBin(bin string) bool {
	switch source := s.FindBinSource(); {
	case !s.IsWithheld:
		return s.FindBin(bin, 0) >= 0
	case source.Distinct != nil:
		return bin == "" && source.Distinct.IsGroupedByIdentifier() || slices.Contains(source.Distinct.ListBinNames(), bin)
	default:
		return source.getBinNames().findName(bin) >= 0 || s.Ratio == nil && slices.Contains(listQuantileBins(s.Counter), bin)
	}
}

func listQuantileBins(counter *measurement.Statistic) (bins []string) {
	for _, fraction := range counter.Quantiles {
		bins = append(bins, strconv.FormatFloat(fraction.ToFloat(), 'f', -1, 64))
	}
	return bins
}

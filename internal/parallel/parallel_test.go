package parallel_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/parallel"
)

func TestForRangesVisitsEachIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 31, 32, 33, 1009} {
		visitCounts := make([]int, count)
		parallel.ForRanges(count, func(start, end int) {
			for index := start; index < end; index++ {
				visitCounts[index]++
			}
		})
		if !slices.Equal(visitCounts, slices.Repeat([]int{1}, count)) {
			t.Errorf("count %d: visitCounts is %v", count, visitCounts)
		}
	}
}

package results

import (
	"math"
	"slices"
	"testing"
)

func TestSelectLargestBins(t *testing.T) {
	statistic := Statistic{Kind: KindCounter, Values: []int64{5, -2, 7, 9, 7, 1, 8}}
	for limit, expected := range map[int][]int{1: {3}, 3: {3, 6, 2}, 4: {3, 6, 2, 4}, 7: {0, 1, 2, 3, 4, 5, 6}} {
		if actual := statistic.SelectLargestBins(limit); !slices.Equal(actual, expected) {
			t.Errorf("the %d largest bins are %v, expected %v", limit, actual, expected)
		}
	}
}

func TestScaleRefusesUndefinedEstimates(t *testing.T) {
	for _, test := range []struct {
		kind     Kind
		coverage float64
		value    int64
	}{{KindDistinct, 0.9, 10}, {KindCounter, 0, 10}, {KindCounter, 0, 0}, {KindCounter, 0.4, math.MinInt64 / 2}} {
		statistic := Statistic{Kind: test.kind, Coverage: test.coverage}
		if estimate, ok := statistic.DivideByCoverage(test.value); ok {
			t.Errorf("%+v has the estimate %d, expected none", test, estimate)
		}
	}
}

func TestScaleKeepsEveryDigitAtFullCoverage(t *testing.T) {
	const value = 4503599690172975879
	if scaled, ok := (&Statistic{Kind: KindCounter, Coverage: 1}).DivideByCoverage(value); !ok || scaled != value {
		t.Errorf("scaled value is %d, expected %d", scaled, int64(value))
	}
}

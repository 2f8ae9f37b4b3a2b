package privacy

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// buildHistory returns results in which the given percentages of 200 guards were included. They lack other roles.
func buildHistory(percentages ...int) (history []Attendance) {
	for _, percentage := range percentages {
		history = append(history, func(role roster.Role) (int, int) {
			if role != roster.Guard {
				return 0, 0
			}
			return 2 * percentage, 200
		})
	}
	return history
}

func TestAdaptiveTargetFollowsTheMedian(t *testing.T) {
	m := measurement.NewDefault()
	r := newRoster(1000, 100)
	thresholds, err := ComputeThresholds(m, r)
	assert.RequireNoError(t, err)
	for name, test := range map[string]struct {
		percentages   []int
		expectedCount int
	}{
		"no result":           {nil, 930},
		"one result":          {[]int{85}, 840},
		"three outages":       {[]int{55, 55, 55, 85, 85, 85, 85}, 840},
		"lasting change":      {[]int{73, 73, 73, 73, 85, 85, 85}, 720},
		"varying attendance":  {[]int{79, 82, 84, 85, 86, 88, 91}, 810},
		"complete":            {[]int{100, 100}, 990},
		"below the threshold": {[]int{10}, 600},
	} {
		history := buildHistory(test.percentages...)
		p, err := Calibrate(m, r, history...)
		assert.RequireNoError(t, err)
		if expected := (Segment{test.expectedCount - 250, test.expectedCount}); p.Guard != expected || p.Exit.TargetCount != 93 {
			t.Errorf("%s: the guards have %+v and the exits %+v, expected %+v and the target 93", name, p.Guard, p.Exit, expected)
		}
		assert.RequireNoError(t, p.Check(m, r))
		assert.RequireNoError(t, p.CheckTargets(thresholds, history))
		if p.CheckTargets(thresholds, buildHistory(66)) == nil {
			t.Errorf("%s: CheckTargets accepts the targets of another history", name)
		}
	}
}

func TestNumericNoiseFractionIgnoresHistory(t *testing.T) {
	m := measurement.NewDefault()
	m.Privacy.NoiseFraction = "0.9"
	if p, err := Calibrate(m, newRoster(1000, 100), buildHistory(70)...); err != nil || p.Guard.TargetCount != 900 {
		t.Errorf("target is %d with error %v, expected 900", p.Guard.TargetCount, err)
	}
}

// A collector without the named results accepts any target that passes Check.
func TestEveryAcceptedTargetMeetsTheBudget(t *testing.T) {
	const listedCount, colludingCount, minIncludedCount = 40, 10, 24
	m := measurement.NewDefault()
	r := newRoster(listedCount, listedCount)
	segments := mustCalibrate(t, m, r).Segments
	acceptedCount := 0
	for targetCount := 1; targetCount <= listedCount+2; targetCount++ {
		for honestCount := 1; honestCount <= targetCount; honestCount++ {
			segments.Guard = Segment{honestCount, targetCount}
			p, err := computeSlices(m, segments, calibrationMargin)
			if err != nil || p.Check(m, r) != nil {
				continue
			}
			acceptedCount++
			for includedCount := minIncludedCount; includedCount <= listedCount; includedCount++ {
				secretCounts := p.ComputeTopUp(SliceCounts{roster.Common: includedCount, roster.Guard: includedCount, roster.Exit: includedCount})
				for _, role := range m.ListSegmentRoles() {
					secretCounts[role] += includedCount - colludingCount
				}
				if rho, sketchEpsilon := computeLoss(m, p, secretCounts); rho > referenceRho || sketchEpsilon > 0.5 {
					t.Fatalf("%+v with %d included costs rho %v and sketch epsilon %v", p.Guard, includedCount, rho, sketchEpsilon)
				}
			}
		}
	}
	if expected := listedCount - minIncludedCount + 1; acceptedCount != expected {
		t.Errorf("Check accepts %d segments, expected %d", acceptedCount, expected)
	}
}

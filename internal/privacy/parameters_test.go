package privacy

import (
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/roster"
)

// newUnitMeasurement returns statistics of bound 1 and no role, followed by rejected_events.
func newUnitMeasurement(statisticCount int) *measurement.Measurement {
	m := &measurement.Measurement{Privacy: measurement.NewDefault().Privacy}
	for index := range statisticCount {
		m.Statistics = append(m.Statistics, measurement.Statistic{Name: "s" + strconv.Itoa(index), UserBound: 1, BudgetWeight: "1"})
	}
	m.Statistics = append(m.Statistics, measurement.NewRejectedEventsStatistic(1))
	return m
}

func mustCalibrate(t testing.TB, m *measurement.Measurement, r *roster.Roster) Parameters {
	t.Helper()
	p, err := Calibrate(m, r)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestLargestEpsilonKeepsMinimumNoise(t *testing.T) {
	m := measurement.NewDefault()
	m.Privacy.Epsilon, m.Distincts[0].Epsilon = "1e+18", "1e+18"
	p := mustCalibrate(t, m, newRoster(6500, 1500))
	if slices.ContainsFunc(p.SliceVariances, func(v noise.Variance) bool { return v != noise.Variance{Low: 4} }) || p.FlipThresholds[0] != 1 {
		t.Errorf("parameters are %+v, expected variances of 4 and a threshold of 1", p)
	}
}

func TestCalibrateRefusesBadParametersByName(t *testing.T) {
	r := newRoster(100, 100)
	for _, value := range []measurement.Decimal{"", "0", "-1", "NaN", "+Inf"} {
		for name, getField := range map[string]func(*measurement.Measurement) *measurement.Decimal{
			"epsilon":                           func(m *measurement.Measurement) *measurement.Decimal { return &m.Privacy.Epsilon },
			"delta":                             func(m *measurement.Measurement) *measurement.Decimal { return &m.Privacy.Delta },
			"budget_weight":                     func(m *measurement.Measurement) *measurement.Decimal { return &m.Statistics[0].BudgetWeight },
			`distinct "guard_clients": epsilon`: func(m *measurement.Measurement) *measurement.Decimal { return &m.Distincts[0].Epsilon },
		} {
			m := measurement.NewDefault()
			*getField(m) = value
			_, err := Calibrate(m, r)
			assert.ExpectError(t, err, name)
		}
	}
	for userBound, expectedText := range map[uint64]string{0: "user_bound 0", 1 << 48: `"s1": noise of standard deviation`} {
		m := newUnitMeasurement(200)
		m.Statistics[1].UserBound = userBound
		_, err := Calibrate(m, r)
		assert.ExpectError(t, err, expectedText)
	}
}

func TestChecksRefuseAlteredParameters(t *testing.T) {
	m := measurement.NewDefault()
	r := newRoster(6500, 1500)
	scaleVariance := func(factor float64) func(*Parameters) {
		return func(p *Parameters) { p.SliceVariances[2] = noise.CeilVariance(p.SliceVariances[2].ToFloat() * factor) }
	}
	for name, test := range map[string]struct {
		alter        func(*Parameters)
		passesRelay  bool
		expectedText string
	}{
		"zero value":          {func(p *Parameters) { *p = Parameters{} }, false, "honest_count"},
		"fewer honest":        {func(p *Parameters) { p.HonestCount-- }, false, "honest_count"},
		"fewer honest exits":  {func(p *Parameters) { p.Exit.HonestCount-- }, false, "exit relays: honest_count"},
		"lower target":        {func(p *Parameters) { p.Guard.TargetCount-- }, true, "guard relays: honest_count"},
		"target below honest": {func(p *Parameters) { p.Exit.TargetCount = p.Exit.HonestCount - 1 }, false, "target_count"},
		"missing segment":     {func(p *Parameters) { p.Exit = Segment{} }, false, "exit relays"},
		"no common target":    {func(p *Parameters) { p.TargetCount = 0 }, false, "target_count"},
		"more honest":         {func(p *Parameters) { p.HonestCount++ }, true, "honest_count"},
		"missing variance":    {func(p *Parameters) { p.SliceVariances = p.SliceVariances[1:] }, false, "slice_variances"},
		"missing threshold":   {func(p *Parameters) { p.FlipThresholds = nil }, false, "flip_thresholds"},
		"zero variance":       {scaleVariance(0), false, "exit_bytes"},
		"lower variance":      {scaleVariance(1 - 2e-9), false, "exit_bytes"},
		"higher variance":     {scaleVariance(1.001), true, "exit_bytes"},
		"variance overflows":  {func(p *Parameters) { p.SliceVariances[2].High = 1 << 60 }, false, "exit_bytes"},
		"zero threshold":      {func(p *Parameters) { p.FlipThresholds[0] = 0 }, false, "guard_clients"},
		"lower threshold":     {func(p *Parameters) { p.FlipThresholds[0] -= p.FlipThresholds[0] >> 28 }, false, "guard_clients"},
		"higher threshold":    {func(p *Parameters) { p.FlipThresholds[0] *= 2 }, true, "guard_clients"},
		"certain flip":        {func(p *Parameters) { p.FlipThresholds[0] = math.MaxUint64 }, false, "guard_clients"},
	} {
		t.Run(name, func(t *testing.T) {
			p := mustCalibrate(t, m, r)
			test.alter(&p)
			assert.ExpectError(t, p.Check(m, r), test.expectedText)
			if err := p.Validate(m); (err == nil) != test.passesRelay {
				t.Errorf("Validate returned %v, expected success = %t", err, test.passesRelay)
			}
		})
	}
}

func TestCheckToleratesFloatingPointDifferences(t *testing.T) {
	m := measurement.NewDefault()
	r := newRoster(6500, 1500)
	for _, factor := range []float64{1 - 1e-11, 1 + 1e-11} {
		thresholds, err := ComputeThresholds(m, r)
		assert.RequireNoError(t, err)
		sent, err := calibrateSegments(m, thresholds, newSegments(thresholds, nil), calibrationMargin*factor)
		var received Parameters
		if err == nil {
			err = codec.DecodeCanonical(codec.Encode(sent), &received)
		}
		if err == nil {
			err = received.Check(m, r)
		}
		if err != nil {
			t.Errorf("factor %v: %v", factor, err)
		}
	}
}

func TestEpsilonComposition(t *testing.T) {
	m := measurement.NewDefault()
	m.Privacy.Epsilon, m.Distincts[0].Epsilon = "0.1", "0.2"
	if total, composed := ComputeTotalEpsilon(m), ComposeEpsilon(m, 1); total != 0.3 || math.Abs(composed-0.3) > 1e-12 {
		t.Errorf("epsilon of one round is %v and composed %v, expected 0.3", total, composed)
	}
	rho := 365 * (noise.ComputeRho(0.1, 1e-11) + math.Pow(0.2+math.Log(2-math.Exp(-0.2)), 2)/8)
	closedForm := rho + 2*math.Sqrt(rho*math.Log(1e11))
	if composed := ComposeEpsilon(m, 365); composed > closedForm || composed < 0.9*closedForm {
		t.Errorf("epsilon of 365 rounds is %g, expected slightly under the closed form %g", composed, closedForm)
	}
}

func BenchmarkValidate(b *testing.B) {
	m := measurement.NewDefault()
	p := mustCalibrate(b, m, newRoster(6500, 1500))
	for b.Loop() {
		if err := p.Validate(m); err != nil {
			b.Fatal(err)
		}
	}
}

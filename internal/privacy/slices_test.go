package privacy

import (
	"maps"
	"math"
	"math/bits"
	"reflect"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// newMixedRoster returns 53% guards and 24% exits, chosen independently.
func newMixedRoster(relayCount int) *roster.Roster {
	r := newRoster(relayCount, 0)
	for index := range r.Relays {
		r.Relays[index].Roles = ""
		if index%100 < 53 {
			r.Relays[index].Roles = r.Relays[index].Roles.Union(roster.Guard)
		}
		if index*37%100 < 24 {
			r.Relays[index].Roles = r.Relays[index].Roles.Union(roster.Exit)
		}
	}
	return r
}

// The adversary knows the slices of the colluding relays and the top-ups of all collectors but one.
func TestSecretSlicesMeetTheBudgetAtEveryIncludedCount(t *testing.T) {
	for name, r := range map[string]*roster.Roster{
		"smallest": newRoster(4, 4), "large operator": mergeOperators(newRoster(100, 50), 0, 46), "target size": newMixedRoster(6500), "large": newMixedRoster(100_000),
	} {
		for _, noiseFraction := range []measurement.Decimal{"", "0.26", "0.7", "1"} {
			m := measurement.NewDefault()
			m.Privacy.NoiseFraction = noiseFraction
			p := mustCalibrate(t, m, r)
			thresholds, err := ComputeThresholds(m, r)
			assert.RequireNoError(t, err)
			assert.RequireNoError(t, p.Check(m, r))
			leastCounts := SliceCounts{}
			for _, threshold := range thresholds {
				leastCounts[threshold.Role] = math.MaxInt
				for count := threshold.MinIncludedCount; count <= threshold.ListedCount; count++ {
					secretCount := count - threshold.ColludingCount + p.ComputeTopUp(SliceCounts{threshold.Role: count})[threshold.Role]
					leastCounts[threshold.Role] = min(leastCounts[threshold.Role], secretCount)
				}
			}
			rho := 0.0
			for index, statistic := range m.Statistics {
				rho += math.Pow(float64(statistic.UserBound)/p.ComputeSigma(index, leastCounts[statistic.Role]), 2) / 2
			}
			signal := math.Pow(1-math.Ldexp(float64(p.FlipThresholds[0]), -63), float64(leastCounts[roster.Guard]))
			counterEpsilon, sketchEpsilon := noise.ComputeEpsilon(rho, 1e-11), -math.Log(1-signal)
			// A noise_fraction below the thresholds gives more noise than the budget needs.
			isUnderBudget := noiseFraction != "0.26" && (counterEpsilon < 0.28 || sketchEpsilon < 0.4999)
			if counterEpsilon > 0.3 || sketchEpsilon > 0.5 || isUnderBudget {
				t.Errorf("%s, noise_fraction %q: epsilons are %v and %v, expected just under 0.3 and 0.5", name, noiseFraction, counterEpsilon, sketchEpsilon)
			}
		}
	}
}

func TestSegmentsCountTheirOwnRelaysAndOperators(t *testing.T) {
	p := mustCalibrate(t, measurement.NewDefault(), mergeOperators(newRoster(1000, 100), 60, 110))
	// The operator has 40 of the 100 exits, but fewer than a quarter of the guards.
	if expected := (Segments{Segment{680, 930}, Segment{680, 930}, Segment{53, 93}, nil}); !reflect.DeepEqual(p.Segments, expected) {
		t.Errorf("segments are %+v, expected %+v", p.Segments, expected)
	}
	if actual, expected := p.CountSlices(SliceCounts{roster.Common: 930, roster.Guard: 929, roster.Exit: 70}, 7), (SliceCounts{roster.Common: 930, roster.Guard: 929 + 7, roster.Exit: 70 + 7*23}); !maps.Equal(actual, expected) {
		t.Errorf("slice counts are %v, expected %v", actual, expected)
	}
}

// checkNoise requires that sum has sliceCounts slices in each segment, and a residue of zero.
func checkNoise(t *testing.T, m *measurement.Measurement, p Parameters, sum vector.Vector, sliceCounts SliceCounts) {
	t.Helper()
	if sum.ComputeResidue() != (vector.Residue{}) {
		t.Error("the noise fails its checksum")
	}
	layout := m.ComputeLayout(measurement.AllRoles)
	for index, statistic := range m.Statistics[:len(m.Statistics)-1] {
		var mean, variance float64
		binCount := float64(statistic.GetBinCount())
		for _, counter := range sum.GetCounters()[layout.FirstCounters[index]:][:statistic.GetBinCount()] {
			score := float64(int64(counter)) / p.ComputeSigma(index, sliceCounts[statistic.Role])
			mean, variance = mean+score/binCount, variance+score*score/binCount
		}
		if math.Abs(mean) > 4.5/math.Sqrt(binCount) || math.Abs(variance-1) > 4.5*math.Sqrt(2/binCount) {
			t.Errorf("%s: noise / sigma has mean %.3f and variance %.3f, expected 0 and 1", statistic.Name, mean, variance)
		}
	}
	for index, distinct := range m.Distincts {
		oneCount := 0
		bitCount := float64(distinct.Bits)
		for _, word := range sum.GetSketch()[layout.FirstWords[index]:][:distinct.Bits/64] {
			oneCount += bits.OnesCount64(word)
		}
		expected := math.Pow(1-math.Ldexp(float64(p.FlipThresholds[index]), -63), float64(sliceCounts[distinct.Role]))
		if signal := 1 - 2*float64(oneCount)/bitCount; math.Abs(signal-expected) > 4.5/math.Sqrt(bitCount) {
			t.Errorf("%s has signal %.4f, expected %.4f", distinct.Name, signal, expected)
		}
	}
}

func TestDrawnNoiseHasTheDeclaredAndTheSecretVariance(t *testing.T) {
	const collectorCount, includedCount = 7, 140
	m, err := measurement.Parse("m.toml", []byte(`privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.6}
statistic = [
  {name = "all", event = "e", user_bound = 10, group_by = "f", value_ranges = ["1-9999"]},
  {name = "guards", event = "e", role = "guard", user_bound = 1, group_by = "f", value_ranges = ["1-9999"]},
  {name = "exits", event = "e", role = "exit", user_bound = 1e12, group_by = "f", value_ranges = ["1-9999"]},
]
distinct = [
  {name = "at_guards", event = "e", role = "guard", field = "c", epsilon = 0.5, expected_total = 1},
  {name = "at_exits", event = "e", role = "exit", field = "c", epsilon = 2, expected_total = 1},
]`))
	assert.RequireNoError(t, err)
	r := newMixedRoster(200)
	shape := m.ComputeLayout(measurement.AllRoles).Shape
	p := mustCalibrate(t, m, r)
	sum := vector.New(shape)
	secret := vector.New(shape)
	isIncluded := func(index int) bool { return index%10 < includedCount/20 }
	isSecret := func(index int) bool { return index%10 >= 2 && isIncluded(index) }
	for index, relay := range r.Relays {
		slice := vector.New(m.ComputeLayout(relay.Roles).Shape)
		p.WriteSlice([32]byte{byte(index)}, m, relay.Roles, slice)
		if isIncluded(index) {
			sum.Add(slice)
		}
		if isSecret(index) {
			secret.Add(slice)
		}
	}
	includedCounts := CountIncluded(r, isIncluded)
	topUp := vector.New(shape)
	for index := range byte(collectorCount) {
		p.WriteTopUp([32]byte{index, 1}, m, p.ComputeTopUp(includedCounts), topUp)
		sum.Add(topUp)
	}
	checkNoise(t, m, p, sum, p.CountSlices(includedCounts, collectorCount))
	secret.Add(topUp)
	secretCounts := CountIncluded(r, isSecret)
	for _, role := range m.ListSegmentRoles() {
		count := p.ComputeTopUp(includedCounts)[role]
		secretCounts[role] += count
		if honestCount := p.GetSegment(role).HonestCount; count == 0 || secretCounts[role] < honestCount {
			t.Errorf("role %q has a top-up of %d and %d secret slices, expected a top-up and at least %d", role, count, secretCounts[role], honestCount)
		}
	}
	checkNoise(t, m, p, secret, secretCounts)
}

func BenchmarkWriteSlice(b *testing.B) {
	m := measurement.NewDefault()
	p := mustCalibrate(b, m, newMixedRoster(6500))
	for _, role := range m.ListSegmentRoles() {
		roles := roster.NewRoleSet(role)
		b.Run(FormatGroup(role), func(b *testing.B) {
			output := vector.New(m.ComputeLayout(roles).Shape)
			for seed := 0; b.Loop(); seed++ {
				p.WriteSlice([32]byte{byte(seed), byte(seed >> 8)}, m, roles, output)
			}
		})
	}
}

func BenchmarkWriteTopUpAt30PercentMissing(b *testing.B) {
	m := measurement.NewDefault()
	r := newMixedRoster(6500)
	p := mustCalibrate(b, m, r)
	output := vector.New(m.ComputeLayout(measurement.AllRoles).Shape)
	topUp := p.ComputeTopUp(CountIncluded(r, func(index int) bool { return index >= 1950 }))
	for b.Loop() {
		p.WriteTopUp([32]byte{}, m, topUp, output)
	}
}

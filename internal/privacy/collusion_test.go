package privacy

import (
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// referenceRho is the zCDP budget for epsilon 0.3 and delta 1e-11, from a separate implementation and rounded up.
const referenceRho = 0.0011483464

// drawRoster returns up to 12 relays with random roles, of which some share an operator.
func drawRoster(random *rand.Rand) *roster.Roster {
	r := newRoster(4+random.IntN(9), 0)
	operatorCount := 2 + random.IntN(30)
	for index := range r.Relays {
		relay := &r.Relays[index]
		relay.Operator = strconv.Itoa(random.IntN(operatorCount))
		relay.Roles = []roster.RoleSet{"", roster.Guard, roster.Exit, roster.GuardAndExit}[random.IntN(4)|random.IntN(4)]
	}
	return r
}

// findSegment returns the relays of a role as a bit set, and how many of them may collude. It does not use Threshold.
func findSegment(r *roster.Roster, role roster.Role, colludingPercent int) (memberBits uint, colludingCount int) {
	countByOperator := map[string]int{}
	for index, relay := range r.Relays {
		if relay.HasRole(role) {
			memberBits |= 1 << index
			countByOperator[relay.Operator]++
			colludingCount = max(colludingCount, countByOperator[relay.Operator])
		}
	}
	return memberBits, max(colludingCount, (bits.OnesCount(memberBits)*colludingPercent+99)/100)
}

// The adversary chooses the included set, has all of its relays in it, and knows every top-up but one.
func TestEveryAcceptedSetOfASmallRosterMeetsTheBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	setCount := 0
	topUpSetCount := 0
	for range 1000 {
		m := measurement.NewDefault()
		r := drawRoster(random)
		colludingPercent := []int{1, 25, 34}[random.IntN(3)]
		m.Privacy.MaxColludingFraction = measurement.Decimal(strconv.FormatFloat(float64(colludingPercent)/100, 'g', -1, 64))
		m.Privacy.NoiseFraction = []measurement.Decimal{"", "0.5", "1"}[random.IntN(3)]
		p, err := Calibrate(m, r)
		if errors.Is(err, ErrRosterTooSmall) {
			continue
		}
		assert.RequireNoError(t, err)
		thresholds, err := ComputeThresholds(m, r)
		assert.RequireNoError(t, err)
		memberBits := map[roster.Role]uint{}
		colludingCounts := SliceCounts{}
		for _, role := range m.ListSegmentRoles() {
			memberBits[role], colludingCounts[role] = findSegment(r, role, colludingPercent)
		}
		included := make([]bool, len(r.Relays))
		for includedBits := range uint(1) << len(included) {
			for index := range included {
				included[index] = includedBits>>index&1 != 0
			}
			if CheckIncluded(m, r, thresholds, included) != nil {
				continue
			}
			secretCounts := p.ComputeTopUp(CountIncluded(r, func(index int) bool { return included[index] }))
			if setCount++; len(secretCounts) > 0 {
				topUpSetCount++
			}
			for _, role := range m.ListSegmentRoles() {
				honestCount := bits.OnesCount(includedBits&memberBits[role]) - colludingCounts[role]
				secretCounts[role] += honestCount
				if honestCount < 3 {
					t.Fatalf("set %b of %+v has %d honest %s, expected at least 3", includedBits, r.Relays, honestCount, FormatGroup(role))
				}
			}
			if rho, sketchEpsilon := computeLoss(m, p, secretCounts); rho > referenceRho || sketchEpsilon > 0.5 {
				t.Fatalf("set %b of %+v costs rho %v and sketch epsilon %v, expected at most %v and 0.5", includedBits, r.Relays, rho, sketchEpsilon, referenceRho)
			}
		}
	}
	t.Logf("%d accepted sets, of which %d have a top-up", setCount, topUpSetCount)
	if topUpSetCount < 1000 || setCount-topUpSetCount < 1000 {
		t.Error("expected at least 1000 accepted sets with a top-up and 1000 without")
	}
}

// computeLoss returns the rho of the counters and the epsilon of the first sketch under the given numbers of slices.
func computeLoss(m *measurement.Measurement, p Parameters, sliceCounts SliceCounts) (rho, sketchEpsilon float64) {
	for index, statistic := range m.Statistics {
		rho += math.Pow(float64(statistic.UserBound), 2) / (2 * p.SliceVariances[index].ToFloat() * float64(sliceCounts[statistic.Role]))
	}
	signal := math.Pow(1-math.Ldexp(float64(p.FlipThresholds[0]), -63), float64(sliceCounts[m.Distincts[0].Role]))
	return rho, -math.Log(1 - signal)
}

// A test of the variance of a whole statistic misses one counter without noise, such as rejected_events.
func TestEveryCounterGetsNoiseFromEachSliceAndTopUp(t *testing.T) {
	m := measurement.NewDefault()
	p := mustCalibrate(t, m, newRoster(100, 50))
	for _, roles := range []roster.RoleSet{"", roster.Guard, roster.Exit, measurement.AllRoles} {
		slice := vector.New(m.ComputeLayout(roles).Shape)
		p.WriteSlice([32]byte{byte(len(roles))}, m, roles, slice)
		if index := slices.Index(slice.GetCounters(), 0); index >= 0 {
			t.Errorf("counter %d of a relay with the roles %q has no noise", index, roles)
		}
	}
	topUp := vector.New(m.ComputeLayout(measurement.AllRoles).Shape)
	p.WriteTopUp([32]byte{}, m, SliceCounts{roster.Common: 1, roster.Guard: 1, roster.Exit: 1}, topUp)
	if index := slices.Index(topUp.GetCounters(), 0); index >= 0 {
		t.Errorf("counter %d of a top-up has no noise", index)
	}
}

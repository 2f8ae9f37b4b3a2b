package privacy

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// newRoster returns guards with one operator each, of which the first exitCount are also exits.
func newRoster(relayCount, exitCount int) *roster.Roster {
	r := &roster.Roster{Relays: make([]roster.Relay, relayCount)}
	for index := range r.Relays {
		r.Relays[index] = roster.Relay{Operator: "operator-" + strconv.Itoa(index), Roles: roster.Guard, Weight: 1}
		if index < exitCount {
			r.Relays[index].Roles = r.Relays[index].Roles.Union(roster.Exit)
		}
	}
	return r
}

func mergeOperators(r *roster.Roster, startIndex, endIndex int) *roster.Roster {
	for index := startIndex; index < endIndex; index++ {
		r.Relays[index].Operator = "large"
	}
	return r
}

func excludeRange(relayCount, startIndex, endIndex int) []bool {
	included := slices.Repeat([]bool{true}, relayCount)
	clear(included[startIndex:endIndex])
	return included
}

func checkWithThresholds(m *measurement.Measurement, r *roster.Roster, included []bool) error {
	thresholds, err := ComputeThresholds(m, r)
	if err != nil {
		return err
	}
	return CheckIncluded(m, r, thresholds, included)
}

func TestCheckIncludedAtEachBoundary(t *testing.T) {
	for name, test := range map[string]struct {
		roster                     *roster.Roster
		startIndex, maxAbsentCount int
		expectedText               string
	}{
		"all relays":            {newRoster(6500, 1500), 2000, 2405, "4094 of 6500 relays, expected at least 4095 (min_included_fraction 0.63)"},
		"quorum":                {mergeOperators(newRoster(100, 20), 20, 60), 50, 29, "70 of 100 relays, expected at least 71 (more than half"},
		"collusion of all":      {mergeOperators(newRoster(100, 20), 20, 90), 50, 14, "85 of 100 relays, expected at least 86 (more than half of the listed relays plus the 70"},
		"role fraction":         {newRoster(100, 20), 0, 8, "11 of 20 exit relays, expected at least 12 (min_role_fraction 0.6)"},
		"role collusion":        {newRoster(100, 5), 0, 0, "4 of 5 exit relays, expected at least 5 (3 more than the 2 that may collude"},
		"role largest operator": {mergeOperators(newRoster(100, 20), 8, 22), 0, 5, "expected at least 15 (3 more than the 12 that may collude"},
	} {
		t.Run(name, func(t *testing.T) {
			m := measurement.NewDefault()
			relayCount := len(test.roster.Relays)
			endIndex := test.startIndex + test.maxAbsentCount
			if err := checkWithThresholds(m, test.roster, excludeRange(relayCount, test.startIndex, endIndex)); err != nil {
				t.Error(err)
			}
			err := checkWithThresholds(m, test.roster, excludeRange(relayCount, test.startIndex, endIndex+1))
			assert.ExpectError(t, err, test.expectedText)
			if !errors.Is(err, ErrTooFewIncluded) {
				t.Errorf("error is %v, expected ErrTooFewIncluded", err)
			}
		})
	}
	assert.ExpectError(t, checkWithThresholds(measurement.NewDefault(), newRoster(10, 10), make([]bool, 9)), "9 entries")
}

func TestFractionsAreExact(t *testing.T) {
	m := measurement.NewDefault()
	m.Privacy.MinIncludedFraction, m.Privacy.MaxColludingFraction = "0.55", "0.07"
	thresholds, err := ComputeThresholds(m, newRoster(100, 100))
	if err != nil || thresholds[0].MinIncludedCount != 55 || thresholds[0].ColludingCount != 7 {
		t.Errorf("thresholds are %+v with error %v, expected 55 included and 7 colluding", thresholds, err)
	}
}

func TestOnlyNamedRolesHaveThresholds(t *testing.T) {
	m := newUnitMeasurement(1)
	r := newRoster(10, 0)
	if err := checkWithThresholds(m, r, excludeRange(10, 0, 0)); err != nil {
		t.Error(err)
	}
	m.Distincts = []measurement.Distinct{{Role: roster.Exit}}
	assert.ExpectError(t, checkWithThresholds(m, r, excludeRange(10, 0, 0)), "0 exit relays")
}

func TestCalibrateRefusesRosterTooSmall(t *testing.T) {
	for expectedText, r := range map[string]*roster.Roster{
		"lists 0 relays":                    newRoster(0, 0),
		"lists 1 relays":                    newRoster(1, 1),
		"lists 3 relays":                    newRoster(3, 3),
		"3 exit relays":                     newRoster(100, 3),
		"more than the 98 that may collude": mergeOperators(newRoster(100, 100), 0, 98),
	} {
		_, err := Calibrate(measurement.NewDefault(), r)
		assert.ExpectError(t, err, expectedText)
		if !errors.Is(err, ErrRosterTooSmall) {
			t.Errorf("error is %v, expected ErrRosterTooSmall", err)
		}
	}
}

func BenchmarkCheckIncluded(b *testing.B) {
	for _, relayCount := range []int{6500, 100_000} {
		b.Run(strconv.Itoa(relayCount), func(b *testing.B) {
			m := measurement.NewDefault()
			r := newRoster(relayCount, relayCount/4)
			included := excludeRange(relayCount, 0, 10)
			thresholds, err := ComputeThresholds(m, r)
			assert.RequireNoError(b, err)
			for b.Loop() {
				if err := CheckIncluded(m, r, thresholds, included); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestEarlierFormatsKeepTheirThresholds(t *testing.T) {
	for version, expected := range map[int]int{1: 71, 2: 73, 3: 73, 4: 86} {
		thresholds, err := ComputeThresholdsOfFormat(version, measurement.NewDefault(), mergeOperators(newRoster(100, 20), 20, 90))
		if err != nil || thresholds[0].MinIncludedCount != expected {
			t.Errorf("format %d has the thresholds %+v and the error %v, expected %d relays", version, thresholds, err, expected)
		}
	}
}

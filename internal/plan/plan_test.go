package plan

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

func newRoster(relayCount int) *roster.Roster {
	r := &roster.Roster{}
	for index := range relayCount {
		r.Relays = append(r.Relays, roster.Relay{Operator: strconv.Itoa(index), Roles: roster.GuardAndExit, Weight: 1})
	}
	return r
}

// computePlan returns the plan and its table, with single spaces between cells.
func computePlan(t *testing.T, m *measurement.Measurement, relayCount int) (*Plan, string) {
	t.Helper()
	p, err := Compute(m, newRoster(relayCount), 6)
	if err != nil {
		t.Fatal(err)
	}
	return p, renderTable(t, p)
}

func renderTable(t *testing.T, p *Plan) string {
	t.Helper()
	var table strings.Builder
	_, jsonErr := json.Marshal(p) // fails on NaN and infinity
	if err := errors.Join(jsonErr, p.WriteTable(&table)); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(table.String()), " ")
}

func TestTwentyUnitStatisticsNeedSigma94(t *testing.T) {
	m := measurement.NewDefault()
	m.Statistics = nil
	m.Distincts = nil
	for index := range 20 {
		m.Statistics = append(m.Statistics, measurement.Statistic{Name: "s" + strconv.Itoa(index), UserBound: 1, BudgetWeight: "1"})
	}
	m.Statistics = append(m.Statistics, measurement.NewRejectedEventsStatistic(1))
	p, table := computePlan(t, m, 6500)
	if s := p.Statistics[0]; math.Abs(s.SigmaRequired-93.55) > 0.01 || s.SigmaExpected != math.Sqrt(4*6500) || s.RelativeError != nil {
		t.Errorf("statistic is %+v, expected sigma 93.55 required and 161.2 at the floor", s)
	}
	assert.ExpectText(t, table, "s0 1 93.6 161 -", "1.72 (floor)", "Set expected_total")
}

func TestDefaultMeasurementPlan(t *testing.T) {
	m := measurement.NewDefault().EnableAudit()
	p, table := computePlan(t, m, 6500)
	s := p.Statistics[1]
	if factor := s.SigmaExpected / s.SigmaRequired; math.Abs(factor-math.Sqrt(6500.0/4420)) > 1e-6 ||
		*s.RelativeError != s.SigmaExpected/m.Statistics[1].ExpectedTotal.ToFloat() {
		t.Errorf("statistic is %+v with slice factor %g, expected 1.213", s, factor)
	}
	if relativeError := *p.Distincts[0].RelativeError; relativeError < 0.014 || relativeError > 0.0152 {
		t.Errorf("relative error of the distinct count is %g, expected 0.0147", relativeError)
	}
	assert.ExpectText(t, table, "relays 6500 1625 4095 2405 6045 120", "guard relays 6500 1625 3900 2600 6045 66000", "3% 1.19 1.19 1.19 1.4", "30% 1.84 1.84 1.84 8.9", "1 round 1 0.8", "30 days 30 ", "365 days 365 ")
}

func TestSuggestedWeightsEqualizeErrorsWhenAdopted(t *testing.T) {
	m := measurement.NewDefault()
	m.Statistics[0].ExpectedTotal = ""
	m.Statistics[3].SmallestBin = "1e+09"
	p, _ := computePlan(t, m, 100)
	for index, s := range p.Statistics {
		if s.SuggestedWeight != nil {
			m.Statistics[index].BudgetWeight = measurement.NewDecimal(*s.SuggestedWeight)
		}
	}
	adopted, _ := computePlan(t, m, 100)
	for index, s := range adopted.Statistics {
		if hasKnownBin := index == 3 || s.CounterCount == 1 && s.RelativeError != nil; !hasKnownBin {
			if ratio := s.SigmaRequired / p.Statistics[index].SigmaRequired; math.Abs(ratio-1) > 0.005 {
				t.Errorf("%s: sigma changed by the factor %g, although its smallest bin is unknown", s.Name, ratio)
			}
			continue
		}
		promised := *p.Statistics[index].SuggestedRelativeError
		common := adopted.Statistics[3].SigmaExpected / 1e9
		if *s.BinRelativeError != promised || math.Abs(promised/common-1) > 0.01 {
			t.Errorf("%s: relative error is %g, expected %g and about %g", s.Name, *s.BinRelativeError, promised, common)
		}
	}
}

func TestPrivacyLossCountsEveryRound(t *testing.T) {
	m := measurement.NewDefault()
	m.Schedule.RoundDuration = 7 * time.Hour
	p, _ := computePlan(t, m, 10)
	if expected := (PrivacyLoss{30, 103, privacy.ComposeEpsilon(m, 103)}); p.PrivacyLoss[0] != expected {
		t.Errorf("privacy loss is %+v, expected %+v", p.PrivacyLoss[0], expected)
	}
}

func TestSmallSketchIsReportedAsSaturated(t *testing.T) {
	m := measurement.NewDefault()
	m.Distincts[0].Bits = 256
	_, table := computePlan(t, m, 6500)
	assert.ExpectText(t, table, "saturated no estimate")
}

func TestGroupsHaveTheirOwnErrors(t *testing.T) {
	m, err := measurement.Load("../../examples/measurements/users-by-country.toml")
	assert.RequireNoError(t, err)
	m.Distincts[0].ExpectedTotals["xb"] = "499000"
	p, table := computePlan(t, m, 6500)
	// A group of n identifiers has an error of at least 8.7 / sqrt(n).
	if d := p.Distincts[0]; d.AccurateGroupCount != 2 || *d.Groups[2].RelativeError < 0.275 || *d.Groups[2].RelativeError > 0.4 || *d.RelativeError > 0.01 {
		t.Errorf("expected two accurate groups, about 30%% for 1,000 identifiers, and a total within 1%%: %s", table)
	}
	if sudden, lasting := p.Outages.Rows[3], p.Outages.LastingRows[3]; *lasting.DistinctErrors[0] > 0.7**sudden.DistinctErrors[0] {
		t.Errorf("adapting to 15%% of missing relays takes the error from %g to %g", *sudden.DistinctErrors[0], *lasting.DistinctErrors[0])
	}
	assert.ExpectText(t, table, "2 of 3 have an error within 10%", "other 1000 ")
	m.Distincts[0].GroupBy = "address"
	_, table = computePlan(t, m, 6500)
	assert.ExpectText(t, table, "no total")
}

// Of four guards, all must be included.
func TestOutageWithholdsOnlyTheSmallRole(t *testing.T) {
	m := measurement.NewDefault()
	r, err := BuildRoster(100, m.ListSegmentRoles(), map[string]int{"guard": 4})
	assert.RequireNoError(t, err)
	p, err := Compute(m, r, 6)
	assert.RequireNoError(t, err)
	for _, row := range slices.Concat(p.Outages.Rows, p.Outages.LastingRows) {
		var expected []string
		if row.MissingFraction >= 0.15 && row.IsPublished {
			expected = []string{"guard_circuits", "guard_connections", "guard_clients"}
		}
		if row.IsPublished != (row.MissingFraction <= 0.37) || !slices.Equal(row.Withheld, expected) {
			t.Errorf("the row is %+v, expected a result up to 37%% missing that withholds %q", row, expected)
		}
	}
	assert.ExpectText(t, renderTable(t, p), "15% 1.44 withheld 1.44 withheld 30%", "40% no result")
}

func TestComparisonMatchesByName(t *testing.T) {
	m := measurement.NewDefault()
	p, _ := computePlan(t, m, 6500)
	m.Statistics[0].Name = "renamed"
	m.Statistics[1].UserBound *= 2
	other, _ := computePlan(t, m, 6500)
	p.AddComparison(other)
	rows := p.Comparison.Rows
	if first, last := rows[0], rows[len(rows)-1]; first.OtherSigma != nil || last.Sigma != nil || *last.OtherSigma != *first.Sigma {
		t.Errorf("rows are %+v and %+v, expected a removed and an added statistic of equal sigma", first, last)
	}
	assert.ExpectText(t, renderTable(t, p), formatNumber(rows[1].OtherSigma)+" 2 sigma of", "sigma of renamed -", "epsilon of 1 round 0.8 0.8 1")
}

func TestNetworkErrorFollowsTheWeights(t *testing.T) {
	m := measurement.NewDefault()
	m.Statistics[1].ExpectedTotal = "1000"
	unweighted, table := computePlan(t, m, 6500)
	if e := unweighted.Statistics[0].NetworkError; e.DropoutAbove != nil || e.Dominant != "unknown" {
		t.Errorf("error without weights is %+v, expected none", e)
	}
	assert.ExpectText(t, table, "exit_circuits no weights", "Warning: without unequal weights")
	previous := 0.0
	for _, skew := range []float64{0.8, 1, 1.3} {
		r := newRoster(6500)
		for index := range r.Relays {
			r.Relays[index].Weight = uint64(1e9 * math.Pow(float64(index+1), -skew))
		}
		p, err := Compute(m, r, 6)
		assert.RequireNoError(t, err)
		e := p.Statistics[0].NetworkError
		if *e.DropoutAbove <= previous || *e.DropoutBelow != 0.03 || e.Dominant != "dropouts" || p.Statistics[1].NetworkError.Dominant != "noise" {
			t.Errorf("skew %g: the upper error is %g after %g, and %s dominates", skew, *e.DropoutAbove, previous, e.Dominant)
		}
		previous = *e.DropoutAbove
		assert.ExpectText(t, renderTable(t, p), "exit_circuits -3% +")
	}
}

func BenchmarkCompute100000Relays(b *testing.B) {
	m := measurement.NewDefault()
	r := newRoster(100_000)
	for b.Loop() {
		if _, err := Compute(m, r, 6); err != nil {
			b.Fatal(err)
		}
	}
}

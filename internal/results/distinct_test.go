package results_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// buildMeasuredView returns a round of ten relays with unequal weights. editRoster may be nil.
func buildMeasuredView(t *testing.T, definitions string, outcome protocoltest.Outcome, editRoster func(*roster.Roster)) *results.View {
	t.Helper()
	builder := protocoltest.NewBuilder("Kalvane", 2, 10)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Weight = uint64(25 + 10*index)
	}
	if editRoster != nil {
		editRoster(builder.Roster)
	}
	var err error
	builder.Measurement, err = measurement.Parse("test.toml", []byte("privacy = {epsilon = 0.3, delta = 1e-11}\n"+definitions))
	assert.RequireNoError(t, err)
	view, err := results.VerifyResult(builder.Generations, builder.BuildPublication(t, firstRound, outcome).Encoded)
	assert.RequireNoError(t, err)
	return view
}

// buildTransportView returns a round whose distinct count has no total.
func buildTransportView(t *testing.T, expectedTotal int, counts ...float64) *results.View {
	return buildMeasuredView(t, fmt.Sprintf(`[[distinct]]
name = "clients"
event = "connection"
field = "client"
epsilon = 4
expected_total = %d
group_by = "transport"
values = ["a", "b", "c", "d", "e"]
`, expectedTotal), protocoltest.Outcome{GroupCounts: map[string][]float64{"clients": counts}}, nil)
}

func TestGroupsThatAreImplausibleOnlyTogetherHaveNoInterval(t *testing.T) {
	for count, isImplausible := range map[float64]bool{10_000: false, 90_000: true} {
		view := buildTransportView(t, 450_000, count, count, count, count, count)
		view.Round.Measurement.Distincts[0].ExpectedTotal = "1000"
		group := view.BuildDocument().Distinct[0]
		if group.Implausible != isImplausible || (group.Low == nil) != isImplausible || (group.High == nil) != isImplausible {
			t.Errorf("a group of %.0f is %+v, expected implausible and without an interval: %t", count, group, isImplausible)
		}
		if figure := view.FindStatistic("clients").BuildFigure(0); figure.Quantity == "unknown" {
			t.Errorf("a group of %.0f is shown as unknown, expected its value", count)
		}
	}
}

func TestAnomalousGroupWithoutATotalIsReportedFromATenthOfAllGroups(t *testing.T) {
	for count, expected := range map[float64]string{7000: "", 20_000: "clients b"} {
		view := buildTransportView(t, 120_000, 119_000, count)
		for range 3 {
			view.Recent = append(view.Recent, buildTransportView(t, 120_000, 119_000, 1000))
		}
		statistic := view.FindStatistic("clients")
		if actual := statistic.FindAnomaly(); actual != expected || !statistic.CompareBin(1).IsAnomalous {
			t.Errorf("a rise from 1,000 to %.0f is reported as %q, expected an anomalous bin and %q", count, actual, expected)
		}
	}
}

func TestMissingRelayOfWeightZeroMakesADistinctCountPartial(t *testing.T) {
	outcome := protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{0: protocol.NoReport}}
	view := buildWeightedView(t, func(r *roster.Roster) { r.Relays[0].Weight = 0 }, outcome)
	if !view.FindStatistic("guard_clients").GetValue(0).IsPartial {
		t.Error("guard_clients is not partial, although a guard is excluded")
	}
}

func TestIntervalKeepsTheDigitsOfALargeTotal(t *testing.T) {
	const total = 1<<60 + 101
	view := buildMeasuredView(t, "[[statistic]]\nname = 'a'\nevent = 'a'\nuser_bound = 1", protocoltest.Outcome{Counts: map[string][]int64{"a": {total}}}, nil)
	cells := strings.Split(strings.Split(formatView(t, view, results.FormatCSV), "\n")[1], ",")
	// Without missing relays, network_low and network_high cover only the noise too.
	if cells[15] != cells[13] || cells[16] != cells[14] {
		t.Errorf("low and high of %d are %s, expected %s", total, cells[15:17], cells[13:15])
	}
}

package results_test

import (
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// buildWeightedView returns a round of ten relays with the weights 25, 35, ..., 115, which add up to 700.
func buildWeightedView(t *testing.T, editRoster func(*roster.Roster), outcome protocoltest.Outcome) *results.View {
	builder := protocoltest.NewBuilder("Kalvane", 2, 10)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Weight = uint64(25 + 10*index)
	}
	editRoster(builder.Roster)
	view, err := results.VerifyResult(builder.Generations, builder.BuildPublication(t, firstRound, outcome).Encoded)
	assert.RequireNoError(t, err)
	return view
}

func TestUnlistedWeightCountsInCoverageAndEstimateButNotInNoise(t *testing.T) {
	var sigmas []float64
	for scope, test := range map[results.Scope]struct {
		unlisted           roster.RoleWeights
		coverage, estimate float64
	}{
		results.ScopeRoster:  {nil, 1, 700e6},
		results.ScopeNetwork: {roster.RoleWeights{{Weight: 900}, {Role: roster.Exit, Weight: 300}}, 0.7, 1000e6},
	} {
		outcome := protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {700e6}}}
		view := buildWeightedView(t, func(r *roster.Roster) { r.UnlistedWeights = test.unlisted }, outcome)
		document := view.BuildDocument()
		counter := document.Counters[0]
		if document.Scope != scope || !maps.Equal(document.Coverage, results.DocumentCoverage{"guard": 1, "exit": test.coverage}) {
			t.Errorf("scope is %s with coverage %v, expected %s with %v of the exits", document.Scope, document.Coverage, scope, test.coverage)
		}
		isWide := float64(*counter.NetworkHigh) > 1.3*test.estimate
		if *counter.NetworkEstimate != int64(test.estimate) || *counter.NetworkLow >= 700e6 || isWide != (scope == results.ScopeNetwork) {
			t.Errorf("%s: estimate is %d (%d to %d), expected %v",
				scope, *counter.NetworkEstimate, *counter.NetworkLow, *counter.NetworkHigh, test.estimate)
		}
		var table strings.Builder
		assert.RequireNoError(t, view.Write(&table, results.FormatTable, false))
		if strings.Contains(table.String(), "whole network") != (scope == results.ScopeNetwork) {
			t.Errorf("the table misstates the scope %s:\n%s", scope, &table)
		}
		sigmas = append(sigmas, counter.Sigma)
	}
	if sigmas[0] != sigmas[1] {
		t.Errorf("sigmas are %v, expected equal ones", sigmas)
	}
}

func TestEachRoleIsExtrapolatedByItsOwnWeights(t *testing.T) {
	view := buildWeightedView(t, func(r *roster.Roster) { r.Relays[1].RoleWeights = roster.RoleWeights{{Role: roster.Guard}} },
		protocoltest.Outcome{
			Counts: map[string][]int64{"guard_circuits": {950}, "exit_circuits": {950}}, Excluded: map[int]protocol.Inclusion{1: protocol.NoReport},
		})
	if coverage := view.BuildDocument().Coverage; coverage["guard"] != 1 || math.Abs(coverage["exit"]-0.95) > 1e-12 {
		t.Errorf("coverage is %+v, expected 1 of the guards and 0.95 of the exits", coverage)
	}
	for name, expected := range map[string]int64{"guard_circuits": 950, "exit_circuits": 1000} {
		if interval := view.FindStatistic(name).GetValue(0).Network; interval.Value != expected {
			t.Errorf("%s of 950 is extrapolated to %d, expected %d", name, interval.Value, expected)
		}
	}
}

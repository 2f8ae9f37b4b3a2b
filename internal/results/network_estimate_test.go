package results_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
)

// buildView returns a round of ten relays. Relay 0 has firstWeight, and the others otherWeight.
func buildView(t *testing.T, firstWeight, otherWeight uint64, outcome protocoltest.Outcome) *results.View {
	builder := protocoltest.NewBuilder("Kalvane", 2, 10)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Weight = otherWeight
	}
	builder.Roster.Relays[0].Weight = firstWeight
	view, err := results.VerifyResult(builder.Generations, builder.BuildPublication(t, firstRound, outcome).Encoded)
	assert.RequireNoError(t, err)
	return view
}

func TestNetworkEstimateOfARoundWithoutItsBusiestRelay(t *testing.T) {
	const published = 900_000_000
	for name, test := range map[string]struct {
		firstWeight, otherWeight uint64
		// The interval must contain published and trueTotal. A warning means that there is no estimate.
		expectedEstimate, trueTotal int64
		warning                     string
	}{
		"exact weights":        {9, 1, 2 * published, 2 * published, ""},
		"half of its weight":   {9, 2, 1.5 * published, 2 * published, ""},
		"weight 0":             {0, 1, published, 1.02 * published, ""},
		"no weights":           {1, 1, 0, 0, "the roster has no weights"},
		"equal placeholders":   {1e12 + 1, 1e12 + 1, 0, 0, "or equal ones"},
		"only it has a weight": {1, 0, 0, 0, "every included relay has weight 0"},
	} {
		view := buildView(t, test.firstWeight, test.otherWeight, protocoltest.Outcome{
			Counts: map[string][]int64{"exit_circuits": {published}}, Excluded: map[int]protocol.Inclusion{0: protocol.NoReport},
		})
		counter := view.BuildDocument().Counters[0]
		if test.warning != "" {
			assert.ExpectText(t, view.FormatRound(), "No network estimate for the counters of guard relays, exit relays, all relays", test.warning)
			if counter.NetworkEstimate != nil || counter.NetworkLow != nil || counter.NetworkHigh != nil {
				t.Errorf("%s: counter has a network estimate, expected none", name)
			}
		} else if *counter.NetworkEstimate != test.expectedEstimate || *counter.NetworkLow >= published || *counter.NetworkHigh < test.trueTotal || len(view.ListWarnings()) > 0 {
			t.Errorf("%s: estimate is %d (%d to %d), expected %d", name, *counter.NetworkEstimate, *counter.NetworkLow, *counter.NetworkHigh, test.expectedEstimate)
		}
	}
}

func TestNetworkEstimateOfACompleteRoundIsItsTotal(t *testing.T) {
	view := buildView(t, 1, 1, protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {-7}, "exit_streams": {-1 << 60}, "exit_bytes": {1<<53 + 1}}})
	assert.ExpectText(t, view.FormatRound(), "100.0% of guard relays")
	for _, counter := range view.BuildDocument().Counters {
		margin := int64(math.Ceil(1.96 * counter.Sigma))
		if counter.Implausible != (counter.NetworkEstimate == nil) {
			t.Fatalf("%+v has an estimate although it is implausible, or lacks one", counter)
		} else if !counter.Implausible && (*counter.NetworkEstimate != counter.Value || *counter.NetworkLow != counter.Value-margin || *counter.NetworkHigh != counter.Value+margin) {
			t.Fatalf("%s is %d (%d to %d), expected %d ± %d", counter.Statistic, *counter.NetworkEstimate, *counter.NetworkLow, *counter.NetworkHigh, counter.Value, margin)
		}
	}
}

func TestSharesRestOnTheMostPreciseTotal(t *testing.T) {
	const total = 1_000_000_000
	counts := map[string][]int64{"exit_streams": {total}, "exit_streams_by_port_class": {total}, "exit_streams_by_bytes_read": {total}}
	// The noise of the empty bins adds up to 1% of the total.
	counts["exit_streams_by_port"] = append([]int64{0.854 * total, 0.146 * total}, slices.Repeat([]int64{-total / 90_000}, 900)...)
	view := buildView(t, 1, 1, protocoltest.Outcome{Counts: counts})
	statistic := view.FindStatistic("exit_streams_by_port")
	if base := view.FindShareBase(statistic); !strings.HasPrefix(base.FormatShare(statistic.GetValue(1)), "14.6%") || base.FormatShare(statistic.GetValue(2)) != "" {
		t.Errorf("shares are %q and %q, expected 14.6%% and none", base.FormatShare(statistic.GetValue(1)), base.FormatShare(statistic.GetValue(2)))
	}

	// The same counts near the noise: the bins stand out, but their sum does not.
	sigma := int64(statistic.Sigma)
	view = buildView(t, 1, 1, protocoltest.Outcome{Counts: map[string][]int64{"exit_streams": {50 * sigma}, "exit_streams_by_port": {44 * sigma, 11 * sigma}}})
	statistic = view.FindStatistic("exit_streams_by_port")
	base := view.FindShareBase(statistic)
	assert.ExpectText(t, base.FormatShare(statistic.GetValue(0))+", "+base.FormatShare(statistic.GetValue(1)), "80% ± ", ", 20% ± 4")
	view.KeepStatistics([]string{statistic.Name})
	if share := view.FindShareBase(statistic).FormatShare(statistic.GetValue(0)); share != "" {
		t.Errorf("share of an imprecise total is %q, expected none", share)
	}
}

func TestHistogramIsNoShareBaseOfOtherStatistics(t *testing.T) {
	sigma := int64(buildView(t, 1, 1, protocoltest.Outcome{}).FindStatistic("exit_streams_by_port").Sigma)
	// A tenth of the events lack the histogram's field, which is within the noise of the sum of all ports.
	view := buildView(t, 1, 1, protocoltest.Outcome{Counts: map[string][]int64{
		"exit_streams_by_port": {500 * sigma, 500 * sigma}, "exit_streams_by_bytes_read": {900 * sigma},
	}})
	view.KeepStatistics([]string{"exit_streams_by_port", "exit_streams_by_bytes_read"})
	quarter := results.Value{Interval: results.Interval{Estimate: float64(250 * sigma)}, Sigma: float64(sigma)}
	assert.ExpectText(t, view.FindShareBase(view.FindStatistic("exit_streams_by_port")).FormatShare(quarter), "25.0% ± 1.6")

	view = buildView(t, 1, 1, protocoltest.Outcome{Counts: map[string][]int64{"exit_streams": {1000 * sigma}, "exit_streams_by_bytes_read": {990 * sigma}}})
	histogram := view.FindStatistic("exit_streams_by_bytes_read")
	assert.ExpectText(t, view.FindShareBase(histogram).FormatShare(histogram.GetValue(0)), "100")
}

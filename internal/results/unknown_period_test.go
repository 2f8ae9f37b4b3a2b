package results_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestUnknownPeriodIsNotCalledNotRun(t *testing.T) {
	collector := webtest.NewCollector(3, 10)
	collector.SetRound(firstRound, ledger.Aborted, "")
	collector.SetRound(firstRound+2*webtest.Day, ledger.Aborted, "")
	collector.SetRound(firstRound+4*webtest.Day, ledger.Aborted, "")
	collector.EditRound(firstRound+4*webtest.Day, func(round *ledger.RoundInfo) {
		round.FollowsUnknownPeriod = true
		round.PrecedesUnknownPeriod = true
	})
	client := newClient(t, collector.StartServer(t), collector)
	var warnings strings.Builder
	options := results.SeriesOptions{Format: results.FormatCSV, Warnings: &warnings}
	if _, err := writeSeries(t, client, 3, options); err != nil || warnings.Len() > 0 {
		t.Errorf("a series before the unknown period gives the error %v and the warning %q", err, warnings.String())
	}
	output, err := writeSeries(t, client, 6, options)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, warnings.String(), "may lack published rounds")
	for day, state := range map[string]string{"07": "not_run", "09": "unknown", "11": "unknown"} {
		assert.ExpectText(t, output, "2025-01-"+day+"T00:00:00Z,,,,,,,missing,"+state+",")
	}
	err = client.ExplainError(t.Context(), firstRound+3*webtest.Day, results.ErrNotPublished)
	if errors.Is(err, results.ErrNotPublished) || !strings.Contains(err.Error(), "is unknown") {
		t.Errorf("the error for a round of the unknown period is %v", err)
	}
}

func TestLateDisputeReachesReaders(t *testing.T) {
	collector := webtest.NewCollector(3, 10)
	collector.Publish(t, firstRound, collector.DrawOutcome(firstRound))
	collector.EditRound(firstRound, func(round *ledger.RoundInfo) { round.LateDisputedCount = 2 })
	client := newClient(t, collector.StartServer(t), collector)
	output, err := writeSeries(t, client, 1, results.SeriesOptions{Format: results.FormatCSV})
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, ",published,disputed,")
	latest, err := client.FetchLatestResult(t.Context())
	assert.RequireNoError(t, err)
	named, err := client.FetchResult(t.Context(), firstRound)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, client.AddLateDisputes(t.Context(), named))
	for _, view := range []*results.View{latest, named} {
		assert.ExpectText(t, strings.Join(view.ListWarnings(), " "), "Disputed: 2 of the included relays")
	}
}

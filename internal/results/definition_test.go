package results_test

import (
	"encoding/csv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestSeriesMarksEachChangeOfMeaningAndNoOther(t *testing.T) {
	const name, allBins = "exit_streams_by_port_class", "interactive p2p web other"
	for change, test := range map[string]struct {
		changedBins string
		edit        func(*protocoltest.Builder)
	}{
		"epsilon":  {"", func(b *protocoltest.Builder) { b.Measurement.Privacy.Epsilon = "0.1" }},
		"weights":  {"", func(b *protocoltest.Builder) { b.Roster.Relays[0].Weight++ }},
		"class":    {"p2p other", func(b *protocoltest.Builder) { b.Measurement.Statistics[3].Classes[1].Members.Strings = []string{"x"} }},
		"sum":      {allBins, func(b *protocoltest.Builder) { b.Measurement.Statistics[3].Sum = []string{"bytes_read"} }},
		"duration": {allBins, func(b *protocoltest.Builder) { b.Measurement.Schedule.RoundDuration = 12 * time.Hour }},
		"scope":    {allBins, func(b *protocoltest.Builder) { b.Roster.UnlistedWeights = roster.RoleWeights{{}} }},
	} {
		collector := webtest.NewCollector(2, 10)
		collector.Publish(t, firstRound, protocoltest.Outcome{})
		test.edit(collector.Builder)
		second := collector.Publish(t, firstRound+webtest.Day, protocoltest.Outcome{}).Round
		client := newClient(t, collector.StartServer(t), collector)
		text, err := writeSeries(t, client, 2, results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{name}})
		assert.RequireNoError(t, err)
		records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
		assert.RequireNoError(t, err)
		var changedBins []string
		for index, record := range records[5:9] {
			if expected := protocol.RoundID(second.Times.End).Time().Format(time.RFC3339); record[17] != expected {
				t.Errorf("%s: end is %s, expected %s", change, record[17], expected)
			}
			if record[18] != records[1+index][18] {
				changedBins = append(changedBins, record[3])
			}
		}
		table, err := writeSeries(t, client, 2, results.SeriesOptions{Format: results.FormatTable, Statistics: []string{name}})
		assert.RequireNoError(t, err)
		if strings.Join(changedBins, " ") != test.changedBins || strings.Contains(table, "changes here") != (test.changedBins != "") {
			t.Errorf("%s changes the definitions of %q, expected %q; the table is:\n%s", change, changedBins, test.changedBins, table)
		}
	}
}

func TestTableMarksARatioWhoseScopeChangesWithTheIncludedRelays(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	var err error
	collector.Measurement, err = measurement.Parse("test.toml", []byte(`privacy = {epsilon = 0.3, delta = 1e-11}
statistic = [{ name = "streams", event = "a", role = "exit", user_bound = 1 }]
distinct = [{ name = "clients", event = "b", role = "guard", field = "client", epsilon = 4, expected_total = 50_000 }]
ratio = [{ name = "ratio", numerator = "streams", denominator = "clients" }]`))
	assert.RequireNoError(t, err)
	for index := range collector.Roster.Relays {
		collector.Roster.Relays[index].Weight = uint64(25 + 10*index)
	}
	collector.Roster.UnlistedWeights = roster.RoleWeights{{Weight: 900}, {Role: roster.Exit, Weight: 900}, {Role: roster.Guard}}
	for index, excluded := range []map[int]protocol.Inclusion{nil, {1: protocol.NoReport}, nil} {
		collector.Publish(t, firstRound+protocol.RoundID(index)*webtest.Day, protocoltest.Outcome{
			Counts: map[string][]int64{"streams": {200_000}}, DistinctCounts: map[string]float64{"clients": 50_000}, Excluded: excluded,
		})
	}
	table, err := writeSeries(t, newClient(t, collector.StartServer(t), collector), 3, results.SeriesOptions{Format: results.FormatTable, Statistics: []string{"ratio"}})
	if err != nil || strings.Count(table, "-- ratio: ") != 2 {
		t.Errorf("the error is %v, expected none and two changes of the ratio in:\n%s", err, table)
	}
}

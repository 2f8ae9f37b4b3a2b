package results_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

const ratioMeasurement = `privacy = { epsilon = 1, delta = 1e-9 }
statistic = [
  { name = "users", event = "request", role = "guard", user_bound = 1, unit = "users", scale = 0.1 },
  { name = "streams", event = "stream", role = "exit", user_bound = 1 },
  { name = "web", event = "stream", role = "exit", user_bound = 1, where.port = ["80"] },
  { name = "sites", event = "stream", role = "exit", user_bound = 1, group_by = "host", match = "suffix", values = ["a.org", "b.org"] },
]
ratio = [
  { name = "site_share", numerator = "sites", denominator = "streams", unit = "percent", scale = 100 },
  { name = "streams_per_user", numerator = "streams", denominator = "users" },
]
`

// buildRatioView returns a round of 20 guards and 20 exits with the weights 1 to 20. The exit of weight 20 is missing.
func buildRatioView(t *testing.T, text string, userCount int64) *results.View {
	builder := protocoltest.NewBuilder("test", 2, 40)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Roles = []roster.RoleSet{roster.Guard, roster.Exit}[index/20]
		builder.Roster.Relays[index].Weight = uint64(index%20 + 1)
	}
	var err error
	builder.Measurement, err = measurement.Parse("m.toml", []byte(text))
	assert.RequireNoError(t, err)
	publication := builder.BuildPublication(t, firstRound, protocoltest.Outcome{
		Counts:   map[string][]int64{"users": {userCount}, "streams": {19e6}, "sites": {95e5, 475e4, 475e4}},
		Excluded: map[int]protocol.Inclusion{39: protocol.NoReport},
	})
	view, err := results.VerifyResult(builder.Generations, publication.Encoded)
	assert.RequireNoError(t, err)
	return view
}

func formatView(t *testing.T, view *results.View, format results.Format) string {
	var output strings.Builder
	assert.RequireNoError(t, view.Write(&output, format, true))
	return output.String()
}

func TestRatioExtrapolatesOnlyOperandsOfDifferentRoles(t *testing.T) {
	view := buildRatioView(t, ratioMeasurement, 1e6)
	if share := view.FindStatistic("site_share").GetValue(1); share.Estimate != 0.25 || share.High > 0.2501 || !share.IsPartial {
		t.Errorf("share is %+v, expected 0.25 of the included relays", share)
	}
	// The missing exit has carried nothing, or by its weight 2 million streams.
	if ratio := view.FindStatistic("streams_per_user").GetValue(0); ratio.Estimate != 21 || ratio.Low > 19 || ratio.High < 23 || ratio.IsPartial {
		t.Errorf("ratio is %+v, expected 21 in an interval from 19 on", ratio)
	}
}

func TestOnlyTheTableScalesValues(t *testing.T) {
	view := buildRatioView(t, ratioMeasurement, 1e6)
	assert.ExpectText(t, formatView(t, view, results.FormatTable), " 100,000.0 users ", " 1,000,000 ", "included relays only: 25.0000", " 210 ")
	assert.ExpectText(t, formatView(t, view, results.FormatCSV), ",users,,1000000,", ",site_share,b.org,0.25,,", ",streams_per_user,,21,,")
	assert.ExpectText(t, formatView(t, view, results.FormatJSON), `"statistic":"site_share","bin":"a.org","kind":"ratio","value":0.5,"low":0.49`,
		`{"name":"streams_per_user","description":"","unit":"","scale":10}`)
}

func TestRatioOfAnUnusableDenominatorIsUnknown(t *testing.T) {
	for _, userCount := range []int64{0, 5, -5, math.MinInt64 / 2} {
		view := buildRatioView(t, ratioMeasurement, userCount)
		view.KeepStatistics([]string{"streams_per_user"})
		assert.ExpectText(t, formatView(t, view, results.FormatJSON), `"value":null,"low":null,"high":null`)
		assert.ExpectText(t, formatView(t, view, results.FormatCSV), ",streams_per_user,,,,", fmt.Sprint(userCount < -5, ",,,,,,2025"))
		assert.ExpectText(t, view.FindStatistic("streams_per_user").BuildFigure(0).FormatText(), "unknown")
	}
}

func TestWithheldStatisticHasNoValueInAnyFormat(t *testing.T) {
	view := buildRatioView(t, ratioMeasurement, 0)
	view.Totals.Withheld = roster.Guard
	document := view.BuildDocument()
	if fmt.Sprint(document.Withheld) != "[users streams_per_user]" || document.Counters[0].Statistic != "streams" || len(document.Derived) != 3 {
		t.Errorf("document has a withheld value, or does not name it: %+v", document)
	}
	view.KeepStatistics([]string{"users"})
	const row = "20250106T000000Z,2025-01-06T00:00:00Z,users,,,,,,missing,withheld,too few guard relays are included,,,,,,,2025-01-07T00:00:00Z,\n"
	if text := formatView(t, view, results.FormatCSV); text != results.CSVHeader+row {
		t.Errorf("CSV is %s, expected only the row %s", text, row)
	}
	assert.ExpectText(t, strings.Join(strings.Fields(formatView(t, view, results.FormatTable)), " "), "Withheld: users.", "users withheld - | - - -")
}

func TestDefinitionsFollowFiltersAndLongerSuffixes(t *testing.T) {
	before := buildRatioView(t, ratioMeasurement, 1e6)
	for edit, expected := range map[[2]string]string{
		{"scale = 0.1", "scale = 0.2"}:        "",
		{`["80"]`, `["80", "443"]`}:           "web/",
		{`"b.org"]`, `"b.org", "www.a.org"]`}: "sites/a.org sites/other site_share/a.org site_share/other",
		{`"request"`, `"fetch"`}:              "users/ streams_per_user/",
	} {
		after := buildRatioView(t, strings.Replace(ratioMeasurement, edit[0], edit[1], 1), 1e6)
		var changed []string
		for _, statistic := range before.ListStatistics() {
			for index, bin := range statistic.ListBins {
				if other, otherIndex := after.FindValue(statistic.Name, bin); other.GetDefinition(otherIndex) != statistic.GetDefinition(index) {
					changed = append(changed, statistic.Name+"/"+bin)
				}
			}
		}
		if strings.Join(changed, " ") != expected {
			t.Errorf("%s changes the definitions of %q, expected %s", edit, changed, expected)
		}
	}
}

func TestRatioToGroupedDistinctCountsKeepsItsCoverage(t *testing.T) {
	const countryCount = 10
	collector := webtest.NewCollector(2, 20)
	collector.MeasureCountries(t, countryCount)
	collector.Measurement.Ratios[0] = measurement.Ratio{Name: "requests", Numerator: "users_by_country", Denominator: "clients_by_country"}
	var coveredCount, knownCount float64
	for id := firstRound; id < firstRound+300*webtest.Day; id += webtest.Day {
		outcome := collector.DrawCountries(id, countryCount, func(_, _ int) float64 { return 1 })
		publication := collector.BuildPublication(t, id, outcome)
		ratio := results.NewView(publication.Round, &publication.Result.Totals).FindStatistic("requests")
		for index := range countryCount {
			truth := float64(outcome.Counts["users_by_country"][index]) / outcome.GroupCounts["clients_by_country"][index]
			if value := ratio.GetValue(index); !math.IsNaN(value.Estimate) {
				knownCount++
				if value.Low <= truth && truth <= value.High {
					coveredCount++
				}
			}
		}
	}
	t.Logf("%g of %g known ratios contain the truth", coveredCount, knownCount)
	if knownCount < 2500 || math.Abs(coveredCount/knownCount-0.95) > 0.02 {
		t.Error("expected 93% to 97% of at least 2,500")
	}
}

func TestWithheldStatisticHasTheBinsOfItsMeasurement(t *testing.T) {
	const definitions = `statistic = [{ name = "sizes", event = "a", role = "exit", user_bound = 1, group_by = "bytes", edges = [0, 10], quantiles = [0.5] }]
distinct = [{ name = "clients", event = "b", role = "exit", field = "client", epsilon = 4, expected_total = 50_000, group_by = "kind", values = ["x"] }]
ratio = [{ name = "share", numerator = "sizes", denominator = "sizes" }]`
	for _, name := range []string{"sizes", "clients", "share"} {
		published, withheld := buildMeasuredView(t, definitions, protocoltest.Outcome{}, nil), buildMeasuredView(t, definitions, protocoltest.Outcome{}, nil)
		withheld.Totals.Withheld = roster.Exit
		published.KeepStatistics([]string{name})
		withheld.KeepStatistics([]string{name})
		selection := results.Selection{Bins: []string{"misspelled"}}
		for _, statistic := range published.ListStatistics() {
			for _, bin := range statistic.ListBins {
				selection.Bins = append(selection.Bins, bin)
			}
		}
		if absent := selection.Subtract(withheld).Bins; fmt.Sprint(absent) != "[misspelled]" || !withheld.FindStatistic(name).IsWithheld {
			t.Errorf("the withheld %s lacks the bins %q of %q, expected only the first", name, absent, selection.Bins)
		}
	}
}

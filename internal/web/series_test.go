package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// publishCountries publishes the rounds up to yesterday. In the last, ae is blocked from 04:00 on, and ak grows twentyfold.
func publishCountries(t testing.TB, countryCount int, roundCount protocol.RoundID) *webtest.Collector {
	collector := webtest.NewCollector(2, 100)
	collector.SkewWeights()
	collector.MeasureCountries(t, countryCount)
	for age := range roundCount {
		id := webtest.GetToday() - (age+1)*webtest.Day
		collector.Publish(t, id, collector.DrawCountries(id, countryCount, func(country, hour int) float64 {
			switch {
			case age == 0 && country == 4 && hour >= 4:
				return 0
			case age == 0 && country == 10:
				return 20
			}
			return 1
		}))
	}
	return collector
}

var nextLinkPattern = regexp.MustCompile(`^<(/v1/series\?.*)>; rel="next"$`)

// readSeries follows the Link headers from path.
func readSeries(t testing.TB, handler http.Handler, path string) (rows []map[string]any, pageCount int) {
	for ; path != ""; pageCount++ {
		response := getResponse(t, handler, path, http.StatusOK)
		var page []map[string]any
		assert.RequireNoError(t, json.Unmarshal(response.Body.Bytes(), &page))
		rows = append(rows, page...)
		path = nextLinkPattern.ReplaceAllString(response.Header().Get("Link"), "$1")
	}
	return rows, pageCount
}

func TestPagesOfASeriesHoldTheRowsOfTheCommand(t *testing.T) {
	collector := publishCountries(t, 30, 9)
	collector.SetRound(webtest.GetToday()-4*webtest.Day, ledger.Aborted, "too few relays")
	handler := web.NewHandler(collector.GetSource())
	client, err := results.NewClient(collector.StartServer(t), collector.Generations)
	assert.RequireNoError(t, err)
	defer client.Close()
	var output bytes.Buffer
	assert.RequireNoError(t, client.WriteSeries(t.Context(), &output, results.SeriesOptions{
		Format: results.FormatJSON, Statistics: []string{"hourly_requests", "mean_stream_bytes"}, To: webtest.GetToday().Time(),
	}))
	var expected []map[string]any
	assert.RequireNoError(t, json.Unmarshal(output.Bytes(), &expected))
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	// The second pass reads cached pages.
	for range 2 {
		rows, pageCount := readSeries(t, handler, "/v1/series?statistic=hourly_requests&statistic=mean_stream_bytes")
		if pageCount < 2 || len(rows) != 8*(31*24+1)+1 || fmt.Sprint(rows) != fmt.Sprint(expected) {
			t.Errorf("%d pages have %d rows, expected several pages with the command's %d", pageCount, len(rows), len(expected))
		}
	}
}

func TestSeriesSelectsStatisticsBinsAndPeriods(t *testing.T) {
	collector := publishCountries(t, 12, 4)
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	handler := web.NewHandler(collector.GetSource())
	second := webtest.GetToday() - 3*webtest.Day
	date := second.Time().Format("2006-01-02")
	for query, expected := range map[string]string{
		"statistic=exit_bytes&bin=&from=&to=":                                          "4 counter ,3 counter ,2 counter ,1 counter ",
		"statistic=users_by_country&bin=ac&bin=aa&bin=ac&from=" + date + "&to=" + date: "3 counter aa,3 counter ac",
		"statistic=guard_clients&statistic=mean_stream_bytes&to=" + second.String():    "4 distinct ,4 ratio ,3 distinct ,3 ratio ",
		"statistic=exit_streams_by_bytes_read&bin=0.5&from=" + date + "T09:30:00.250Z": "2 quantile 0.5,1 quantile 0.5",
		"statistic=&bin=ab%7C13:00:00&from=2001-01-01&to=" + date:                      "4 counter ab|13:00:00,3 counter ab|13:00:00",
		"statistic=exit_bytes&to=2001-01-01":                                           "",
		"statistic=exit_bytes&from=2999-01-01":                                         "",
	} {
		rows, _ := readSeries(t, handler, "/v1/series?"+query)
		var actual []string
		for _, row := range rows {
			id, err := protocol.ParseRoundID(row["round"].(string))
			assert.RequireNoError(t, err)
			actual = append(actual, fmt.Sprintf("%d %s %s", (webtest.GetToday()-id)/webtest.Day, row["kind"], row["bin"]))
		}
		if strings.Join(actual, ",") != expected {
			t.Errorf("%s has the ages, kinds and bins %q, expected %s", query, actual, expected)
		}
	}
	for query, expected := range map[string]string{
		"from=yesterday": `from is "yesterday"`, "from=2030-01-02&to=2030-01-01": "from 2030-01-02 is after to 2030-01-01", "name=x": `"name"`,
	} {
		requireText(t, getResponse(t, handler, "/v1/series?"+query, http.StatusBadRequest).Body.String(), expected)
	}
	for query, expected := range map[string]string{"statistic=exit_bytes&statistic=x": `statistic "x"`, "statistic=exit_bytes&bin=aa": `bin "aa"`} {
		requireText(t, getResponse(t, handler, "/v1/series?"+query, http.StatusNotFound).Body.String(), expected)
	}
	if records := readHistory(t, handler, "name=exit_bytes&from="+date+"&to="+date); len(records) != 1 || records[0][0] != second.String() {
		t.Errorf("CSV of one day has the rows %q", records)
	}
}

func TestLatestIsTheLatestPublishedRound(t *testing.T) {
	empty := web.NewHandler(webtest.NewCollector(2, 10).GetSource())
	getResponse(t, empty, "/v1/rounds/latest/result", http.StatusNotFound)
	if rows, _ := readSeries(t, empty, "/v1/series"); len(rows) > 0 {
		t.Errorf("series without rounds is %v", rows)
	}
	collector := publishDays(t, 3)
	collector.SetRound(webtest.GetToday(), ledger.Aborted, "")
	handler := web.NewHandler(collector.GetSource())
	latest := (webtest.GetToday() - webtest.Day).String()
	requireText(t, getBody(t, handler, "/v1/rounds/latest"), `{"id":"`+latest)
	for _, file := range []string{"result", "summary", "totals.json", "totals.csv"} {
		if getBody(t, handler, "/v1/rounds/latest/"+file) != getBody(t, handler, "/v1/rounds/"+latest+"/"+file) {
			t.Errorf("latest %s is not that of round %s", file, latest)
		}
	}
	getResponse(t, handler, "/v1/rounds/latest/unknown", http.StatusNotFound)
	collector.SetFailure(ledger.ErrCatchingUp)
	getResponse(t, handler, "/v1/rounds/latest/result", http.StatusServiceUnavailable)
	getResponse(t, handler, "/v1/series", http.StatusServiceUnavailable)
}

func TestOnlyCompleteResponsesAreCacheable(t *testing.T) {
	collector := publishDays(t, 1)
	handler := web.NewHandler(collector.GetSource())
	expectCacheControl := func(path string, status int, expected string) {
		if actual := getResponse(t, handler, path, status).Header().Get("Cache-Control"); actual != expected {
			t.Errorf("%s has Cache-Control %q, expected %q", path, actual, expected)
		}
	}
	for _, path := range []string{"/", "/statistic?name=exit_bytes", "/statistic.csv?name=exit_bytes", "/v1/series", "/v1/rounds/latest/result"} {
		expectCacheControl(path, http.StatusOK, "public, max-age=30")
	}
	requireText(t, getResponse(t, handler, "/v1/series", http.StatusOK).Header().Get("Access-Control-Allow-Origin"), "*")
	expectCacheControl("/v1/rounds", http.StatusOK, "no-store")
	expectCacheControl("/statistic?name=unknown", http.StatusNotFound, "no-store")
	collector.SetFailure(ledger.ErrCatchingUp)
	expectCacheControl("/", http.StatusOK, "no-store")
}

func TestTotalsHaveDerivedValuesAndRawCounters(t *testing.T) {
	handler := web.NewHandler(publishCountries(t, 12, 1).GetSource())
	var document results.Document
	assert.RequireNoError(t, json.Unmarshal([]byte(getBody(t, handler, "/v1/rounds/latest/totals.json")), &document))
	values := map[string]float64{}
	for _, counter := range document.Counters {
		values[counter.Statistic+counter.Bin] = float64(counter.Value)
	}
	if requests := values["users_by_countryab"]; math.Abs(requests-24*2e5) > 1e4 {
		t.Errorf("value is %g, expected the unscaled 4.8 million requests", requests)
	}
	requireText(t, fmt.Sprint(document.Statistics), "{users_by_country Daily users <by requests> users 0.1}")
	var names []string
	for _, derived := range document.Derived {
		names = append(names, derived.Statistic+" "+derived.Bin)
		if *derived.Low >= *derived.Value || *derived.Value >= *derived.High {
			t.Errorf("%s is %g, outside %g to %g", derived.Statistic, *derived.Value, *derived.Low, *derived.High)
		}
	}
	requireText(t, strings.Join(names, ","), "exit_streams_by_bytes_read 0.5,exit_streams_by_bytes_read 0.9,mean_stream_bytes ")
	if mean := *document.Derived[2].Value; mean != values["exit_bytes"]/values["exit_streams"] {
		t.Errorf("mean is %g, expected the ratio of the totals", mean)
	}
}

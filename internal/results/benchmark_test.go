package results_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// BenchmarkDecade times every reading interface over ten years of daily rounds of 6,500 relays, 6 keepers and the
// default measurement. The ledger is in memory, and holds whole results for the last year only. Each iteration has a
// new handler, so nothing is cached. Client and collector share the process.
func BenchmarkDecade(b *testing.B) {
	const roundCount, resultCount = 3650, 365
	collector := webtest.NewCollector(6, 6500)
	today := webtest.GetToday()
	parallel.ForRanges(roundCount, func(start, end int) {
		for index := start; index < end; index++ {
			id := today - protocol.RoundID(index+1)*webtest.Day
			publication := collector.BuildPublication(b, id, collector.DrawOutcome(id))
			if index >= resultCount {
				publication.Encoded = nil
			}
			collector.Store(id, publication.Encoded, publication.Summary)
		}
	})
	latest := today - webtest.Day
	encoded, _ := collector.ReadResult(latest)
	summary, _ := collector.ReadSummary(latest)
	b.Run("verify result", func(b *testing.B) {
		for b.Loop() {
			if _, err := results.VerifyResult(collector.Generations, encoded); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(encoded)), "input-bytes")
	})
	b.Run("verify summary", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := protocol.VerifySummary(collector.Generations, summary); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(codec.Encode(summary))), "input-bytes")
	})
	lastYear := (today - resultCount*webtest.Day).Time()
	benchmarkSeries(b, collector, []namedSeries{
		{"csv", results.SeriesOptions{Format: results.FormatCSV}},
		{"json", results.SeriesOptions{Format: results.FormatJSON}},
		{"table", results.SeriesOptions{Format: results.FormatTable}},
		{"one statistic", results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"exit_bytes"}}},
		{"one year", results.SeriesOptions{Format: results.FormatCSV, From: lastYear}},
		{"one year fully verified", results.SeriesOptions{Format: results.FormatCSV, From: lastYear, VerifyFully: true}},
	})
	benchmarkPages(b, collector, [][2]string{
		{"round list", "/v1/rounds"}, {"totals.json", fmt.Sprint("/v1/rounds/", latest, "/totals.json")},
		{"overview", "/"}, {"overview 365", "/?rounds=365"}, {"ports 365", "/statistic?name=exit_bytes_by_port&rounds=365"},
		{"rounds", "/rounds"}, {"round", fmt.Sprint("/rounds/", latest)},
	})
}

// BenchmarkCountryYear is BenchmarkDecade for a year of 8,000 counters and 250 countries.
func BenchmarkCountryYear(b *testing.B) {
	const roundCount, countryCount = 365, 250
	collector := webtest.NewCollector(6, 6500)
	collector.SkewWeights()
	collector.MeasureCountries(b, countryCount)
	parallel.ForRanges(roundCount, func(start, end int) {
		for index := start; index < end; index++ {
			id := webtest.GetToday() - protocol.RoundID(index+1)*webtest.Day
			publication := collector.BuildPublication(b, id, collector.DrawCountries(id, countryCount, func(_, _ int) float64 { return 1 }))
			if index > 0 {
				publication.Encoded = nil
			}
			collector.Store(id, publication.Encoded, publication.Summary)
		}
	})
	benchmarkSeries(b, collector, []namedSeries{
		{"csv", results.SeriesOptions{Format: results.FormatCSV}},
		{"json", results.SeriesOptions{Format: results.FormatJSON}},
		{"table", results.SeriesOptions{Format: results.FormatTable}},
		{"distinct countries", results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"clients_by_country"}}},
		{"countries", results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"users_by_country"}}},
	})
	b.Run("get distinct trend 365 after another", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			handler := web.NewHandler(collector.GetSource())
			const path = "/statistic?name=clients_by_country&rounds=365&bin="
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path+"aa", nil))
			time.Sleep(10 * time.Second) // The CPU budget recovers.
			b.StartTimer()
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path+"ae", nil))
		}
	})
	benchmarkPages(b, collector, [][2]string{
		{"one country", "/v1/series?statistic=users_by_country&bin=ae"}, {"one hour", "/v1/series?statistic=hourly_requests&bin=ae|04:00:00"},
		{"page of countries", "/v1/series?statistic=users_by_country"}, {"countries csv", "/statistic.csv?name=users_by_country"},
		{"latest totals.json", "/v1/rounds/latest/totals.json"}, {"overview", "/"}, {"overview 365", "/?rounds=365"},
		{"ranking", "/statistic?name=users_by_country&sort=change"}, {"trend 365", "/statistic?name=users_by_country&bin=ae&rounds=365"},
		{"distinct ranking", "/statistic?name=clients_by_country"}, {"distinct trend 365", "/statistic?name=clients_by_country&bin=ae&rounds=365"},
		{"heat map", "/statistic?name=hourly_requests"}, {"hours 365", "/statistic?name=hourly_requests&bin=ae|04:00:00&rounds=365"},
	})
}

type namedSeries struct {
	name    string
	options results.SeriesOptions
}

func benchmarkSeries(b *testing.B, collector *webtest.Collector, cases []namedSeries) {
	for _, series := range cases {
		b.Run("series "+series.name, func(b *testing.B) {
			var output byteCounter
			for b.Loop() {
				output = 0
				if err := newClient(b, collector.StartServer(b), collector).WriteSeries(b.Context(), &output, series.options); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(output), "output-bytes")
		})
	}
}

// benchmarkPages takes pairs of a name and a path.
func benchmarkPages(b *testing.B, collector *webtest.Collector, pages [][2]string) {
	for _, page := range pages {
		b.Run("get "+page[0], func(b *testing.B) {
			var response *httptest.ResponseRecorder
			for b.Loop() {
				response = httptest.NewRecorder()
				web.NewHandler(collector.GetSource()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, page[1], nil))
				if response.Code != http.StatusOK {
					b.Fatalf("status is %d", response.Code)
				}
			}
			b.ReportMetric(float64(response.Body.Len()), "output-bytes")
		})
	}
}

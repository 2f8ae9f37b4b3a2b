package results_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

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
	collector, today := webtest.NewCollector(6, 6500), webtest.GetToday()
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
			if _, err := results.VerifyResult(collector.Chain, encoded); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(encoded)), "input-bytes")
	})
	b.Run("verify summary", func(b *testing.B) {
		for b.Loop() {
			if _, _, err := protocol.VerifySummary(collector.Chain, summary); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(codec.Encode(summary))), "input-bytes")
	})
	lastYear := (today - resultCount*webtest.Day).Time()
	for _, series := range []struct {
		name    string
		options results.SeriesOptions
	}{
		{"csv", results.SeriesOptions{Format: results.FormatCSV}},
		{"json", results.SeriesOptions{Format: results.FormatJSON}},
		{"table", results.SeriesOptions{Format: results.FormatTable}},
		{"one statistic", results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"exit_bytes"}}},
		{"one year", results.SeriesOptions{Format: results.FormatCSV, From: lastYear}},
		{"one year fully verified", results.SeriesOptions{Format: results.FormatCSV, From: lastYear, VerifyFully: true}},
	} {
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
	for _, page := range [][2]string{
		{"round list", "/v1/rounds"}, {"totals.json", fmt.Sprint("/v1/rounds/", latest, "/totals.json")},
		{"overview", "/"}, {"overview 365", "/?rounds=365"}, {"ports 365", "/statistic?name=exit_bytes_by_port&rounds=365"},
		{"rounds", "/rounds"}, {"round", fmt.Sprint("/rounds/", latest)},
	} {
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

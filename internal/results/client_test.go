package results_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// firstRound is 20250106T000000Z.
const firstRound protocol.RoundID = 1736121600

func newClient(t testing.TB, url string, collector *webtest.Collector) *results.Client {
	t.Helper()
	client, err := results.NewClient(url, collector.Generations)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func writeSeries(t *testing.T, client *results.Client, dayCount protocol.RoundID, options results.SeriesOptions) (string, error) {
	var output bytes.Buffer
	options.From, options.To = firstRound.Time(), (firstRound + dayCount*webtest.Day).Time()
	err := client.WriteSeries(t.Context(), &output, options)
	return output.String(), err
}

func TestSeriesFormatsAgree(t *testing.T) {
	collector := webtest.NewCollector(3, 10)
	publication := collector.Publish(t, firstRound, protocoltest.Outcome{
		Counts:         map[string][]int64{"exit_circuits": {900}, "exit_streams": {-9}},
		DistinctCounts: map[string]float64{"guard_clients": 1e9},
		Excluded:       map[int]protocol.Inclusion{3: protocol.NoReport},
	})
	collector.SetRound(firstRound+webtest.Day, ledger.Aborted, "=key \"lost\",\x1b[2J")
	collector.SetGapReason(firstRound+webtest.Day, "keeper-2 did not answer\x1b")
	later := collector.Publish(t, firstRound+3*webtest.Day, collector.DrawOutcome(firstRound))
	collector.SetRound(firstRound+4*webtest.Day, ledger.Scheduled, "")
	client := newClient(t, collector.StartServer(t), collector)
	outputs := map[results.Format]string{}
	for _, format := range []results.Format{results.FormatCSV, results.FormatJSON, results.FormatTable} {
		output, err := writeSeries(t, client, 5, results.SeriesOptions{Format: format})
		verifiedOutput, verifiedErr := writeSeries(t, client, 5, results.SeriesOptions{Format: format, VerifyFully: true})
		if err := errors.Join(err, verifiedErr); err != nil || output != verifiedOutput || strings.Contains(output, "\x1b") {
			t.Fatalf("%s: summaries and results differ, or an escape sequence remains: %v", format, err)
		}
		outputs[format] = output
	}
	sigma := publication.Round.Noise.ComputeSigma(0, 9+4*1)
	bound := publication.Round.ComputeDistinctCount(&publication.Result.Totals, 0).Estimates[0]
	clients := later.Round.ComputeDistinctCount(&later.Result.Totals, 0).Estimates[0]
	for _, expected := range []string{
		fmt.Sprintf("\n20250106T000000Z,2025-01-06T00:00:00Z,exit_circuits,,900,%v,0.9,1000,counter,published,,false,,,,%.0f,%.0f,2025-01-07T00:00:00Z,d",
			sigma, 900-math.Ceil(1.96*sigma), 900+math.Ceil(1.96*sigma)),
		",0.9,-10,counter,", fmt.Sprintf(",0,0.9,,lower_bound,published,,false,,,,%.0f,,2025-01-07T", math.Floor(bound.Low)),
		fmt.Sprintf(",1,,distinct,published,,false,,,,%.0f,%.0f,2025-01-10T", math.Floor(clients.Low), math.Ceil(clients.High)),
		"\n20250107T000000Z,2025-01-07T00:00:00Z,,,,,,,missing,aborted,\"'=key \"\"lost\"\", [2J\",,,,,,,2025-01-08T00:00:00Z,\n",
		"\n20250108T000000Z,2025-01-08T00:00:00Z,,,,,,,missing,not_run,", "never started; keeper-2 did not answer",
	} {
		if !strings.Contains(outputs[results.FormatCSV], expected) {
			t.Errorf("CSV lacks %q", expected)
		}
	}
	for _, expected := range []string{"20250108T000000Z  no result (not_run)", "lost in the noise", "saturated: a lower bound", "exit_streams_by_port 443"} {
		if !strings.Contains(outputs[results.FormatTable], expected) {
			t.Errorf("table lacks %q", expected)
		}
	}
	records, err := csv.NewReader(strings.NewReader(outputs[results.FormatCSV])).ReadAll()
	var objects []map[string]any
	decoder := json.NewDecoder(strings.NewReader(outputs[results.FormatJSON]))
	decoder.UseNumber()
	expectedCount := 2*(collector.Measurement.GetCounterCount()+1) + 2
	if err := errors.Join(err, decoder.Decode(&objects)); err != nil || len(objects) != expectedCount || len(records) != expectedCount+1 {
		t.Fatalf("%d JSON objects and %d CSV lines, expected %d rows: %v", len(objects), len(records), expectedCount, err)
	}
	for index, object := range objects {
		for column, name := range records[0] {
			value, isPresent := object[name]
			if cell := strings.TrimPrefix(records[index+1][column], "'"); !isPresent || cell != strings.TrimPrefix(fmt.Sprint(value), "<nil>") {
				t.Fatalf("row %d has %s %q in CSV and %v in JSON", index, name, cell, value)
			}
		}
	}
}

func TestSeriesKeepsOrderAndStopsAtInvalidRound(t *testing.T) {
	const roundCount, invalidIndex = 50, 35
	collector := webtest.NewCollector(2, 10)
	var publications []*protocoltest.Publication
	for index := range int64(roundCount) {
		outcome := protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {index}}}
		publications = append(publications, collector.Publish(t, firstRound+protocol.RoundID(index)*webtest.Day, outcome))
	}
	requireOrderedRows := func(output string) (rowCount int) {
		for index, line := range strings.Split(strings.TrimSpace(output), "\n")[1:] {
			rowCount++
			if strings.Split(line, ",")[4] != strconv.Itoa(index) {
				t.Fatalf("row %d is %s", index, line)
			}
		}
		return rowCount
	}
	options := results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"exit_circuits"}}
	output, err := writeSeries(t, newClient(t, collector.StartServer(t), collector), roundCount, options)
	if rowCount := requireOrderedRows(output); err != nil || rowCount != roundCount {
		t.Fatalf("series has %d rows, expected %d: %v", rowCount, roundCount, err)
	}
	collector.Store(publications[invalidIndex].Round.ID, publications[0].Encoded, publications[0].Summary)
	for _, options.VerifyFully = range []bool{false, true} {
		output, err = writeSeries(t, newClient(t, collector.StartServer(t), collector), roundCount, options)
		assert.ExpectError(t, err, "returned round 20250106T000000Z, expected round 20250210T000000Z")
		if rowCount := requireOrderedRows(output); rowCount > invalidIndex {
			t.Errorf("series has %d rows after an error in row %d", rowCount, invalidIndex)
		}
	}
}

func TestSeriesReportsAbsentStatistics(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Publish(t, firstRound, protocoltest.Outcome{})
	collector.Measurement.Statistics[0].Name = "renamed"
	collector.Publish(t, firstRound+webtest.Day, protocoltest.Outcome{})
	client := newClient(t, collector.StartServer(t), collector)
	output, err := writeSeries(t, client, 2, results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"renamed"}})
	if err != nil || !strings.Contains(output, "2025-01-06T00:00:00Z,,,,,,,missing,published,renamed is not in") {
		t.Errorf("series is %s: %v", output, err)
	}
	_, err = writeSeries(t, client, 2, results.SeriesOptions{Format: results.FormatCSV, Statistics: []string{"misspelled"}})
	assert.ExpectError(t, err, `has the statistic "misspelled"`)
	if output, err := writeSeries(t, client, 0, results.SeriesOptions{Format: results.FormatJSON}); err != nil || strings.Join(strings.Fields(output), "") != "[]" {
		t.Errorf("empty series is %q: %v", output, err)
	}
}

func TestClientRejectsOtherNetwork(t *testing.T) {
	collector, otherCollector := webtest.NewCollector(2, 10), webtest.NewCollector(3, 10)
	otherCollector.Publish(t, firstRound, protocoltest.Outcome{})
	client := newClient(t, otherCollector.StartServer(t), collector)
	_, err := client.FetchLatestResult(t.Context())
	assert.ExpectError(t, err, "result of round 20250106T000000Z is invalid")
	_, err = client.FetchSummary(t.Context(), firstRound)
	assert.ExpectError(t, err, "summary of round 20250106T000000Z is invalid")
	if _, err := client.FetchResult(t.Context(), firstRound+webtest.Day); !errors.Is(err, results.ErrNotPublished) {
		t.Errorf("error is %v, expected ErrNotPublished", err)
	}
}

func TestClientHandlesBadResponses(t *testing.T) {
	const entry = `{"id":"20250106T000000Z","start":"2025-01-06T00:00:00Z","end":"2025-01-07T00:00:00Z","state":"aborted"}`
	respondWith := func(status int, body string, header ...string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			if len(header) > 0 {
				writer.Header().Set(header[0], header[1])
			}
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}
	}
	var requestCount atomic.Int64
	for expected, handler := range map[string]http.HandlerFunc{
		"has no /v1/rounds":      respondWith(http.StatusNotFound, ""),
		"redirect to /elsewhere": respondWith(http.StatusFound, "", "Location", "/elsewhere"),
		`status 503: "later"`:    respondWith(http.StatusServiceUnavailable, "later", "Retry-After", "3600"),
		"larger than the limit":  respondWith(http.StatusOK, "", "Content-Length", "1000000000000"),
		"invalid character":      respondWith(http.StatusOK, "<html>"),
		"out of order":           respondWith(http.StatusOK, "["+entry+","+entry+"]"),
		"inconsistent times":     respondWith(http.StatusOK, "["+strings.Replace(entry, "01-07", "01-06", 1)+"]"),
		"no result yet (rounds listed: 1)": func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				respondWith(http.StatusServiceUnavailable, "", "Retry-After", "1")(writer, request)
			} else {
				respondWith(http.StatusOK, "["+entry+"]")(writer, request)
			}
		},
	} {
		server := httptest.NewServer(handler)
		_, err := newClient(t, server.URL, webtest.NewCollector(2, 0)).FetchLatestResult(t.Context())
		assert.ExpectError(t, err, expected)
		server.Close()
	}
}

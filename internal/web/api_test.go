package web_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// firstRound is 20250106T000000Z.
const firstRound protocol.RoundID = 1736121600

func getResponse(t testing.TB, handler http.Handler, path string, expectedStatus int) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	if response.Code != expectedStatus {
		t.Fatalf("GET %s has status %d, expected %d: %.300s", path, response.Code, expectedStatus, response.Body)
	}
	return response
}

func getBody(t testing.TB, handler http.Handler, path string) string {
	t.Helper()
	return getResponse(t, handler, path, http.StatusOK).Body.String()
}

func requireText(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Fatalf("text lacks %q:\n%.3000s", expected, text)
		}
	}
}

func TestRoundListFollowsLedger(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	handler := web.NewHandler(collector.GetSource())
	if body := getBody(t, handler, "/v1/rounds"); body != "[]" {
		t.Errorf("empty list is %q, expected []", body)
	}
	for state, reason := range map[ledger.State]string{ledger.Counting: "", ledger.Aborted: "key lost", ledger.Unconfirmed: "key lost"} {
		collector.SetRound(firstRound, state, reason)
		expected := fmt.Sprintf(`[{"id":"20250106T000000Z","start":"2025-01-06T00:00:00Z","end":"2025-01-07T00:00:00Z","state":%q,"reason":%q}]`, state, reason)
		if body := getBody(t, handler, "/v1/rounds"); body != expected {
			t.Errorf("list is %s, expected %s", body, expected)
		}
	}
}

func TestRoundFiles(t *testing.T) {
	collector := webtest.NewCollector(3, 10)
	handler := web.NewHandler(collector.GetSource())
	collector.SetRound(firstRound, ledger.Closing, "")
	for _, path := range []string{
		"/v1/rounds/20250106T000000Z/result", "/v1/rounds/20250106T000000Z/summary", "/v1/rounds/20250106T000000Z/totals.json",
		"/v1/rounds/20250106T000000Z/totals.csv", "/v1/rounds/2025/result", "/v1/rounds/20250106T000000Z/other", "/v1/other", "/other",
	} {
		if cacheControl := getResponse(t, handler, path, http.StatusNotFound).Header().Get("Cache-Control"); cacheControl != "no-store" {
			t.Errorf("404 for %s has Cache-Control %q", path, cacheControl)
		}
	}
	publication := collector.Publish(t, firstRound, protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {-7}}})
	if getBody(t, handler, "/v1/rounds/20250106T000000Z/result") != string(publication.Encoded) {
		t.Error("result differs from the stored bytes")
	}
	if getBody(t, handler, "/v1/rounds/20250106T000000Z/summary") != string(codec.Encode(publication.Summary)) {
		t.Error("summary differs from the stored one")
	}
	requireText(t, getBody(t, handler, "/v1/rounds/20250106T000000Z/totals.json"), `"excluded":[]`)
	requireText(t, getBody(t, handler, "/v1/rounds/20250106T000000Z/totals.csv"), "\n20250106T000000Z,2025-01-06T00:00:00Z,exit_circuits,,-7,")
}

func TestTotalsDocument(t *testing.T) {
	collector := webtest.NewCollector(3, 10)
	collector.Roster.Relays[2].Weight, collector.Roster.Relays[2].Roles = 3, roster.Exit
	publication := collector.Publish(t, firstRound, protocoltest.Outcome{
		Counts:         map[string][]int64{"exit_circuits": {-7}, "exit_bytes_by_port_class": {1, 2, 1<<53 + 1, 4}},
		DistinctCounts: map[string]float64{"guard_clients": 2e6},
		Excluded:       map[int]protocol.Inclusion{2: protocol.NoReport},
	})
	body := getBody(t, web.NewHandler(collector.GetSource()), "/v1/rounds/20250106T000000Z/totals.json")
	requireText(t, body, `"round":"20250106T000000Z"`, `"epsilon":0.3,"delta":1e-11,"total_epsilon":0.8`,
		`"excluded":[{"relay":"relay-2","reason":"no_report"}]`, `"coverage":{"exit":0.75,"guard":1}`,
		fmt.Sprintf(`{"statistic":"exit_circuits","bin":"","value":-7,"sigma":%v,"implausible":false,"network_estimate":-9,`, publication.Round.ComputeSigma(&publication.Result.Totals, 0)),
		`{"statistic":"exit_bytes_by_port_class","bin":"web","value":9007199254740993,`, `"saturated":false`)
	var document struct {
		Included []string
		Counters []any
		Distinct []struct {
			Estimate      float64
			StandardError float64 `json:"standard_error"`
		}
	}
	if err := json.NewDecoder(bytes.NewBufferString(body)).Decode(&document); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(document.Included[:3], []string{"relay-0", "relay-1", "relay-3"}) || len(document.Counters) != collector.Measurement.GetCounterCount() {
		t.Errorf("document has the relays %v and %d counters", document.Included, len(document.Counters))
	}
	if distinct := document.Distinct[0]; distinct.Estimate < 1.999e6 || distinct.Estimate > 2.001e6 || distinct.StandardError < 1e4 || distinct.StandardError > 4e4 {
		t.Errorf("distinct count is %+v, expected 2 million with an error of 0.5 to 2%%", distinct)
	}
}

func TestLedgerErrors(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	handler := web.NewHandler(collector.GetSource())
	collector.SetFailure(fmt.Errorf("read: %w", ledger.ErrCatchingUp))
	for _, path := range []string{"/rounds/20250106T000000Z", "/v1/rounds", "/v1/rounds/20250106T000000Z/result", "/v1/rounds/20250106T000000Z/summary", "/v1/rounds/20250106T000000Z/totals.csv"} {
		if header := getResponse(t, handler, path, http.StatusServiceUnavailable).Header(); header.Get("Retry-After") == "" || header.Get("Cache-Control") != "no-store" {
			t.Errorf("503 for %s has the headers %v", path, header)
		}
	}
	collector.SetFailure(errors.New("open /srv/state: input/output error"))
	if body := getResponse(t, handler, "/v1/rounds", http.StatusInternalServerError).Body.String(); strings.Contains(body, "/srv/state") {
		t.Errorf("response discloses a local path: %s", body)
	}
}

package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

const largeStatistics = `[[statistic]]
name = "sizes"
event = "stream"
user_bound = 1
group_by = "bytes"
edges = [0, 10]
quantiles = [0.5]
[[statistic]]
name = "streams"
event = "stream"
user_bound = 1
group = [{ by = "country", value_ranges = ["1-149"] }, { by = "port", value_ranges = ["1-99"] }]
[[distinct]]
name = "clients"
event = "stream"
field = "client"
epsilon = 1
expected_total = 1000
[[ratio]]
name = "share"
numerator = "streams"
denominator = "streams"
description = "<the tail of totals.json>"
`

// partRecorder records the size of the largest write, which is one part.
type partRecorder struct {
	*httptest.ResponseRecorder
	maxSize int
}

func (r *partRecorder) Write(data []byte) (int, error) {
	r.maxSize = max(r.maxSize, len(data))
	return r.ResponseRecorder.Write(data)
}

func TestLargeRoundIsServedInBoundedPartsWithTheSameBytes(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, largeStatistics)
	id := webtest.GetToday() - 2*webtest.Day
	view, err := results.VerifyResult(collector.Generations, collector.Publish(t, id, protocoltest.Outcome{HasNoise: true}).Encoded)
	assert.RequireNoError(t, err)
	collector.Publish(t, id+webtest.Day, protocoltest.Outcome{})
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	expected := map[string][]byte{}
	for _, format := range []results.Format{results.FormatJSON, results.FormatCSV} {
		var buffer bytes.Buffer
		assert.RequireNoError(t, view.Write(&buffer, format, true))
		expected[fmt.Sprint("/v1/rounds/", id, "/totals.", format)] = buffer.Bytes()
	}
	encoder := results.NewSeriesEncoder(results.FormatJSON, results.Selection{})
	expected["/v1/series"] = fmt.Appendf(nil, "[%s\n]\n", encoder.AppendRound(nil, view.GetEntry(), view)[1:])
	encoder = results.NewSeriesEncoder(results.FormatCSV, results.Selection{Statistics: []string{"share"}})
	expected["/statistic.csv?name=share&until="+id.String()] = encoder.AppendRound([]byte(results.CSVHeader), view.GetEntry(), view)
	handler := web.NewHandler(collector.GetSource())
	for path, body := range expected {
		// The second request continues from a cached first part.
		for range 2 {
			response := &partRecorder{ResponseRecorder: httptest.NewRecorder()}
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
			if !bytes.Equal(response.Body.Bytes(), body) || response.maxSize > 1200<<10 || response.maxSize == len(body) {
				t.Errorf("%s has %d bytes in parts of up to %d, expected the %d of the whole encoding in parts of 1 MiB",
					path, response.Body.Len(), response.maxSize, len(body))
			}
		}
	}
	rows, pageCount := readSeries(t, handler, "/v1/series")
	var firstPage []any
	assert.RequireNoError(t, json.Unmarshal(expected["/v1/series"], &firstPage))
	if pageCount != 2 || len(rows) != 2*len(firstPage) {
		t.Errorf("the series has %d rows in %d pages, expected two pages of %d", len(rows), pageCount, len(firstPage))
	}
}

func TestEveryAnswerOfTheAPIAllowsOtherOrigins(t *testing.T) {
	collector := newDailyCollector(t, 10, 1, nil)
	handler := web.NewHandler(collector.GetSource())
	checkAnswer := func(path string, status int) {
		header := getResponse(t, handler, path, status).Header()
		if header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(header.Get("Access-Control-Expose-Headers"), "Retry-After") {
			t.Errorf("%s has the headers %v, expected access to it and to Retry-After for every origin", path, header)
		}
	}
	for path, status := range map[string]int{
		"/v1/rounds": http.StatusOK, "/v1/absent": http.StatusNotFound, "/v1/series?statistic=absent": http.StatusNotFound,
		"/v1/series?from=yesterday": http.StatusBadRequest, "/v1/rounds?fbclid=1": http.StatusBadRequest, "/statistic.csv": http.StatusBadRequest,
		"/statistic.csv?name=exit_bytes&until=yesterday": http.StatusBadRequest, "/statistic.csv?name=exit_bytes&x=1": http.StatusBadRequest,
	} {
		checkAnswer(path, status)
	}
	collector.SetFailure(ledger.ErrCatchingUp)
	checkAnswer("/v1/rounds", http.StatusServiceUnavailable)
}

func TestPageRedirectsToItsAddressWithoutUnknownParameters(t *testing.T) {
	handler := web.NewHandler(newDailyCollector(t, 10, 1, nil).GetSource())
	for path, expected := range map[string]string{
		"/?fbclid=abc": "/", "/rounds?utm_source=a&utm_content=100%;": "/rounds",
		"/statistic?utm_source=a&name=exit_bytes&rounds=90&fbclid": "/statistic?name=exit_bytes&rounds=90",
	} {
		if location := getResponse(t, handler, path, http.StatusFound).Header().Get("Location"); location != expected {
			t.Errorf("%s redirects to %s, expected %s", path, location, expected)
		}
		getBody(t, handler, expected)
	}
}

func TestLargeResultIsServedInPartsWithItsLength(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	id := webtest.GetToday() - webtest.Day
	expected := make([]byte, 5<<19)
	for index := range expected {
		expected[index] = byte(index % 251)
	}
	collector.Store(id, expected, nil)
	handler := web.NewHandler(collector.GetSource())
	// The second request finds each part in the cache.
	for range 2 {
		recorder := &partRecorder{ResponseRecorder: httptest.NewRecorder()}
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, fmt.Sprint("/v1/rounds/", id, "/result"), nil))
		length := recorder.Header().Get("Content-Length")
		if !bytes.Equal(recorder.Body.Bytes(), expected) || length != fmt.Sprint(len(expected)) || recorder.maxSize > 1<<20 {
			t.Errorf("the body has %d bytes in parts of up to %d, with the length %q, expected the %d stored ones", recorder.Body.Len(), recorder.maxSize, length, len(expected))
		}
	}
}

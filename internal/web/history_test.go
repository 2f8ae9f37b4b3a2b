package web_test

import (
	"encoding/csv"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func readHistory(t *testing.T, handler http.Handler, query string) [][]string {
	t.Helper()
	records, err := csv.NewReader(strings.NewReader(getBody(t, handler, "/statistic.csv?"+query))).ReadAll()
	assert.RequireNoError(t, err)
	return records[1:]
}

func TestHistoryOfAStatistic(t *testing.T) {
	const name = "exit_streams_by_port_class"
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	outcome := protocoltest.Outcome{Counts: map[string][]int64{name: {1, 2, 3, 4}}}
	collector.Measurement.Statistics[3].Name = "=renamed"
	collector.Publish(t, today-3*webtest.Day, outcome)
	collector.SetRound(today-2*webtest.Day, ledger.Aborted, "=expired")
	collector.Measurement.Statistics[3].Name = name
	collector.Publish(t, today-webtest.Day, outcome)
	collector.SetRound(today, ledger.Counting, "")
	handler := web.NewHandler(collector.GetSource())
	var rows []string
	for _, record := range readHistory(t, handler, "name="+name+"&bin=p2p") {
		rows = append(rows, strings.Join([]string{record[3], record[4], record[9], record[10], record[12]}, "|"))
	}
	requireText(t, strings.Join(rows, "\n"), "||published|"+name+" p2p is not in this round's measurement|\n||aborted|'=expired|\np2p|2|published||2")
	if rowCount := len(readHistory(t, handler, "name="+name)); rowCount != 2+4 {
		t.Errorf("history of all bins has %d rows, expected 6", rowCount)
	}
	if cell := readHistory(t, handler, "name=%3Drenamed")[0][2]; cell != "'=renamed" {
		t.Errorf("name is %q, expected a leading apostrophe", cell)
	}

	body := getBody(t, handler, "/statistic?name="+name+"&bin=web")
	requireText(t, body, "<h1>Streams by port class: web</h1>", "<title>Streams by port class: web", "This bin takes port 80, 443.")
	if gapCount, unmeasuredCount := strings.Count(body, `<rect class="gap"`), strings.Count(body, `<rect class="unmeasured"`); gapCount != 1 || unmeasuredCount != 1 {
		t.Errorf("chart has %d lost and %d unmeasured rounds, expected 1 of each", gapCount, unmeasuredCount)
	}
	requireText(t, getBody(t, handler, "/"), "any port that is in none of the classes")
	requireText(t, getBody(t, handler, "/statistic?name=exit_streams_by_port&bin=other"), "any port but the 952 with a bin of their own")
}

func publishDays(t testing.TB, roundCount protocol.RoundID) *webtest.Collector {
	collector := webtest.NewCollector(2, 10)
	for age := range roundCount {
		collector.Publish(t, webtest.GetToday()-age*webtest.Day, protocoltest.Outcome{})
	}
	return collector
}

func TestHistoryHasEveryRoundWhateverItsSize(t *testing.T) {
	const publishedCount, roundCount, binCount = 40, 4000, 953
	collector := publishDays(t, publishedCount)
	first := webtest.GetToday() - (roundCount-1)*webtest.Day
	collector.SetRound(first, ledger.Aborted, "")
	records := readHistory(t, web.NewHandler(collector.GetSource()), "name=exit_bytes_by_port")
	if expected := publishedCount*binCount + roundCount - publishedCount; len(records) != expected || records[0][0] != first.String() {
		t.Errorf("history has %d rows from %s on, expected %d from %s on", len(records), records[0][0], expected, first)
	}
	if !slices.IsSortedFunc(records, func(a, b []string) int { return strings.Compare(a[0], b[0]) }) {
		t.Error("rounds are out of order")
	}
}

// hookWriter calls hook at each write.
type hookWriter struct {
	http.ResponseWriter
	hook func()
}

func (w hookWriter) Write(data []byte) (int, error) {
	w.hook()
	return w.ResponseWriter.Write(data)
}

func (w hookWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func TestHistoryThatFailsMidwayDoesNotLookComplete(t *testing.T) {
	collector := publishDays(t, 20)
	handler := web.NewHandler(collector.GetSource())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(hookWriter{writer, func() { collector.SetFailure(ledger.ErrCatchingUp) }}, request)
	}))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/statistic.csv?name=exit_bytes_by_port", nil)
	assert.RequireNoError(t, err)
	response, err := server.Client().Do(request)
	assert.RequireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	assert.ExpectError(t, err, "unexpected EOF")
	_, err = csv.NewReader(strings.NewReader(string(text))).ReadAll()
	assert.ExpectError(t, err, "quoted-field")
	// A parser that accepts an unclosed quote still has to decode the text.
	if utf8.Valid(text) {
		t.Error("the incomplete download is valid UTF-8, expected an invalid end")
	}
}

func TestQueryIsHonouredOrRefused(t *testing.T) {
	handler := web.NewHandler(publishDays(t, 1).GetSource())
	const query = "name=exit_streams_by_port&bin=80&bin=443&bin=80"
	if records := readHistory(t, handler, query); len(records) != 2 || records[0][3] != "80" || records[1][3] != "443" {
		t.Errorf("rows are %q, expected the bins 80 and 443", records)
	}
	getResponse(t, handler, "/statistic.csv?"+query+"&bin=unknown", http.StatusNotFound)
	for path, expected := range map[string]string{
		"/statistic.csv?name=exit_bytes&since=2030-01-01":                   `parameter "since": this path takes ["bin" "from" "name" "to" "until"]`,
		"/statistic.csv?name=exit_bytes&name=exit_streams":                  `"name" has 2 values`,
		"/statistic.csv?name=exit_streams_by_port&bin=80;443":               "query is malformed",
		"/statistic?" + query:                                               `"bin" has 3 values`,
		"/?rounds=all":                                                      `"rounds" is "all", expected an integer`,
		"/v1/rounds?state=published":                                        `parameter "state"`,
		fmt.Sprint("/v1/rounds/", webtest.GetToday(), "/totals.csv?bin=80"): `parameter "bin"`,
	} {
		requireText(t, html.UnescapeString(getResponse(t, handler, path, http.StatusBadRequest).Body.String()), expected)
	}
}

func TestHistoryOfARelay(t *testing.T) {
	collector := webtest.NewCollector(2, 20)
	today := webtest.GetToday()
	key := collector.Roster.Relays[1].PublicKey
	publish := func(age protocol.RoundID, excluded map[int]protocol.Inclusion) {
		collector.Publish(t, today-age*webtest.Day, protocoltest.Outcome{Excluded: excluded})
	}
	collector.Roster.Relays[1].Name = "relay-0a"
	publish(6, nil)
	collector.Roster.Relays[1].Name = "relay-1"
	publish(5, map[int]protocol.Inclusion{1: protocol.Conflicted})
	publish(4, map[int]protocol.Inclusion{1: protocol.InvalidReport})
	collector.SetRound(today-3*webtest.Day, ledger.Aborted, "relays: 8 reported, 12 needed")
	participation := &protocol.Participation{ReportedCount: 1}
	participation.AddMissing(key)
	collector.SetParticipation(today-3*webtest.Day, participation)
	publish(2, map[int]protocol.Inclusion{1: protocol.NotEnrolled})
	collector.Roster.Relays = collector.Roster.Relays[:19]
	publish(1, map[int]protocol.Inclusion{12: protocol.NoReport})
	handler := web.NewHandler(collector.GetSource())
	for _, search := range []string{"relay-1", " RELAY-1 ", key.String()} {
		history, _, _ := strings.Cut(getBody(t, handler, "/relays?search="+url.QueryEscape(search)), "All matches")
		requireText(t, history, "<h1>Relay relay-1</h1>", "included in 2 of the 5 published", "had a conflict", "Two runs with its key", "sent an invalid report", "did not enroll", "8 reported, 12 needed", "This relay was missing")
	}
	requireText(t, getBody(t, handler, "/relays?search=relay-19"), "<h1>Relay relay-19</h1>", "not in this round's roster", "had reported, or the round's roster did not list it")
	forbidText(t, getBody(t, handler, "/relays?search=relay-"), "<h1>Relay relay")
	links := regexp.MustCompile(`">(relay-\d+)</a>`).FindAllStringSubmatch(
		getBody(t, handler, fmt.Sprint("/rounds/", today-webtest.Day, "/relays?search=relay-1")), 2)
	if links[0][1] != "relay-1" || links[1][1] != "relay-12" {
		t.Errorf("first matches are %v, expected relay-1 and then the excluded relay-12", links)
	}
}

func BenchmarkHistoryOfARelayAmong6500(b *testing.B) {
	collector := webtest.NewCollector(6, 6500)
	today := webtest.GetToday()
	for age := range protocol.RoundID(30) {
		collector.Publish(b, today-age*webtest.Day, protocoltest.Outcome{})
	}
	for b.Loop() {
		getBody(b, web.NewHandler(collector.GetSource()), "/relays?search=relay-6499")
	}
}

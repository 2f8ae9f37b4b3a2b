package web_test

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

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
	collector, today := webtest.NewCollector(2, 10), webtest.GetToday()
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

func TestHistoryOfManyBinsKeepsTheLatestRounds(t *testing.T) {
	const roundCount = 40
	collector, today := webtest.NewCollector(2, 10), webtest.GetToday()
	for age := range protocol.RoundID(roundCount) {
		collector.Publish(t, today-age*webtest.Day, protocoltest.Outcome{})
	}
	records := readHistory(t, web.NewHandler(collector.GetSource()), "name=exit_bytes_by_port")
	if count := len(records); count%953 != 0 || count < 20*953 || count >= roundCount*953 || records[count-1][0] != today.String() {
		t.Errorf("history has %d rows up to %s, expected 20 to 39 whole rounds up to today", count, records[count-1][0])
	}
}

func TestHistoryOfARelay(t *testing.T) {
	collector, today := webtest.NewCollector(2, 20), webtest.GetToday()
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
	links := regexp.MustCompile(`search=(relay-\d+)`).FindAllStringSubmatch(getBody(t, handler, fmt.Sprint("/rounds/", today-webtest.Day, "/relays?search=relay-1")), 2)
	if links[0][1] != "relay-1" || links[1][1] != "relay-12" {
		t.Errorf("first matches are %v, expected relay-1 and then the excluded relay-12", links)
	}
}

func BenchmarkHistoryOfARelayAmong6500(b *testing.B) {
	collector, today := webtest.NewCollector(6, 6500), webtest.GetToday()
	for age := range protocol.RoundID(30) {
		collector.Publish(b, today-age*webtest.Day, protocoltest.Outcome{})
	}
	for b.Loop() {
		getBody(b, web.NewHandler(collector.GetSource()), "/relays?search=relay-6499")
	}
}

package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func forbidText(t *testing.T, text string, forbiddenParts ...string) {
	t.Helper()
	for _, forbidden := range forbiddenParts {
		if strings.Contains(text, forbidden) {
			t.Fatalf("text contains %q:\n%.3000s", forbidden, text)
		}
	}
}

func TestCollectorThatIsCatchingUpServesPublishedRounds(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	id := webtest.GetToday() - 3*webtest.Day
	collector.Publish(t, id, protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {123_456_789}}})
	collector.SetFailure(fmt.Errorf("%w, and is waiting for tally, keeper-1", ledger.ErrCatchingUp))
	handler := web.NewHandler(collector.GetSource())
	for _, path := range []string{"/", "/statistics", "/statistic?name=exit_circuits", fmt.Sprint("/rounds/", id)} {
		body := getBody(t, handler, path)
		requireText(t, body, "123,456,789", "is waiting for tally, keeper-1")
		forbidText(t, body, "never started")
	}
	requireText(t, getBody(t, handler, "/rounds"), "state unknown")
	for _, path := range []string{"/v1/rounds", fmt.Sprint("/v1/rounds/", id+webtest.Day, "/result"), fmt.Sprint("/rounds/", id-webtest.Day)} {
		requireText(t, getResponse(t, handler, path, http.StatusServiceUnavailable).Body.String(), "is waiting for tally, keeper-1")
	}
}

func TestOldFiguresHaveANotice(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	handler := web.NewHandler(collector.GetSource())
	collector.Publish(t, today-4*webtest.Day, protocoltest.Outcome{})
	collector.SetGapReason(today-4*webtest.Day, "keeper-1 did not answer")
	requireText(t, getBody(t, handler, "/"), "The latest figures are old: their round ended 3 days ago", "never started; keeper-1 did not answer")
	for _, state := range []ledger.State{ledger.Closing, ledger.Unconfirmed, ledger.Aborted} {
		collector.SetRound(today-3*webtest.Day, state, "")
		requireText(t, getBody(t, handler, "/statistics"), "figures are old")
	}
	collector.Publish(t, today-webtest.Day, protocoltest.Outcome{})
	collector.SetRound(today, ledger.Counting, "")
	forbidText(t, getBody(t, handler, "/"), "figures are old")

	body := getBody(t, handler, fmt.Sprint("/?until=", today-9*webtest.Day))
	requireText(t, body, "No result in this period", fmt.Sprint("/rounds/", today-4*webtest.Day))
	forbidText(t, body, "No result yet")
}

func TestSiteShowsNodesWithoutTheirAddresses(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
	var nodes []node.CollectorNodes
	for index, member := range collector.Generations.GetLatest().ListCollectors() {
		nodes = append(nodes, node.CollectorNodes{Name: member.Name, PublicKey: member.PublicKey, Addresses: addresses, Unreachable: addresses[:index], IsDown: index == 2})
	}
	collector.SetNodes(nodes...)
	body := getBody(t, web.NewHandler(collector.GetSource()), "/about")
	requireText(t, body, "No answer from keeper-1.", "Redundancy lost at keeper-0:", "3 of 3 nodes answer</td>", `2 of 3 nodes answer <span class="tag alert">redundancy lost`)
	forbidText(t, body, ".invalid")
}

func TestSiteShowsNoOutageOfAnIncomingCollector(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
	collector.SetNodes(node.CollectorNodes{Name: "keeper-c", Addresses: addresses, Unreachable: addresses, IsDown: true, IsIncoming: true})
	forbidText(t, getBody(t, web.NewHandler(collector.GetSource()), "/about"), "keeper-c")
}

func TestErrorsArePagesForBrowsersAndTextForPrograms(t *testing.T) {
	handler := web.NewHandler(webtest.NewCollector(2, 10).GetSource())
	for _, test := range []struct {
		method, path, accept string
		status               int
		expected             string
	}{
		{http.MethodGet, "/other", "", http.StatusNotFound, "<p>There is nothing at this path.</p>"},
		{http.MethodGet, "/rounds/<b>", "", http.StatusNotFound, "<p>Round ID &#34;&lt;b&gt;&#34; is not"},
		{http.MethodGet, "/statistic.csv?name=x", "", http.StatusNotFound, "<h1>Not found</h1>"},
		{http.MethodPost, "/rounds", "", http.StatusMethodNotAllowed, "<h1>This site is read-only</h1>"},
		{http.MethodGet, "/v1/rounds/20250106T000000Z/result", "text/html", http.StatusNotFound, "<p>Round is not published.</p>"},
		{http.MethodGet, "/v1/rounds/20250106T000000Z/result", "*/*", http.StatusNotFound, "round is not published\n"},
	} {
		request := httptest.NewRequest(test.method, test.path, nil)
		response := httptest.NewRecorder()
		request.Header.Set("Accept", test.accept)
		if handler.ServeHTTP(response, request); response.Code != test.status {
			t.Errorf("%s %s has status %d, expected %d", test.method, test.path, response.Code, test.status)
		}
		requireText(t, response.Body.String(), test.expected)
	}
}

func TestRoundOfAGapShowsOnlyItsOwnOutage(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	first := webtest.GetToday() - 4*webtest.Day
	collector.Publish(t, first, protocoltest.Outcome{})
	outage := ledger.Outage{Start: int64(first + 2*webtest.Day), End: int64(first + 3*webtest.Day)}
	outage.Stopped = "keeper-1"
	collector.SetGapReason(first, outage.FormatReason())
	collector.EditRound(first, func(round *ledger.RoundInfo) { round.GapOutages = &[]ledger.Outage{outage} })
	handler := web.NewHandler(collector.GetSource())
	for index, ending := range []string{".", "; keeper-1 was not running in that period.", "; keeper-1 was not running in the period before, in which the descriptor was due."} {
		requireText(t, getBody(t, handler, fmt.Sprint("/rounds/", first+protocol.RoundID(index+1)*webtest.Day)), "never started"+ending)
	}
	collector.EditRound(first, func(round *ledger.RoundInfo) { round.PrecedesUnknownPeriod = true })
	requireText(t, getBody(t, handler, fmt.Sprint("/rounds/", first+2*webtest.Day)), "may have been published; keeper-1 was not running")
}

func TestEveryPageShowsTheShortfallOfAnOpenRound(t *testing.T) {
	collector := publishDays(t, 1)
	collector.SetProgress(node.RoundProgress{ID: "20270106T000000Z", Shortfall: "Too few relays have reported: 4 of 10."})
	for _, path := range []string{"/", "/rounds", "/statistics"} {
		body := getBody(t, web.NewHandler(collector.GetSource()), path)
		requireText(t, body, `at risk. Too few relays have reported: 4 of 10. <a href="/rounds/20270106T000000Z">`)
	}
}

func TestRoundIsOverdueOnlyAfterItsOwnDeadlines(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	closing := webtest.GetToday() - 2*webtest.Day
	collector.Publish(t, closing-webtest.Day, protocoltest.Outcome{})
	collector.SetRound(closing, ledger.Closing, "")
	client, err := results.NewClient(collector.StartServer(t), collector.Generations)
	assert.RequireNoError(t, err)
	defer client.Close()
	// The round ended one to two days ago.
	for grace, isOverdue := range map[protocol.RoundID]bool{webtest.Day / 3: true, webtest.Day: false} {
		collector.EditRound(closing, func(round *ledger.RoundInfo) { round.ReportDeadline = round.Times.End + int64(grace) })
		view, err := client.FetchLatestResult(t.Context())
		assert.RequireNoError(t, err)
		hasNotice := strings.Contains(getBody(t, web.NewHandler(collector.GetSource()), "/"), "figures are old")
		if hasNotice != isOverdue || (view.Staleness != "") != isOverdue {
			t.Errorf("with a grace of %d s the site warns: %t, and the client says %q; expected a warning: %t", grace, hasNotice, view.Staleness, isOverdue)
		}
	}
}

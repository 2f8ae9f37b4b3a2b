package web_test

import (
	"fmt"
	"html"
	"net/http"
	"regexp"
	"testing"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// followLink returns the page to which the first link of body with the given label leads.
func followLink(t *testing.T, handler http.Handler, body, label string) string {
	t.Helper()
	match := regexp.MustCompile(`href="([^"]+)"[^>]*>` + label + "</a>").FindStringSubmatch(body)
	if match == nil {
		t.Fatalf("no link has the label %q in:\n%.3000s", label, body)
	}
	return getBody(t, handler, html.UnescapeString(match[1]))
}

func TestOldRelayKeepsItsHistoryAfterItsNameIsReused(t *testing.T) {
	for _, successorName := range []string{"relay-9", "relay-9b"} {
		collector := webtest.NewCollector(2, 10)
		first := webtest.GetToday() - 71*webtest.Day
		collector.Publish(t, first, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{9: protocol.NoReport}})
		relay := &collector.Roster.Relays[9]
		original := *relay
		relay.Name = successorName
		relay.Operator = "newcomer"
		relay.PublicKey[0]++
		for id := first + webtest.Day; id < webtest.GetToday(); id += webtest.Day {
			collector.Publish(t, id, protocoltest.Outcome{})
		}
		handler := web.NewHandler(collector.GetSource())
		linked := followLink(t, handler, getBody(t, handler, fmt.Sprint("/rounds/", first)), original.Name)
		for _, body := range []string{linked, getBody(t, handler, fmt.Sprint("/relays?search=", original.PublicKey))} {
			requireText(t, body, "Operator "+original.Operator, "included in 0 of the 1 published")
			requireText(t, followLink(t, handler, body, "Later →"), "Operator "+original.Operator, "included in 0 of the 0 published")
		}
		body := getBody(t, handler, "/relays?search="+successorName)
		body = followLink(t, handler, followLink(t, handler, body, "← Earlier"), "← Earlier")
		requireText(t, body, "Operator newcomer", "included in 11 of the 11 published", "not in this round's roster")
		requireText(t, getBody(t, handler, "/relays?search=absent"), "An earlier period may have one", "← Earlier")
	}
}

func TestLostRoundBeforeAKeyChangeShowsTheRelayAsMissing(t *testing.T) {
	// After 29 further rounds, the lost one is the first of its page.
	for _, laterCount := range []protocol.RoundID{1, 29} {
		collector := webtest.NewCollector(2, 10)
		lost := webtest.GetToday() - laterCount*webtest.Day
		collector.Publish(t, lost-webtest.Day, protocoltest.Outcome{})
		collector.SetRound(lost, ledger.Aborted, "too few relays")
		participation := &protocol.Participation{ReportedCount: 1}
		participation.AddMissing(collector.Roster.Relays[1].PublicKey)
		collector.SetParticipation(lost, participation)
		collector.Roster.Relays[1].PublicKey[0]++
		for id := lost + webtest.Day; id <= webtest.GetToday(); id += webtest.Day {
			collector.Publish(t, id, protocoltest.Outcome{})
		}
		body := getBody(t, web.NewHandler(collector.GetSource()), "/relays?search=relay-1")
		requireText(t, body, "This relay was missing")
		forbidText(t, body, "had reported")
	}
}

func TestRoundPageWordsItsThresholdsAsSuch(t *testing.T) {
	body := getBody(t, web.NewHandler(publishDays(t, 1).GetSource()), fmt.Sprint("/rounds/", webtest.GetToday()))
	requireText(t, body, "Relays included</dt><dd>10 of 10", "Required guard relays</dt><dd>at least 6 of 10")
}

package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// newDailyCollector returns a collector that has published the last dayCount days. change, unless it is nil, runs
// before each round with its age in days.
func newDailyCollector(t *testing.T, relayCount, dayCount int, change func(collector *webtest.Collector, age int)) *webtest.Collector {
	collector := webtest.NewCollector(2, relayCount)
	for age := dayCount; age >= 1; age-- {
		if change != nil {
			change(collector, age)
		}
		collector.Publish(t, webtest.GetToday()-protocol.RoundID(age)*webtest.Day, protocoltest.Outcome{})
	}
	return collector
}

func TestBrowserShowsEveryThresholdOfARound(t *testing.T) {
	collector := newDailyCollector(t, 5, 1, func(collector *webtest.Collector, _ int) {
		for index := range collector.Roster.Relays {
			collector.Roster.Relays[index].Roles = roster.GuardAndExit
		}
	})
	today := webtest.GetToday()
	collector.SetRound(today, ledger.Counting, "")
	collector.SetProgress(node.RoundProgress{
		ID: today.String(), Detail: "collecting", ListedCount: 12, RequiredCount: 8, EnrolledCount: 12, ReportedCount: 10,
		Roles:     []node.RoleProgress{{Role: "exit", ListedCount: 6, RequiredCount: 5, EnrolledCount: 6, ReportedCount: 4}},
		Shortfall: "Too few relays have reported: 4 of 6 exit relays.",
	})
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	requireText(t, b.readPage(fmt.Sprint(baseURL, "/rounds/", today, "/progress")), "Too few relays have reported", "Role exit: 5 needed, 6 enrolled, 4 reported")
	// 60% would be 3 relays, but 2 may collude and 3 more are needed.
	requireText(t, strings.Join(strings.Fields(b.readPage(fmt.Sprint(baseURL, "/rounds/", today-webtest.Day))), " "), "Required relays at least 5 of 5", "Required exit relays at least 5 of 5", "Required guard relays at least 5 of 5")
}

func TestBrowserBlamesNoRelayForACollectorsOutage(t *testing.T) {
	collector := newDailyCollector(t, 10, 3, nil)
	id := webtest.GetToday() - 2*webtest.Day
	participation := &protocol.Participation{RequiredCount: 6}
	participation.AddMissing(collector.Roster.Relays[1].PublicKey)
	collector.SetRound(id, ledger.Aborted, "expired; keeper-1 did not answer tally")
	collector.SetParticipation(id, participation)
	baseURL := collector.StartServer(t)
	forbidText(t, startBrowser(t, baseURL).readPage(baseURL+"/relays?search=relay-1"), "This relay was missing")
}

func TestBrowserShowsNoOutdatedOutcomeOrPromise(t *testing.T) {
	collector := newDailyCollector(t, 10, 3, nil)
	addresses := []string{"a.invalid:1", "b.invalid:1", "c.invalid:1"}
	collector.SetRound(webtest.GetToday()-webtest.Day, ledger.Unconfirmed, "expired; no vote from keeper-1")
	collector.SetFailure(ledger.ErrCatchingUp)
	collector.SetNodes(
		node.CollectorNodes{Name: "keeper-0", Addresses: addresses, Unreachable: addresses, IsDown: true},
		node.CollectorNodes{Name: "keeper-1", Addresses: addresses, Unreachable: addresses[:1]})
	baseURL := collector.StartServer(t)
	text := startBrowser(t, baseURL).readPage(baseURL + "/rounds")
	requireText(t, text, "Redundancy lost at keeper-1", "has not yet fetched")
	forbidText(t, text, "no vote from", "Rounds go on")
}

func TestBrowserKeepsTheRequestedWindowLength(t *testing.T) {
	baseURL := newDailyCollector(t, 10, 20, nil).StartServer(t)
	today := webtest.GetToday()
	b := startBrowser(t, baseURL)
	b.runSteps(chromedp.Navigate(fmt.Sprint(baseURL, "/statistic?name=exit_circuits&rounds=8&until=", today-18*webtest.Day)))
	b.clickAndExpect(`//a[@rel="next"]`, "Last value in this period")
	if actual, expected := b.evaluateText(`document.querySelectorAll("tbody tr").length + location.search.slice(-16)`), fmt.Sprint("8", today-10*webtest.Day); actual != expected {
		t.Errorf("row count and last round are %s, expected %s", actual, expected)
	}
}

func TestBrowserTagsADistinctCountThatLacksGuards(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.SkewWeights()
	collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{
		DistinctCounts: map[string]float64{"guard_clients": 1e6}, Excluded: map[int]protocol.Inclusion{0: protocol.NoReport, 1: protocol.NoReport},
	})
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.readPage(baseURL + "/statistic?name=guard_clients")
	requireText(t, b.evaluateText(`document.querySelector("p.latest").innerText`), "included relays only")
}

func TestHistoryFollowsTheRelayThatHadTheName(t *testing.T) {
	collector := newDailyCollector(t, 11, 4, func(collector *webtest.Collector, age int) {
		if age == 2 {
			collector.Roster.Relays[1].Name = "renamed"
			collector.Roster.Sort()
		}
	})
	requireText(t, getBody(t, web.NewHandler(collector.GetSource()), "/relays?search=relay-1"), "<h1>Relay relay-1</h1>", "included in 4 of the 4")
}

func TestBrowserCreditsNoKeyWithTheRoundsOfItsNamesake(t *testing.T) {
	for linkCount, isNewOperator := range map[string]bool{"2": false, "0": true} {
		var removedKey identity.PublicKey
		collector := newDailyCollector(t, 5, 4, func(collector *webtest.Collector, age int) {
			if relay := &collector.Roster.Relays[1]; age == 2 {
				removedKey = relay.PublicKey
				relay.PublicKey = identity.NewPrivateKey([32]byte{1, 2, 3}).Public()
				if isNewOperator {
					relay.Operator = "other"
				}
			}
		})
		collector.SetRound(webtest.GetToday(), ledger.Counting, "")
		baseURL := collector.StartServer(t)
		b := startBrowser(t, baseURL)
		for search, expected := range map[string]string{"relay-1": "true,true,false,false", removedKey.String(): "false,false,true,true"} {
			requireText(t, b.readPage(baseURL+"/relays?search="+search), "included in 2 of the 2")
			b.expectValue(`[...document.querySelectorAll(".history tbody td")].map(cell => cell.innerText.includes("included"))`, expected)
			b.expectValue(`document.querySelectorAll(".history td a").length`, linkCount)
		}
	}
}

func TestHistoryIsUnavailableDuringCatchUp(t *testing.T) {
	collector := newDailyCollector(t, 10, 1, nil)
	collector.SetFailure(ledger.ErrCatchingUp)
	for _, path := range []string{"/statistic.csv?name=exit_circuits", "/statistic.csv?name=earlier", "/statistic?name=earlier"} {
		getResponse(t, web.NewHandler(collector.GetSource()), path, http.StatusServiceUnavailable)
	}
}

func TestRejectionWarningAdmitsPartlyCountedEvents(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{Counts: map[string][]int64{"rejected_events": {1e9}}})
	body := getBody(t, web.NewHandler(collector.GetSource()), "/")
	requireText(t, body, "Relays rejected about")
	forbidText(t, body, "in no other total")
}

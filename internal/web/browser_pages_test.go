package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// newSampleCollector returns 40 days of synthetic rounds, of which one is aborted and two never started.
func newSampleCollector(t *testing.T, relayCount int) *webtest.Collector {
	collector := webtest.NewCollector(6, relayCount)
	today := webtest.GetToday()
	collector.SkewWeights()
	for age := protocol.RoundID(1); age <= 40; age++ {
		if id := today - age*webtest.Day; age == 9 {
			collector.SetRound(id, ledger.Aborted, "round key lost by keeper-3")
		} else if age != 21 && age != 22 {
			collector.Publish(t, id, collector.DrawOutcome(id))
		}
	}
	collector.SetRound(today, ledger.Counting, "")
	collector.SetProgress(node.RoundProgress{
		ID: today.String(), State: "counting", Detail: "waiting for the round to end",
		ListedCount: relayCount, RequiredCount: relayCount * 85 / 100, EnrolledCount: relayCount * 98 / 100,
	})
	return collector
}

func TestBrowserLayout(t *testing.T) {
	relayCount := 300
	if *screenshotDirectory != "" {
		relayCount = 6500
	}
	baseURL := newSampleCollector(t, relayCount).StartServer(t)
	today := webtest.GetToday()
	b := startBrowser(t, baseURL)
	paths := map[string]string{
		"overview": "/", "statistics": "/statistics", "rounds": "/rounds", "about": "/about",
		"statistic": "/statistic?name=guard_clients", "classes": "/statistic?name=exit_bytes_by_port_class&rounds=90",
		"ports": "/statistic?name=exit_streams_by_port", "noise": "/statistic?name=exit_bytes_by_port&bin=7",
		"round": fmt.Sprint("/rounds/", today-webtest.Day), "open": fmt.Sprint("/rounds/", today),
		"relays": fmt.Sprint("/rounds/", today-webtest.Day, "/relays"), "relay": "/relays?search=relay-12", "api": "/api",
	}
	backgrounds := map[string]bool{}
	for colorScheme, width := range map[string]int64{"light": 1200, "dark": 320} {
		b.setDisplay(width, 800, colorScheme)
		for name, path := range paths {
			b.runSteps(chromedp.Navigate(baseURL + path))
			b.checkLayout()
			backgrounds[b.evaluateText("getComputedStyle(document.body).backgroundColor")] = true
			b.saveScreenshot(name+"-"+colorScheme, chromedp.FullScreenshot(100))
		}
	}
	if len(backgrounds) != 2 {
		t.Errorf("pages have the backgrounds %v, expected one per color scheme", backgrounds)
	}
	b.setDisplay(1200, 950, "light")
	b.runSteps(chromedp.Navigate(baseURL))
	if drawnCount := b.evaluateText(`[...document.querySelectorAll("path.band")].filter(band => band.getBoundingClientRect().width > 300).length`); drawnCount != "6" {
		t.Errorf("overview draws %s confidence bands, expected 6", drawnCount)
	}
	b.saveScreenshot("results-site", chromedp.CaptureScreenshot())
}

func TestBrowserNavigation(t *testing.T) {
	collector := newSampleCollector(t, 300)
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.runSteps(chromedp.Navigate(baseURL))
	b.clickAndExpect(`//a[text()="Bytes by port class"]`, "All 4 bins")
	b.clickAndExpect(`//a[text()="p2p"]`, "round key lost by keeper-3")
	b.clickAndExpect(`(//tbody//a)[1]`, "Epsilon, counters")
	b.runSteps(chromedp.SendKeys(`//input[@name="search"]`, "RELAY-123"))
	b.clickAndExpect(`//button`, "operator-123")
	b.clickAndExpect(`//a[text()="relay-123"]`, "of the 27 published rounds")
}

func TestBrowserFollowsOpenRoundAndKeepsTheFocus(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Measurement.Schedule.RoundDuration = time.Minute
	collector.Measurement.Schedule.EnrollWindow = time.Second
	id := protocol.RoundID(time.Now().Truncate(time.Minute).Unix())
	collector.SetRound(id, ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.runSteps(chromedp.Navigate(fmt.Sprint(baseURL, "/rounds/", id)))
	b.runSteps(chromedp.KeyEvent("\t\t\t"))
	const frameText = `(document.querySelector("iframe").contentDocument.body?.innerText ?? "")`
	collector.SetProgress(node.RoundProgress{ID: id.String(), Detail: "waiting for keeper-1", ListedCount: 10, RequiredCount: 9, EnrolledCount: 7})
	b.waitUntil(`/waiting for keeper-1[^]*7 of 10 relays enrolled/.test(` + frameText + `)`)
	collector.Publish(t, id, collector.DrawOutcome(id))
	b.waitUntil(frameText + `.includes("See the totals")`)
	if focused := b.evaluateText("document.activeElement.innerText"); focused != "Statistics" {
		t.Errorf("focus is on %.40q, expected the third link", focused)
	}
	b.evaluateText(`document.querySelector("iframe").contentDocument.querySelector("a").focus()`)
	_, err := chromedp.RunResponse(b.ctx, chromedp.KeyEvent("\r"))
	b.requireSuccess(err)
	requireText(t, b.evaluateText("document.body.innerText"), "totals.csv")
}

func TestBrowserShowsExactValuesAndWarningsOnAPhone(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	outcome := protocoltest.Outcome{
		Counts:         map[string][]int64{"exit_bytes": {196_612_345_678_901}, "exit_streams": {-1 << 62}},
		DistinctCounts: map[string]float64{"guard_clients": 1e8}, Excluded: map[int]protocol.Inclusion{1: protocol.InvalidReport},
	}
	collector.Publish(t, today-2*webtest.Day, outcome)
	collector.SkewWeights()
	collector.Publish(t, today-webtest.Day, outcome)
	collector.SetRound(today, ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	for _, width := range []int64{390, 320} {
		b.setDisplay(width, 800, "light")
		for path, expectedParts := range map[string][]string{
			"/":                             {"196,612,345,678,901", "of exit weight", "saturated: a lower bound", "at least", "implausible"},
			"/statistics":                   {"196,612,345,678,901", "of exit weight", "(196 to "},
			"/statistic?name=exit_bytes":    {"196,612,345,678,901", "of exit weight", "90.0% of exit relays", "included relays only"},
			"/statistic?name=exit_streams":  {"-4,611,686,018,427,387,904", "implausible"},
			"/statistic?name=guard_clients": {"at least", "saturated: a lower bound"},
			"/relays?search=relay-1":        {"included in 0 of the 2", "sent an invalid report", "failed its checksum"},
			fmt.Sprint("/rounds/", today-2*webtest.Day): {"196,612,345,678,901", "No network estimate", "sent an invalid report"},
		} {
			requireText(t, b.readPage(baseURL+path), expectedParts...)
			b.checkLayout()
			b.saveScreenshot(fmt.Sprintf("phone-%d-%s", width, strings.NewReplacer("/", "", "?", "-").Replace(path)), chromedp.FullScreenshot(100))
		}
	}
}

func TestBrowserPagesThroughTwoYears(t *testing.T) {
	const dayCount = 730
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	setMeasurement(t, collector, "[[statistic]]\nname = \"fetches\"\nevent = \"fetch\"\nuser_bound = 1\n")
	for age := protocol.RoundID(1); age <= dayCount; age++ {
		collector.Publish(t, today-age*webtest.Day, protocoltest.Outcome{Counts: map[string][]int64{"fetches": {1e6 + int64(age)}}})
	}
	collector.SetRound(today, ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.runSteps(chromedp.Navigate(baseURL + "/statistic?name=fetches"))
	b.clickAndExpect(`//a[text()="365"]`, "1,000,365")
	b.clickAndExpect(`//a[@rel="prev"]`, "1,000,730")
	b.checkLayout()
	if counts := b.evaluateText(`["tbody tr", "rect.column", "a[rel=prev]"].map(selector => document.querySelectorAll(selector).length)`); counts != "365,365,0" {
		t.Errorf("first year has %s rows, columns and links to earlier rounds, expected 365,365,0", counts)
	}
	b.clickAndExpect(`//a[@rel="next"]`, "1,000,001")
	_, query, _ := strings.Cut(b.evaluateText(`document.querySelector("a[download]").href`), "?")
	if records := readHistory(t, web.NewHandler(collector.GetSource()), query); len(records) != dayCount || records[0][4] != "1000730" {
		t.Errorf("download has %d rows from %v, expected %d", len(records), records[0], dayCount)
	}
}

package web_test

import (
	"bytes"
	"fmt"
	"image/png"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestBrowserShowsEachRoundAtRiskUnlessACollectorIsDown(t *testing.T) {
	collector := newDailyCollector(t, 10, 1, nil)
	today := webtest.GetToday()
	collector.SetRound(today, ledger.Counting, "")
	collector.SetProgress(
		node.RoundProgress{ID: today.String(), Shortfall: "Too few relays: 2 of 5 bridge relays."},
		node.RoundProgress{ID: (today + webtest.Day).String(), Shortfall: "Too few relays: 8 of 14, at least 10."})
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	requireText(t, b.readPage(baseURL+"/"), "2 of 5 bridge relays", "8 of 14, at least 10")
	collector.SetNodes(node.CollectorNodes{Name: "keeper-0", IsDown: true})
	requireText(t, b.readPage(baseURL+"/rounds"), "No answer from keeper-0")
	for _, path := range []string{"/rounds", fmt.Sprint("/rounds/", today, "/progress")} {
		forbidText(t, b.readPage(baseURL+path), "Too few relays")
	}
}

func TestBrowserSortsByTheChangeThatItShows(t *testing.T) {
	baseURL := publishCountries(t, 250, 5).StartServer(t)
	b := startBrowser(t, baseURL)
	for _, order := range []string{"change", "-change"} {
		b.readPage(baseURL + "/statistic?name=users_by_country&sort=" + order)
		var percents []int
		for _, text := range strings.Fields(b.evaluateText(`[...document.querySelectorAll(".ranking tbody td:nth-child(4)")].map(cell => cell.innerText).join(" ")`)) {
			factor, isFactor := strings.CutPrefix(text, "×")
			percent, err := strconv.Atoi(strings.TrimSuffix(factor, "%"))
			b.requireSuccess(err)
			if isFactor {
				percent = 100 * (percent - 1)
			}
			percents = append(percents, percent)
		}
		if order == "-change" {
			slices.Reverse(percents)
		}
		if len(percents) < 100 || !slices.IsSorted(percents) {
			t.Errorf("sorted by %s, the changes are %v, expected at least 100 in order", order, percents)
		}
	}
}

func TestBrowserCallsNoSurgeLostInTheNoise(t *testing.T) {
	collector := webtest.NewCollector(2, 100)
	collector.MeasureCountries(t, 250)
	counts := slices.Repeat([]float64{8000}, 251)
	counts[3] = 8000 * 8
	counts[4] = 0
	collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{GroupCounts: map[string][]float64{"clients_by_country": counts}})
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	for bin, isLost := range map[string]string{"ad": "false", "ae": "true"} {
		b.readPage(baseURL + "/statistic?name=clients_by_country&bin=" + bin)
		b.expectValue(`/\(.* to .*\)/.test(document.querySelector("p.latest").innerText)`, "true")
		b.expectValue(`document.querySelector("p.latest").innerText.includes("lost in the noise")`, isLost)
	}
}

// measureContrast returns the difference between the brightest and the darkest green inside the first element of selector, of 255.
func (b *browser) measureContrast(selector string) uint32 {
	data, err := chromedp.Run(b.ctx, chromedp.Screenshot(selector))
	b.requireSuccess(err)
	image, err := png.Decode(bytes.NewReader(data))
	b.requireSuccess(err)
	var greens []uint32
	inside := image.Bounds().Inset(3)
	for x := inside.Min.X; x < inside.Max.X; x++ {
		_, green, _, _ := image.At(x, inside.Min.Y).RGBA()
		greens = append(greens, green>>8)
	}
	return slices.Max(greens) - slices.Min(greens)
}

func TestBrowserHatchesEveryLostCellAndLabelsEveryColumn(t *testing.T) {
	for _, columnCount := range []int{14, 60} {
		collector := webtest.NewCollector(2, 10)
		setMeasurement(t, collector, fmt.Sprintf(`[[statistic]]
name = "streams"
event = "stream"
user_bound = 100
group = [{ by = "country", value_ranges = ["1-60"] }, { by = "port", value_ranges = ["8001-%d"] }]
`, 8000+columnCount-1))
		// The first row has traffic in its first cell. The others have only noise.
		collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{Counts: map[string][]int64{"streams": {1e5, 100}}, HasNoise: true})
		baseURL := collector.StartServer(t)
		b := startBrowser(t, baseURL)
		for width, colorScheme := range map[int64]string{1280: "light", 360: "dark"} {
			b.setDisplay(width, 800, colorScheme)
			b.readPage(baseURL + "/statistic?name=streams")
			b.expectValue(`[...document.querySelectorAll(".heat thead th")].filter(cell => cell.innerText && cell.offsetWidth >= 14).length`, fmt.Sprint(columnCount))
			b.expectValue(`document.querySelectorAll(".heat .lost:not(.shade-0)").length`, "0")
			if contrast := b.measureContrast("(//td[contains(@class, 'lost')])[1]"); contrast < 40 {
				t.Errorf("%s: the hatching has a contrast of %d, expected at least 40 of 255", colorScheme, contrast)
			}
			b.checkLayout()
			b.saveScreenshot(fmt.Sprint("ports-", columnCount, "-", width), chromedp.FullScreenshot(100))
		}
	}
}

func TestBrowserReachesTheLatestRoundsFromAnOldExclusion(t *testing.T) {
	collector := newDailyCollector(t, 10, 69, nil)
	first := webtest.GetToday() - 70*webtest.Day
	collector.Publish(t, first, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{1: protocol.NoReport}})
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.readPage(fmt.Sprint(baseURL, "/rounds/", first))
	b.clickAndExpect(`//a[text()="relay-1"]`, "included in 0 of the 1")
	for range 3 {
		b.clickAndExpect(`//a[@rel="next"]`, "included in ")
	}
	b.expectValue(`document.querySelectorAll("a[rel=next]").length`, "0")
	b.expectValue(fmt.Sprintf(`document.querySelectorAll('.history a[href="/rounds/%s"]').length`, webtest.GetToday()-webtest.Day), "1")
}

func TestBrowserOpensTheValueOfTheCellsOwnRound(t *testing.T) {
	collector := publishCountries(t, 5, 4)
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.readPage(baseURL + "/statistic?name=hourly_requests&bin=aa|03:00:00")
	const cell = "(//table[contains(@class, 'heat')]/tbody/tr)[3]/td[6]/a"
	tooltip := b.evaluateText(fmt.Sprintf(`document.evaluate(%q, document).iterateNext().title`, cell))
	b.clickAndExpect(cell, "Last value in this period: "+(webtest.GetToday()-3*webtest.Day).Time().Format("2 Jan 2006"))
	b.expectValue(`"aa|05:00:00: " + document.querySelector("p.latest").innerText.trim()`, tooltip)
}

func TestBrowserShowsAYearOfDailyRounds(t *testing.T) {
	const dayCount = 400
	collector := webtest.NewCollector(2, 10)
	collector.SkewWeights()
	today := webtest.GetToday()
	formatDay := func(age protocol.RoundID, layout string) string {
		return (today - age*webtest.Day).Time().Format(layout)
	}
	for age := protocol.RoundID(dayCount); age >= 1; age-- {
		if id := today - age*webtest.Day; age == 100 {
			collector.SetRound(id, ledger.Aborted, "too few relays")
		} else if age < 200 || age > 204 {
			collector.Publish(t, id, collector.DrawOutcome(id))
		}
	}
	collector.SetRound(today, ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	for width, colorScheme := range map[int64]string{1280: "light", 360: "dark"} {
		b.setDisplay(width, 800, colorScheme)
		requireText(t, b.readPage(baseURL+"/?rounds=365"), "Network usage on "+formatDay(1, "2 Jan 2006"), formatDay(204, "2 Jan 2006")+" to "+formatDay(200, "2 Jan 2006"))
		b.checkLayout()
		b.saveScreenshot(fmt.Sprint("year-overview-", width), chromedp.FullScreenshot(100))
		b.readPage(baseURL + "/statistic?name=exit_circuits&rounds=365")
		b.expectValue(`[".values tbody tr", ".chart .column", ".chart .gap"].map(selector => document.querySelectorAll(selector).length)`, "365,359,6")
		b.expectValue(`[...document.querySelectorAll(".chart text[dy='18']")].map(label => label.textContent)`,
			strings.Join([]string{formatDay(365, "Jan 2006"), formatDay(183, "Jan 2006"), formatDay(1, "Jan 2006")}, ","))
		b.checkLayout()
		b.saveScreenshot(fmt.Sprint("year-trend-", width), chromedp.CaptureScreenshot())
		b.clickAndExpect(`//a[@rel="prev"]`, "Last value in this period: "+formatDay(366, "2 Jan 2006"))
		b.expectValue(`document.querySelectorAll(".values tbody tr").length`, fmt.Sprint(dayCount-365))
		b.clickAndExpect(`//a[@rel="next"]`, "Last value in this period: "+formatDay(1, "2 Jan 2006"))
	}
}

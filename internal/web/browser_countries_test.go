package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func (b *browser) expectValue(expression, expected string) {
	b.t.Helper()
	if actual := b.evaluateText(expression); actual != expected {
		b.t.Errorf("%s is %q, expected %q", expression, actual, expected)
	}
}

func TestBrowserFindsTheBlockedCountryAndItsHour(t *testing.T) {
	const (
		firstBins = `[...document.querySelectorAll(".ranking tbody a")].slice(0, 3).map(link => link.innerText)`
		firstBin  = firstBins + `[0]`
		// emptyHours counts the cells that are lost in the noise in the first two rows.
		emptyHours = `[0, 1].map(row => document.querySelector(".heat tbody").rows[row].querySelectorAll(".lost").length)`
	)
	collector := publishCountries(t, 250, 12)
	collector.SetRound(webtest.GetToday()-6*webtest.Day, ledger.Aborted, "too few relays")
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	for width, colorScheme := range map[int64]string{1280: "light", 360: "dark"} {
		checkPage := func(name string) {
			b.checkLayout()
			b.saveScreenshot(fmt.Sprint(name, "-", width), chromedp.FullScreenshot(100))
		}
		b.setDisplay(width, 800, colorScheme)
		requireText(t, b.readPage(baseURL+"/statistic?name=users_by_country"), "Daily users <by requests>.", " users (", "All 251 bins")
		b.expectValue(firstBins, "ak,ab,aa")
		checkPage("ranking")
		b.clickAndExpect(`.ranking a[href*="sort=bin"]`, "Page 1 of 2")
		b.expectValue(firstBins, "aa,ab,ac")
		b.clickAndExpect(`a[rel=next]`, "Page 2 of 2")
		b.expectValue(firstBin, "hs")
		b.clickAndExpect(`.ranking a[href*="sort=-change"]`, "×20")
		b.expectValue(firstBin, "ak")
		b.clickAndExpect(`.ranking [aria-sort=descending] a`, "anomalous")
		b.expectValue(firstBin, "ae")
		b.clickAndExpect(`.ranking tbody a`, "users_by_country: ae")
		b.expectValue(`["value", "anomalous"].map(name => document.querySelectorAll(".chart circle." + name).length)`, "10,1")
		checkPage("trend")

		requireText(t, b.readPage(baseURL+"/statistic?name=hourly_requests"), "the 40 largest of 251 rows")
		// The faintest shade is unused, because all values that small are lost in the noise.
		b.expectValue(`new Set([...document.querySelectorAll(".heat tbody td")].map(cell => getComputedStyle(cell).backgroundColor)).size`, "8")
		checkPage("heat-map")
		b.clickAndExpect(`.heat a[title^="ae|04:00:00"]`, "Heat map by round")
		b.expectValue(emptyHours, "20,0")
		b.expectValue(`document.querySelectorAll(".heat .gap").length`, "24")
		checkPage("hours")

		requireText(t, b.readPage(baseURL+"/statistic?name=exit_streams_by_bytes_read"), "quantile 0.5", "quantile 0.9")
		checkPage("quantiles")
		requireText(t, b.readPage(baseURL+"/statistic?name=mean_stream_bytes"), "exit_bytes divided by exit_streams", " kB (")
		checkPage("ratio")
	}
}

package web_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdplog "github.com/chromedp/cdproto/log"
	cdpnetwork "github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

var screenshotDirectory = flag.String("screenshots", "", "write screenshots of the site to this directory")

// browser is a Chromium tab in which pages cannot run scripts. The test's own expressions still run.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser fails the test if a page requests anything outside baseURL or violates its security policy.
func startBrowser(t *testing.T, baseURL string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI is true, so the browser tests are required: %v", err)
	} else if err != nil {
		t.Skip("chromium is not on PATH: install it to run the browser tests")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 5*time.Minute)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	var mutex sync.Mutex
	var violations []string
	ctx, cancelTab := chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		mutex.Lock()
		defer mutex.Unlock()
		if request, ok := event.(*cdpnetwork.EventRequestWillBeSent); ok && !strings.HasPrefix(request.Request.URL, baseURL+"/") {
			violations = append(violations, "request for "+request.Request.URL)
		} else if logged, ok := event.(*cdplog.EventEntryAdded); ok && logged.Entry.Level == "error" {
			violations = append(violations, logged.Entry.Text)
		}
	}))
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		cancelTimeout()
		mutex.Lock()
		defer mutex.Unlock()
		if len(violations) > 0 {
			t.Errorf("browser reported %q", violations)
		}
	})
	b := &browser{t, ctx}
	b.runSteps(chromedp.Navigate(baseURL + "/about"))
	_, err = chromedp.Call(ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true})
	b.requireSuccess(err)
	return b
}

func (b *browser) requireSuccess(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	b.requireSuccess(chromedp.Do(b.ctx, steps...))
}

func (b *browser) setDisplay(width, height int64, colorScheme string) {
	b.runSteps(chromedp.EmulateViewport(width, height))
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: colorScheme}}
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features})
	b.requireSuccess(err)
}

func (b *browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	b.requireSuccess(err)
	return text
}

// clickThrough clicks an element, waits for the next page and requires that it shows expected.
func (b *browser) clickThrough(selector, expected string) {
	b.t.Helper()
	_, err := chromedp.RunResponse(b.ctx, chromedp.Click(selector))
	b.requireSuccess(err)
	requireText(b.t, b.evaluateText("document.body.innerText"), expected)
}

func (b *browser) saveScreenshot(name string, capture chromedp.Action[[]byte]) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, capture)
		b.requireSuccess(err)
		b.requireSuccess(os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}

// newSampleCollector returns 40 days of synthetic rounds, of which one is aborted and two never started.
func newSampleCollector(t *testing.T, relayCount int) *webtest.Collector {
	collector, today := webtest.NewCollector(6, relayCount), webtest.GetToday()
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
	baseURL, today := newSampleCollector(t, relayCount).StartServer(t), webtest.GetToday()
	b := startBrowser(t, baseURL)
	paths := map[string]string{
		"overview": "/", "statistics": "/statistics", "rounds": "/rounds", "about": "/about",
		"statistic": "/statistic?name=guard_clients", "classes": "/statistic?name=exit_bytes_by_port_class&rounds=90",
		"ports": "/statistic?name=exit_streams_by_port", "noise": "/statistic?name=exit_bytes_by_port&bin=7",
		"round": fmt.Sprint("/rounds/", today-webtest.Day), "open": fmt.Sprint("/rounds/", today),
		"relays": fmt.Sprint("/rounds/", today-webtest.Day, "/relays"),
	}
	backgrounds := map[string]bool{}
	for colorScheme, width := range map[string]int64{"light": 1200, "dark": 360} {
		b.setDisplay(width, 800, colorScheme)
		for name, path := range paths {
			b.runSteps(chromedp.Navigate(baseURL + path))
			if overflow := b.evaluateText("document.documentElement.scrollWidth - document.documentElement.clientWidth"); overflow != "0" {
				t.Errorf("%s is %s pixels wider than a window of %d", path, overflow, width)
			}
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
	b.clickThrough(`//a[text()="Bytes by port class"]`, "All 4 bins")
	b.clickThrough(`//a[text()="p2p"]`, "round key lost by keeper-3")
	b.clickThrough(`(//tbody//a)[1]`, "Epsilon, counters")
	b.runSteps(chromedp.SendKeys(`//input[@name="search"]`, "RELAY-123"))
	b.clickThrough(`//button`, "operator-123")
}

func TestBrowserFollowsOpenRound(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Measurement.Schedule.RoundDuration, collector.Measurement.Schedule.EnrollWindow = time.Minute, time.Second
	id := protocol.RoundID(time.Now().Truncate(time.Minute).Unix())
	collector.SetRound(id, ledger.Counting, "")
	baseURL := collector.StartServer(t)
	b := startBrowser(t, baseURL)
	b.runSteps(chromedp.Navigate(fmt.Sprint(baseURL, "/rounds/", id)))
	collector.SetProgress(node.RoundProgress{ID: id.String(), ListedCount: 10, RequiredCount: 9, EnrolledCount: 7})
	b.runSteps(chromedp.WaitReady(`//progress[@value="7"]`))
	collector.Publish(t, id, collector.DrawOutcome(id))
	b.runSteps(chromedp.WaitReady(`//a[text()="totals.csv"]`))
}

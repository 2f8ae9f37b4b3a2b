package web_test

import (
	"context"
	"flag"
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
)

const stepTimeout = time.Minute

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

// readPage opens address and returns the text that is visible.
func (b *browser) readPage(address string) string {
	b.t.Helper()
	b.runSteps(chromedp.Navigate(address))
	return b.evaluateText("document.body.innerText")
}

// waitUntil polls expression, because a page without scripts runs no timer.
func (b *browser) waitUntil(expression string) {
	b.t.Helper()
	for deadline := time.Now().Add(stepTimeout); b.evaluateText(expression) != "true"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is still false", expression)
		}
	}
}

// listBrokenWords is an expression for the words of up to 16 letters and digits that span two lines.
const listBrokenWords = `(() => {
	const broken = [], walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = document.createRange();
	while (walker.nextNode()) {
		if (walker.currentNode.parentElement.closest("code, pre, svg")) continue;
		for (const word of walker.currentNode.data.matchAll(/[A-Za-z]+|[0-9][0-9,.]*/g)) {
			range.setStart(walker.currentNode, word.index);
			range.setEnd(walker.currentNode, word.index + word[0].length);
			if (word[0].length <= 16 && range.getClientRects().length > 1) broken.push(word[0]);
		}
	}
	return broken;
})()`

// checkLayout requires that the page fits the window's width without breaking a word.
func (b *browser) checkLayout() {
	b.t.Helper()
	address := b.evaluateText("location.href + ' at ' + innerWidth")
	if overflow := b.evaluateText("document.documentElement.scrollWidth - document.documentElement.clientWidth"); overflow != "0" {
		b.t.Errorf("%s is %s pixels too wide", address, overflow)
	}
	if words := b.evaluateText(listBrokenWords); words != "" {
		b.t.Errorf("%s breaks the words %.200s", address, words)
	}
}

// clickAndExpect clicks an element, waits for the next page and requires that it shows expected.
func (b *browser) clickAndExpect(selector, expected string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	_, err := chromedp.RunResponse(ctx, chromedp.Click(selector))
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

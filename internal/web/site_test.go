package web_test

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

var (
	linkPattern    = regexp.MustCompile(`(?:href|src|action)="([^"]*)"`)
	invalidPattern = regexp.MustCompile(`NaN|Inf|ZgotmplZ|<script|<img src=x|%!|<no value>`)
)

// crawlSite requires that every link from / leads to a well-formed response, and returns their concatenation.
func crawlSite(t *testing.T, handler http.Handler) string {
	t.Helper()
	var bodies strings.Builder
	isVisited := map[string]bool{"/": true}
	queue := []string{"/"}
	for ; len(queue) > 0; queue = queue[1:] {
		response := getResponse(t, handler, queue[0], http.StatusOK)
		requireText(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		if !strings.HasPrefix(response.Header().Get("Content-Type"), "text/html") {
			continue
		}
		body := response.Body.String()
		if invalid := invalidPattern.FindString(body); invalid != "" {
			t.Fatalf("%s contains %q", queue[0], invalid)
		}
		bodies.WriteString(body)
		for _, match := range linkPattern.FindAllStringSubmatch(body, -1) {
			link, _, _ := strings.Cut(html.UnescapeString(match[1]), "#")
			if !strings.HasPrefix(link, "/") || strings.HasPrefix(link, "//") {
				t.Fatalf("%s refers to the outside resource %q", queue[0], link)
			}
			if !isVisited[link] {
				isVisited[link] = true
				queue = append(queue, link)
			}
		}
	}
	return bodies.String()
}

func setMeasurement(t *testing.T, collector *webtest.Collector, statistics string) {
	t.Helper()
	header, _, _ := strings.Cut(measurement.DefaultTOML, "[[statistic]]")
	m, err := measurement.Parse("measurement.toml", []byte(header+statistics))
	if err != nil {
		t.Fatal(err)
	}
	collector.Measurement = m
}

func TestSiteWithoutResults(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	handler := web.NewHandler(collector.GetSource())
	requireText(t, crawlSite(t, handler), "No result yet")
	collector.SetRound(webtest.GetToday()-webtest.Day, ledger.Unconfirmed, "no answer from keeper-1")
	collector.SetRound(webtest.GetToday(), ledger.Counting, "")
	collector.SetRound(webtest.GetToday()+webtest.Day, ledger.Scheduled, "")
	requireText(t, crawlSite(t, handler), "no answer from keeper-1", "state scheduled", `http-equiv="refresh" content="30"`)
	for _, path := range []string{"/rounds/20200101T000000Z", "/rounds/x", "/statistic?name=x", fmt.Sprint("/rounds/", webtest.GetToday(), "/relays")} {
		getResponse(t, handler, path, http.StatusNotFound)
	}
	getResponse(t, handler, "/?until=x", http.StatusBadRequest)
}

func TestOverview(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	outcome := protocoltest.Outcome{
		Counts:         map[string][]int64{"exit_circuits": {412_000_000}, "exit_bytes": {198e12}, "exit_streams_by_port_class": {0, 1e9, 3e9, 0}},
		DistinctCounts: map[string]float64{"guard_clients": 2e6},
	}
	collector.Publish(t, today-5*webtest.Day, outcome)
	collector.SetRound(today-4*webtest.Day, ledger.Aborted, "round key lost by keeper-1")
	collector.Publish(t, today-webtest.Day, outcome)
	collector.SetRound(today, ledger.Counting, "")
	handler := web.NewHandler(collector.GetSource())
	body := getBody(t, handler, "/")
	requireText(t, body, "412.000 million", "198.00", "2.00 million", "75.0%", "lost in the noise</span></span>", "round key lost by keeper-1", "never started")
	firstChart, _, _ := strings.Cut(body, "</article>")
	if gapCount := strings.Count(firstChart, `<rect class="gap"`); gapCount != 3 {
		t.Errorf("chart has %d gaps, expected 3", gapCount)
	}
	if line := regexp.MustCompile(`class="line" d="([^"]*)"`).FindStringSubmatch(firstChart)[1]; strings.Count(line, "M") != 2 {
		t.Errorf("line %q crosses the gap", line)
	}
	outcome.DistinctCounts["guard_clients"] = 1e9
	collector.Publish(t, today, outcome)
	requireText(t, getBody(t, handler, "/"), "at least", "saturated: a lower bound", `<circle class="saturated"`)
}

func TestOverviewShowsRejectedEventsAboveTheirNoise(t *testing.T) {
	for rejectedCount, isExpected := range map[int64]bool{1000: false, 2e9: true} {
		collector := webtest.NewCollector(2, 10)
		collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{Counts: map[string][]int64{measurement.RejectedEventsName: {rejectedCount}}})
		if isShown := strings.Contains(getBody(t, web.NewHandler(collector.GetSource()), "/"), "Relays rejected about"); isShown != isExpected {
			t.Errorf("with %d rejected events the warning is shown: %t, expected %t", rejectedCount, isShown, isExpected)
		}
	}
}

func TestSiteFollowsChangingMeasurement(t *testing.T) {
	const definition = "[[statistic]]\nname = %q\nevent = \"fetch\"\nuser_bound = 1\n%s\n"
	collector := webtest.NewCollector(2, 10)
	today := webtest.GetToday()
	outcome := protocoltest.Outcome{Counts: map[string][]int64{"fetches": {5000, 7000}, "retired": {9000}}}
	setMeasurement(t, collector, fmt.Sprintf(definition, "fetches", "group_by = \"port\"\nvalues = [80]")+fmt.Sprintf(definition, "retired", ""))
	collector.Publish(t, today-2*webtest.Day, outcome)
	setMeasurement(t, collector, fmt.Sprintf(definition, "fetches", "group_by = \"port\"\nvalues = [22, 80]"))
	collector.Publish(t, today-webtest.Day, outcome)
	collector.SetRound(today, ledger.Counting, "")
	handler := web.NewHandler(collector.GetSource())
	crawlSite(t, handler)
	requireText(t, getBody(t, handler, "/statistic?name=retired"), "9,000", "not in this round&#39;s measurement")
	requireText(t, getBody(t, handler, "/statistic?name=fetches&bin=other"), `class="change"`)
	body := getBody(t, handler, "/statistic?name=fetches&bin=80")
	requireText(t, body, "5,000", "7,000")
	if strings.Contains(body, `class="change"`) {
		t.Error("bin 80 is marked as changed, but it counts the same events in both rounds")
	}
}

func TestPeriodLinksCrossPeriodsWithoutTheStatistic(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	for age, name := range map[protocol.RoundID]string{70: "retired", 35: "temporary", 1: "added"} {
		setMeasurement(t, collector, fmt.Sprintf("[[statistic]]\nname = %q\nevent = \"fetch\"\nuser_bound = 1\n", name))
		collector.Publish(t, webtest.GetToday()-age*webtest.Day, protocoltest.Outcome{})
	}
	handler := web.NewHandler(collector.GetSource())
	crawlSite(t, handler)
	requireText(t, getBody(t, handler, "/statistic?name=retired"), "No value in this period", `rel="prev"`)
	getResponse(t, handler, "/statistic?name=unknown&rounds=90", http.StatusNotFound)
}

func TestSeriesAndRelayPagesMarkADisputedRound(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, "[[statistic]]\nname = \"fetches\"\nevent = \"fetch\"\nuser_bound = 1\n")
	collector.Publish(t, webtest.GetToday()-webtest.Day, protocoltest.Outcome{Disputed: []int{3}})
	handler := web.NewHandler(collector.GetSource())
	crawlSite(t, handler)
	requireText(t, getBody(t, handler, "/statistic?name=fetches"), ">disputed</span>")
	requireText(t, getBody(t, handler, "/relays?search="+url.QueryEscape(collector.Roster.Relays[3].Name)), "included, but disputed")
}

func TestEveryPageMarksALateDispute(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	id := webtest.GetToday() - webtest.Day
	collector.Publish(t, id, protocoltest.Outcome{Disputed: []int{1}})
	collector.EditRound(id, func(round *ledger.RoundInfo) {
		round.LateDisputedCount = 1
		round.LateDisputes = &[]int{3}
	})
	handler := web.NewHandler(collector.GetSource())
	requireText(t, getBody(t, handler, "/rounds"), ">2 disputed</span>")
	for _, path := range []string{"/", "/statistics", "/statistic?name=exit_bytes", "/rounds/" + id.String()} {
		requireText(t, getBody(t, handler, path), "Disputed: 2 of the included relays")
	}
	for path, expectedCount := range map[string]int{
		"/rounds/" + id.String() + "/relays": 2, "/relays?search=relay-3": 2, "/relays?search=relay-4": 0,
	} {
		if count := strings.Count(getBody(t, handler, path), "included, but disputed"); count != expectedCount {
			t.Errorf("%s marks %d rows as disputed, expected %d", path, count, expectedCount)
		}
	}
}

func TestNamesStayText(t *testing.T) {
	const injectedText = `=1+<img src=x>"/../&`
	collector := webtest.NewCollector(2, 10)
	id := webtest.GetToday() - webtest.Day
	setMeasurement(t, collector, fmt.Sprintf("[[statistic]]\nname = %q\nevent = %[1]q\nuser_bound = 1\ngroup_by = \"g\"\nvalues = [%[1]q]\n", injectedText))
	collector.Roster.Relays[0].Name, collector.Roster.Relays[0].Operator = injectedText, injectedText
	collector.Publish(t, id, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{0: protocol.NoReport}})
	collector.SetRound(id-webtest.Day, ledger.Aborted, injectedText)
	handler := web.NewHandler(collector.GetSource())
	requireText(t, html.UnescapeString(crawlSite(t, handler)), injectedText)
	if body := getBody(t, handler, fmt.Sprint("/rounds/", id, "/relays?search=", url.QueryEscape(injectedText))); invalidPattern.MatchString(body) {
		t.Errorf("search text is not escaped: %s", body)
	}
	requireText(t, getBody(t, handler, fmt.Sprint("/v1/rounds/", id, "/totals.csv")), `Z,"'=1+<img src=x>""/../&","'=1+<img src=x>""/../&",0,`)
}

func TestPagesReachEveryRoundAndRelay(t *testing.T) {
	collector := webtest.NewCollector(2, 450)
	today := webtest.GetToday()
	setMeasurement(t, collector, "[[statistic]]\nname = \"fetches\"\nevent = \"fetch\"\nuser_bound = 1\n")
	collector.Publish(t, today-70*webtest.Day, protocoltest.Outcome{})
	bodies := crawlSite(t, web.NewHandler(collector.GetSource()))
	for index := range 450 {
		requireText(t, bodies, fmt.Sprintf(">operator-%d<", index))
	}
	for age := range protocol.RoundID(71) {
		requireText(t, bodies, fmt.Sprintf("<code>%s</code>", today-age*webtest.Day))
	}
}

func TestSiteFlagsImplausibleValuesWhereverItShowsThem(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	collector.Publish(t, firstRound, protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {4e8}}})
	collector.Publish(t, firstRound+webtest.Day, protocoltest.Outcome{
		Counts: map[string][]int64{"exit_circuits": {-1 << 62}, "exit_bytes_by_port_class": {1 << 62}},
	})
	handler := web.NewHandler(collector.GetSource())
	lastRound := (firstRound + webtest.Day).String()
	trendPath := "/statistic?name=exit_circuits&until=" + lastRound
	// The counts are those of the flagged values or statistics on each page.
	for path, expectedCount := range map[string]int{
		"/": 1 + 4, "/statistics": 2, "/rounds/" + lastRound: 2, "/rounds/" + firstRound.String(): 0,
		trendPath: 2, "/statistic?name=exit_bytes_by_port_class": 4 + 4, "/statistic?name=exit_streams": 0,
	} {
		if count := strings.Count(getBody(t, handler, path), `class="tag implausible"`); count != expectedCount {
			t.Errorf("%s has %d flags, expected %d", path, count, expectedCount)
		}
	}
	requireText(t, getBody(t, handler, trendPath), "quintillion, implausible</title>", ">400 million</text>")
	requireText(t, getBody(t, handler, "/v1/rounds/"+lastRound+"/totals.csv"),
		",counter,published,,true,,,,,,2025", ",counter,published,,false,0,-")
}

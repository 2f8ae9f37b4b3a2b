package web_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

const fetchStatistic = `[[statistic]]
name = "fetches"
event = "fetch"
user_bound = 1
expected_total = 1e6
group_by = "country"
values = ["xa", "xb", "xc"]
`

func publishFetches(t *testing.T, collector *webtest.Collector, age protocol.RoundID, counts ...int64) {
	collector.Publish(t, webtest.GetToday()-age*webtest.Day, protocoltest.Outcome{Counts: map[string][]int64{"fetches": counts}, HasNoise: true})
}

func TestLatestResultRaisesItsProblemAndIsMarkedOnTheSite(t *testing.T) {
	for name, test := range map[string]struct {
		counts             []int64
		event              string
		problem, text, tag string
	}{
		"double":               {counts: []int64{18e5, 2e5, 2e3}},
		"tenfold":              {counts: []int64{9e6, 1e6, 1e4}, problem: "result_anomalous", text: "Anomalous: fetches.", tag: "anomalous"},
		"a quarter":            {counts: []int64{2e5, 25e3, 1e3}, problem: "result_anomalous", text: "Anomalous: fetches.", tag: "anomalous"},
		"sevenfold in one bin": {counts: []int64{9e5, 7e5, 1e3}, problem: "result_anomalous", text: "Anomalous: fetches xb.", tag: "anomalous"},
		"a small bin":          {counts: []int64{9e5, 1e5, 2e4}},
		"201-fold":             {counts: []int64{2e8, 1e6, 1e3}, problem: "result_implausible", text: "Implausible: fetches.", tag: "implausible"},
		"a new definition":     {counts: []int64{9e6, 1e6, 1e4}, event: "other_fetch"},
	} {
		checkResult := func(t *testing.T) {
			collector := webtest.NewCollector(2, 10)
			setMeasurement(t, collector, fetchStatistic)
			checker := web.ResultChecker{Source: collector.GetSource()}
			for age := protocol.RoundID(5); age > 2; age-- {
				publishFetches(t, collector, age, 9e5, 1e5, 1e3)
			}
			if test.event != "" {
				collector.Measurement.Statistics[0].Event = test.event
			}
			publishFetches(t, collector, 2, test.counts...)
			problems := checker.ListProblems()
			if expectedCount := min(len(test.problem), 1); len(problems) != expectedCount {
				t.Fatalf("problems are %v, expected %d", problems, expectedCount)
			}
			requireText(t, fmt.Sprint(problems), test.problem, test.text)
			handler := web.NewHandler(collector.GetSource())
			roundPath := fmt.Sprint("/rounds/", webtest.GetToday()-2*webtest.Day)
			for _, path := range []string{"/", "/statistics", "/statistic?name=fetches", "/statistic?name=fetches&bin=xb", roundPath} {
				requireText(t, getBody(t, handler, path), test.text, test.tag+"</span>")
			}
			publishFetches(t, collector, 1, 9e5, 1e5, 1e3)
			if problems := checker.ListProblems(); len(problems) > 0 {
				t.Errorf("problems after an ordinary result are %v", problems)
			}
			markerCount := strings.Count(getBody(t, handler, "/statistic?name=fetches&bin=xb&rounds=3"), `<circle class="anomalous"`)
			if isExpected := test.tag == "anomalous"; isExpected != (markerCount == 1) {
				t.Errorf("trend has %d anomalous points", markerCount)
			}
		}
		// On the real clock, ListProblems would return without the verdict of a check that takes over a second.
		t.Run(name, func(t *testing.T) { synctest.Test(t, checkResult) })
	}
}

// stalledLedger reads no summary until resumed is closed.
type stalledLedger struct {
	web.Ledger
	resumed chan struct{}
}

func (l stalledLedger) ReadSummary(id protocol.RoundID) (*protocol.AttestedSummary, error) {
	<-l.resumed
	return l.Ledger.ReadSummary(id)
}

func TestStalledDiskDoesNotBlockTheListOfProblems(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, fetchStatistic)
	synctest.Test(t, func(t *testing.T) {
		publishFetches(t, collector, 1, 1e12)
		source := collector.GetSource()
		resumed := make(chan struct{})
		source.Ledger = stalledLedger{collector, resumed}
		checker := web.ResultChecker{Source: source}
		if problems := checker.ListProblems(); len(problems) > 0 {
			t.Errorf("problems without a summary are %v", problems)
		}
		close(resumed)
		requireText(t, fmt.Sprint(checker.ListProblems()), "result_implausible")
	})
}

func TestUnfinishedCheckKeepsTheEarlierProblem(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, fetchStatistic)
	synctest.Test(t, func(t *testing.T) {
		publishFetches(t, collector, 2, 1e12)
		source := collector.GetSource()
		reads := make(chan struct{}, 1)
		source.Ledger = stalledLedger{collector, reads}
		checker := web.ResultChecker{Source: source}
		reads <- struct{}{}
		requireText(t, fmt.Sprint(checker.ListProblems()), "result_implausible")
		publishFetches(t, collector, 1, 1e6)
		requireText(t, fmt.Sprint(checker.ListProblems()), "result_implausible")
		close(reads)
		if problems := checker.ListProblems(); len(problems) > 0 {
			t.Errorf("problems after an ordinary result are %v", problems)
		}
	})
}

func TestResultIsCheckedBeforeAnyRequestAndWithoutItsHistory(t *testing.T) {
	collector := webtest.NewCollector(2, 10)
	setMeasurement(t, collector, fetchStatistic)
	synctest.Test(t, func(t *testing.T) {
		publishFetches(t, collector, 2, 1e6)
		publishFetches(t, collector, 1, 1e12)
		source := collector.GetSource()
		reads := make(chan struct{}, 1)
		defer close(reads)
		source.Ledger = stalledLedger{collector, reads}
		checker := web.ResultChecker{Source: source}
		reads <- struct{}{}
		go checker.Run(t.Context())
		if synctest.Wait(); len(reads) > 0 {
			t.Error("the checker has read no summary, expected one")
		}
		requireText(t, fmt.Sprint(checker.ListProblems()), "result_implausible")
	})
}

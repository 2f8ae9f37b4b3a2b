package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	// maxCheckWait bounds the wait for a check, which reads from a disk that may have stalled.
	maxCheckWait = time.Second
	resultAction = "compare the statistic's trend and bins on the site. If the usage cannot explain them, follow " +
		`"A total is implausible" in docs/runbooks.md. The problem ends with the next ordinary result`
)

// ResultChecker finds the problems of a collector's latest result. It is safe for concurrent use.
type ResultChecker struct {
	Source
	mutex  sync.Mutex
	latest *resultCheck
	// problems holds the latest verdict of each kind, which is an earlier result's until the latest check has reached it.
	problems map[node.ProblemKind]node.Problem
}

// resultCheck is the check of the rounds that key names. A failed check has no key.
type resultCheck struct {
	key      string
	deadline time.Time
	done     chan struct{}
}

// Run checks each result soon after its publication, so that ListProblems need not wait. It returns when ctx ends.
func (c *ResultChecker) Run(ctx context.Context) {
	for {
		rounds, _ := c.Ledger.ListRounds() // A collector that is catching up lists what it knows.
		c.startCheck(rounds)
		if !node.WaitForDelay(ctx, time.Duration(chooseRefreshSeconds(rounds))*time.Second/2) {
			return
		}
	}
}

// ListProblems waits for the check of the latest result, until that has taken maxCheckWait.
func (c *ResultChecker) ListProblems() []node.Problem {
	rounds, _ := c.Ledger.ListRounds() // A collector that is catching up lists what it knows.
	check := c.startCheck(rounds)
	select {
	case <-check.done:
	case <-time.After(max(time.Until(check.deadline), time.Millisecond)):
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.SortedFunc(maps.Values(c.problems), func(a, b node.Problem) int { return cmp.Compare(b.Kind, a.Kind) })
}

// startCheck returns the check of the latest of rounds. It starts one unless that is running or has succeeded.
func (c *ResultChecker) startCheck(rounds []ledger.RoundInfo) *resultCheck {
	entries := roundHistory{entries: convertRounds(rounds)}.listPublished(time.Now().AddDate(10, 0, 0), results.RecentRoundCount+1)
	key := fmt.Sprint(entries)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.problems == nil {
		c.problems = map[node.ProblemKind]node.Problem{}
		c.estimates = new(results.EstimateCache)
	}
	if previous := c.latest; previous == nil || previous.key != key {
		c.latest = &resultCheck{key: key, deadline: time.Now().Add(maxCheckWait), done: make(chan struct{})}
		go c.runCheck(c.latest, previous, roundHistory{c.Source, entries})
	}
	return c.latest
}

// runCheck waits for previous, which may be nil, so that no earlier verdict replaces a later one.
func (c *ResultChecker) runCheck(check, previous *resultCheck, history roundHistory) {
	defer close(check.done)
	if previous != nil {
		<-previous.done
	}
	if err := c.findProblems(history); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		check.key = ""
	}
}

// findProblems judges the plausibility first, because that needs no earlier result.
func (c *ResultChecker) findProblems(history roundHistory) error {
	if len(history.entries) == 0 {
		return nil
	}
	latest := history.entries[len(history.entries)-1]
	view, err := history.loadSummaryIfPublished(latest)
	if err != nil {
		return err
	}
	c.setProblem(node.ResultImplausible, latest, view.FormatImplausible())
	if view.Recent, err = history.loadRecent(latest.Start); err == nil {
		c.setProblem(node.ResultAnomalous, latest, view.FormatAnomalies())
	}
	return err
}

// setProblem removes the problem of kind if text is empty.
func (c *ResultChecker) setProblem(kind node.ProblemKind, entry results.RoundEntry, text string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.problems, kind)
	if text != "" {
		c.problems[kind] = node.Problem{Kind: kind, Description: fmt.Sprintf("round %s: %s", entry.ID, text), Action: resultAction}
	}
}

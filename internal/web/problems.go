package web

import (
	"fmt"
	"sync"
	"time"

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
}

// resultCheck is the check of the rounds that key names. problems and err are set before done is closed.
type resultCheck struct {
	key      string
	deadline time.Time
	done     chan struct{}
	problems []node.Problem
	err      error
}

// ListProblems checks each result once. It omits the problems while that takes longer than maxCheckWait, or fails.
func (c *ResultChecker) ListProblems() []node.Problem {
	rounds, _ := c.Ledger.ListRounds() // A collector that is catching up lists what it knows.
	history := roundHistory{c.Source, convertRounds(rounds)}
	end := time.Now().AddDate(10, 0, 0)
	key := fmt.Sprint(history.listPublished(end, results.RecentRoundCount+1))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.latest
	if check == nil || check.key != key {
		check = &resultCheck{key: key, deadline: time.Now().Add(maxCheckWait), done: make(chan struct{})}
		c.latest = check
		go func() {
			defer close(check.done)
			check.problems, check.err = history.findProblems(end)
		}()
	}
	select {
	case <-check.done:
		if check.err != nil {
			c.latest = nil
		}
		return check.problems
	case <-time.After(max(time.Until(check.deadline), time.Millisecond)):
		return nil
	}
}

func (h roundHistory) findProblems(end time.Time) (problems []node.Problem, err error) {
	view, err := h.loadLatestSummary(end)
	if view == nil || err != nil {
		return nil, err
	}
	addProblem := func(kind node.ProblemKind, text string) {
		if text != "" {
			problems = append(problems, node.Problem{Kind: kind, Description: fmt.Sprintf("round %s: %s", view.Round.ID, text), Action: resultAction})
		}
	}
	addProblem(node.ResultImplausible, view.FormatImplausible())
	addProblem(node.ResultAnomalous, view.FormatAnomalies())
	return problems, nil
}

// Package check judges a record against the promises of README.md in the parent directory. It is a
// pure function of the record.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// Report is the verdict on a record.
type Report struct {
	Violations []record.Failure
	Rounds     []RoundReport
	FaultCount int
	// WrongTotalCount is the number of results with a counter that differs from the sources' record.
	WrongTotalCount int
	// LongestGap is the most time whose events a result lacks of one included relay.
	LongestGap time.Duration
	// LostNodeCheckCount is the number of answers of /healthz and /metrics that had to show a lost node.
	LostNodeCheckCount int
	// UnavailableCount is the number of responses with status 503 for a result that was served before.
	UnavailableCount int
	// StatusCounts is the number of relay statuses compared with a result, by whether they said that the round will count.
	StatusCounts map[bool]int
	// StatementCounts is the same for the other statements in the relays' logs and statuses.
	StatementCounts map[bool]int
	// Counts holds, by name, how often the other checks have applied.
	Counts map[string]int
}

// RoundReport describes one of the rounds that the Setup selects.
type RoundReport struct {
	ID              string
	ExpectedOutcome ExpectedOutcome
	// RequiredRelays must be included if the round is published.
	RequiredRelays []string
	// UnlistedRelay is the relay that the roster of Totals omits, if any.
	UnlistedRelay string
	// Totals is nil if no collector served a result.
	Totals *api.Totals
	// Reasons holds the final states and reasons of a round without a result.
	Reasons []string
	// Noise describes (value - truth) / sigma over the counters of Totals.
	Noise NoiseSummary
}

type checker struct {
	*record.Record
	report Report

	roundDuration, grace, publishTimeout, maxSourceGap, settle time.Duration

	collectors []string
	// nodeFaults names nodes, and partyFaults relays and whole collectors.
	nodeFaults, partyFaults faultList

	// firstResults and totals are indexed by round ID.
	firstResults map[string]record.Result
	totals       map[string]*api.Totals
}

// VerifyRecord checks every promise.
func VerifyRecord(input *record.Record) Report {
	c := &checker{
		Record:         input,
		report:         Report{Violations: slices.Clone(input.Failures), FaultCount: len(input.Faults), StatusCounts: map[bool]int{}, StatementCounts: map[bool]int{}, Counts: map[string]int{}},
		roundDuration:  time.Duration(input.Setup.RoundSeconds) * time.Second,
		grace:          time.Duration(input.Setup.GraceSeconds) * time.Second,
		publishTimeout: time.Duration(input.Setup.PublishTimeoutSeconds) * time.Second,
		settle:         time.Duration(input.Setup.SettleSeconds) * time.Second,
		maxSourceGap:   time.Duration(input.Setup.MaxSourceGapSeconds) * time.Second,
		collectors:     input.Setup.ListCollectors(),
		nodeFaults:     newFaultList(input.Faults),
		firstResults:   map[string]record.Result{},
		totals:         map[string]*api.Totals{},
	}
	c.partyFaults = c.listPartyFaults()
	c.checkOneResult()
	c.checkResultDelays()
	c.checkListings()
	c.checkDescribedRounds()
	c.checkCatchUp()
	c.checkCommands()
	c.checkStatuses()
	c.checkStatements()
	c.checkReasons()
	c.checkErasure()
	c.checkHealths()
	c.checkEarlyAcknowledgments()
	c.checkVersions()
	c.checkAudits()
	c.checkSightings()
	noise := c.checkTotals()
	c.checkIntervalShifts()
	for index := range input.Setup.RoundCount {
		roundReport := c.checkRound(c.newRound(input.Setup.FirstRound.Add(time.Duration(index) * c.roundDuration)))
		roundReport.Noise = noise[roundReport.ID]
		c.report.Rounds = append(c.report.Rounds, roundReport)
	}
	return c.report
}

// addViolation ignores repeats, which arise from polling.
func (c *checker) addViolation(promise, format string, arguments ...any) {
	violation := record.Failure{Promise: promise, Detail: fmt.Sprintf(format, arguments...)}
	if !slices.Contains(c.report.Violations, violation) {
		c.report.Violations = append(c.report.Violations, violation)
	}
}

type round struct {
	id                                        string
	enrollStart, start, end, deadline, expiry time.Time
}

func (c *checker) newRound(start time.Time) round {
	end := start.Add(c.roundDuration)
	return round{api.FormatRoundID(start), start.Add(-c.roundDuration / 2), start, end, end.Add(c.grace), end.Add(c.grace + c.publishTimeout)}
}

// parseRound returns a round with another ID if roundID is malformed.
func (c *checker) parseRound(roundID string) round {
	start, _ := time.Parse(roundIDLayout, roundID)
	return c.newRound(start)
}

func (c *checker) findRoundAt(moment time.Time) round {
	return c.newRound(time.Unix(moment.Unix()-moment.Unix()%int64(c.Setup.RoundSeconds), 0))
}

func (r round) containsTick(tick int64) bool { return tick >= r.start.Unix() && tick < r.end.Unix() }

func formatTime(moment time.Time) string { return moment.UTC().Format(time.TimeOnly) }

// CountPublished returns the number of Rounds with a result.
func (r Report) CountPublished() int {
	publishedCount := 0
	for _, round := range r.Rounds {
		if round.Totals != nil {
			publishedCount++
		}
	}
	return publishedCount
}

// String returns one line for the run, each round and each violation.
func (r Report) String() string {
	text := fmt.Sprintf("rounds=%d published=%d faults=%d wrong_totals=%d violations=%d longest_gap=%.1fs unavailable=%d statuses=%v statements=%v counts=%v\n",
		len(r.Rounds), r.CountPublished(), r.FaultCount, r.WrongTotalCount, len(r.Violations), r.LongestGap.Seconds(), r.UnavailableCount, r.StatusCounts, r.StatementCounts, r.Counts)
	for _, round := range r.Rounds {
		text += fmt.Sprintf("%s expected=%s required=%d", round.ID, round.ExpectedOutcome, len(round.RequiredRelays))
		if round.Totals != nil {
			text += fmt.Sprintf(" included=%d excluded=%v withheld=%v noise: %s", len(round.Totals.Included), round.Totals.Excluded, round.Totals.Withheld, round.Noise)
		} else {
			text += fmt.Sprintf(" no result: %q", round.Reasons)
		}
		text += "\n"
	}
	for _, violation := range r.Violations {
		text += fmt.Sprintf("VIOLATION %s: %s\n", violation.Promise, violation.Detail)
	}
	return text
}

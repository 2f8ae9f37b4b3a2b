package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkStatements compares what each relay's log and status say of a round with its result.
func (c *checker) checkStatements() {
	for _, statement := range c.Statements {
		totals := c.totals[statement.Round]
		if totals == nil || !c.isStatementBinding(statement, c.firstResults[statement.Round].Time) {
			continue
		}
		c.report.StatementCounts[statement.IsCounted]++
		origin := map[bool]string{false: "log", true: "status"}[statement.IsStatus]
		if isIncluded := slices.Contains(totals.Included, statement.Relay); isIncluded && !statement.IsCounted {
			c.addViolation("statement", "round %s includes %s, whose %s says that it is excluded: %s", statement.Round, statement.Relay, origin, statement.Reason)
		} else if !isIncluded && statement.IsCounted {
			c.addViolation("statement", "round %s excludes %s, whose %s says that its report is confirmed", statement.Round, statement.Relay, origin)
		}
	}
}

// isStatementBinding reports whether no fault before servedTime can have changed what statement says.
func (c *checker) isStatementBinding(statement record.Statement, servedTime time.Time) bool {
	if c.hasCopy(statement.Relay, statement.Time, servedTime) {
		return false
	}
	if !statement.IsCounted {
		return !c.nodeFaults.hasFault(statement.Relay, statement.Time, servedTime, record.OldState, record.Rollback)
	}
	// A run from an old disk sends a conflict notice, as a copy does.
	isConflicted := slices.Contains(c.totals[statement.Round].Excluded, api.Exclusion{Relay: statement.Relay, Reason: "conflict"})
	if isConflicted && c.nodeFaults.hasFault(statement.Relay, statement.Time, servedTime, record.OldState, record.Rollback) {
		return false
	}
	// Until the vote, only the tally's disks hold a confirmed report; one node's loss is no fault of a replicated tally.
	// A relay that is connected learns of a loss within the settle time.
	learnedTime := statement.Time.Add(-c.settle)
	if statement.IsStatus && !c.partyFaults.isFaultFree(learnedTime, statement.Time, statement.Relay, "tally") {
		learnedTime = statement.Time.Add(-c.grace - c.publishTimeout)
	}
	return !c.partyFaults.hasFault("tally", learnedTime, servedTime, diskActions...)
}

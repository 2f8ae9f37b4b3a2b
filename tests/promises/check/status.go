package check

import (
	"regexp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const roundIDLayout = "20060102T150405Z"

// statusPrediction matches a first line of `kalcount status` that states no condition, unlike "will not
// count while no source is connected".
var statusPrediction = regexp.MustCompile(`^Round (\w+) will (count\.$|not count, because )`)

// checkStatuses compares what each relay predicted with the round's result.
func (c *checker) checkStatuses() {
	for _, status := range c.Statuses {
		match := statusPrediction.FindStringSubmatch(status.Headline)
		if match == nil || c.totals[match[1]] == nil {
			continue
		}
		willCount := match[2] == "count."
		start, err := time.Parse(roundIDLayout, match[1])
		isBlocked := err == nil && willCount && c.isExcludedByLateCollector(status.Relay, c.newRound(start))
		if isBlocked || !c.isPredictionBinding(status, willCount, c.firstResults[match[1]].Time) {
			continue
		}
		c.report.StatusCounts[willCount]++
		if isIncluded := slices.Contains(c.totals[match[1]].Included, status.Relay); isIncluded != willCount {
			c.addViolation("status", "%s said %q at %s, but included is %t", status.Relay, status.Headline, formatTime(status.Time), isIncluded)
		}
	}
}

// isPredictionBinding reports whether no fault before servedTime can have changed what status predicts.
func (c *checker) isPredictionBinding(status record.Status, willCount bool, servedTime time.Time) bool {
	if c.hasCopy(status.Relay, status.Time, servedTime) {
		return false
	}
	if !willCount {
		return !c.nodeFaults.hasFault(status.Relay, status.Time, servedTime, record.OldState, record.Rollback, record.Blocked)
	}
	// A relay needs the settle time to learn that the tally refuses its enrollment.
	from := status.Time.Add(-c.settle)
	return c.partyFaults.isFaultFree(from, servedTime, status.Relay, "tally") &&
		!c.nodeFaults.hasFault(status.Relay, from, servedTime, record.SourceStop, record.WrongSocket, record.WrongClock) &&
		!c.nodeFaults.hasFaultStart(status.Relay, from.Add(-c.settle), servedTime, record.Blocked)
}

// hasCopy reports whether a copy of relay or of the tally can have decided otherwise than relay stated at statedTime.
func (c *checker) hasCopy(relay string, statedTime, servedTime time.Time) bool {
	previousRoundTime := statedTime.Add(-2 * c.roundDuration)
	return c.nodeFaults.hasFault(relay, previousRoundTime, servedTime, record.Duplicate) || c.nodeFaults.hasFault("tally", previousRoundTime, servedTime, record.Duplicate)
}

package check

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// adoptionRoundCount is the number of rounds after which a file that every collector has approved must be in use.
const adoptionRoundCount = 3

// findVersion returns the version of a file that totals has used, or -1.
func (c *checker) findVersion(totals *api.Totals, kind record.FileKind) int {
	if kind == record.RosterFile {
		return slices.IndexFunc(c.Setup.Rosters, func(roster record.Roster) bool {
			isExcluded := slices.ContainsFunc(totals.Excluded, func(exclusion api.Exclusion) bool { return exclusion.Relay == roster.Unlisted })
			return !isExcluded && !slices.Contains(totals.Included, roster.Unlisted)
		})
	}
	for _, counter := range totals.Counters {
		if suffix, isPooled := strings.CutPrefix(counter.Statistic, record.PooledPrefix); isPooled {
			if version, err := strconv.Atoi(suffix); err == nil {
				return version
			}
		}
	}
	return -1
}

// findRoster returns the roster that totals has used. It lists every relay if the Setup has no such version.
func (c *checker) findRoster(totals *api.Totals) record.Roster {
	if version := c.findVersion(totals, record.RosterFile); version >= 0 {
		return c.Setup.Rosters[version]
	}
	return record.Roster{}
}

// isListed reports whether the roster of r is certain to list relay.
func (c *checker) isListed(relay string, r round) bool {
	if totals := c.totals[r.id]; totals != nil {
		return c.findRoster(totals).Unlisted != relay
	}
	return !slices.ContainsFunc(c.Approvals, func(approval record.Approval) bool {
		return approval.Kind == record.RosterFile && c.Setup.Rosters[approval.Version].Unlisted == relay
	})
}

// findCommonApproval returns the times from which all collectors can have approved a file, and from which they must have.
func (c *checker) findCommonApproval(kind record.FileKind, version int) (earliest, latest time.Time) {
	for _, collector := range c.collectors {
		index := slices.IndexFunc(c.Approvals, func(approval record.Approval) bool {
			return approval.Collector == collector && approval.Kind == kind && approval.Version == version
		})
		if index < 0 {
			return never, never
		}
		earliest = getLater(earliest, c.Approvals[index].Begin)
		latest = getLater(latest, c.Approvals[index].End)
	}
	return earliest, latest
}

// checkVersions checks that each result has files that every collector had approved, and no older ones than it must have.
func (c *checker) checkVersions() {
	if len(c.Setup.Rosters) == 0 {
		return
	}
	for _, kind := range []record.FileKind{record.MeasurementFile, record.RosterFile} {
		previousVersion := -1
		for _, roundID := range slices.Sorted(maps.Keys(c.totals)) {
			r := c.parseRound(roundID)
			version := c.findVersion(c.totals[roundID], kind)
			if earliest, _ := c.findCommonApproval(kind, version); !earliest.Before(r.start) {
				c.addViolation("approved", "round %s has %s version %d, which not every collector had approved", r.id, kind, version)
			}
			if minVersion := max(previousVersion, c.findDueVersion(kind, r)); version < minVersion {
				c.addViolation("adopted", "round %s has %s version %d, expected at least %d", r.id, kind, version, minVersion)
			}
			if previousVersion >= 0 && version > previousVersion {
				c.report.Counts["adopted_files"]++
			}
			previousVersion = version
		}
	}
}

// findDueVersion returns the latest version after whose approval the collectors were up for the settle time, adoptionRoundCount rounds before r.
func (c *checker) findDueVersion(kind record.FileKind, r round) (dueVersion int) {
	limit := r.start.Add(-adoptionRoundCount * c.roundDuration)
	for _, approval := range c.Approvals {
		_, approvedTime := c.findCommonApproval(kind, approval.Version)
		if approvedTime.Before(limit) && slices.ContainsFunc(c.partyFaults.listWindowStarts(approvedTime, limit), func(start time.Time) bool {
			return c.partyFaults.isFaultFree(start, start.Add(c.settle), c.collectors...)
		}) {
			dueVersion = max(dueVersion, approval.Version)
		}
	}
	return dueVersion
}

// mayBeBlocked reports whether a node of the tally can have had relay in blocked_relays during r, before the given time.
func (c *checker) mayBeBlocked(relay string, r round, until time.Time) bool {
	return c.nodeFaults.hasFault(relay, r.enrollStart.Add(-2*c.settle), until, record.Blocked)
}

// checkBlocks checks that exactly the relays in blocked_relays have the reason `blocked`.
func (c *checker) checkBlocks(r round, totals *api.Totals) {
	servedTime := c.firstResults[r.id].Time
	for _, exclusion := range totals.Excluded {
		if exclusion.Reason != "blocked" {
			continue
		}
		c.report.Counts["blocked_relays"]++
		if !c.mayBeBlocked(exclusion.Relay, r, servedTime) {
			c.addViolation("blocked", "round %s lists %s as blocked, although blocked_relays lacked it", r.id, exclusion.Relay)
		}
	}
	for _, fault := range c.nodeFaults {
		isInForce := fault.Action == record.Blocked && fault.Begin.Before(r.end.Add(-3*c.settle)) && fault.End.After(servedTime)
		if isInForce && slices.Contains(totals.Included, fault.Node) {
			c.addViolation("blocked", "round %s includes %s, which was in blocked_relays from %s on", r.id, fault.Node, formatTime(fault.Begin))
		}
	}
}

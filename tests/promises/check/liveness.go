package check

import (
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// Obligation is the outcome that the promises demand of a round, given the faults.
type Obligation string

// The obligations.
const (
	MustPublish    Obligation = "published"
	MustNotPublish Obligation = "no_result"
	Either         Obligation = "either"
)

func (c *checker) checkRound(r round) RoundReport {
	report := RoundReport{ID: r.id, Obligation: Either, Totals: c.totals[r.id]}
	collectors := c.Setup.ListCollectors()
	closingTime, canClose := c.findClosingTime(r)
	describedTime, isDescribed := c.findLastWindow(collectors, r)
	for index := range c.Setup.RelayCount {
		if relay := record.FormatRelayName(index); c.isRelayRequired(relay, r, closingTime) {
			report.RequiredRelays = append(report.RequiredRelays, relay)
		}
	}
	lostKeepers := c.listLostKeepers(r)
	if len(lostKeepers) > 0 || c.countPossibleRelays(r) < c.Setup.MinIncludedCount {
		report.Obligation = MustNotPublish
	} else if isDescribed && canClose && !c.hasKeeperDiskFault(describedTime, closingTime) && len(report.RequiredRelays) >= c.Setup.MinIncludedCount {
		report.Obligation = MustPublish
	}

	if report.Totals == nil {
		if report.Obligation == MustPublish {
			c.addViolation("published", "round %s has no result, although every collector was back with its disk in time", r.id)
		}
		c.checkRoundWithoutResult(r, lostKeepers)
		report.Reasons = c.listFinalReasons(r)
		return report
	}
	if report.Obligation == MustNotPublish {
		c.addViolation("unconfirmed-set", "round %s has a result, although keepers %q were lost or too few relays ran", r.id, lostKeepers)
	}
	for _, relay := range report.RequiredRelays {
		if !slices.Contains(report.Totals.Included, relay) && !c.isExcludedByLateCollector(relay, r) {
			c.addViolation("included", "round %s excludes %s, which had no fault that permits it", r.id, relay)
		}
		c.checkRefusals(relay, r)
		c.checkAcknowledgmentDelays(relay, r)
	}
	limit := closingTime.Add(c.grace)
	if served := c.firstResults[r.id].Time; report.Obligation == MustPublish && served.After(limit) && c.areFaultFree(collectors, closingTime, limit) {
		c.addViolation("bounded-wait", "round %s was first served %s after its report deadline", r.id, served.Sub(r.deadline))
	}
	return report
}

func (c *checker) hasKeeperDiskFault(from, to time.Time) bool {
	return slices.ContainsFunc(c.Setup.ListCollectors()[1:], func(keeper string) bool {
		return c.hasFault(keeper, from, to, record.Wipe, record.Rollback)
	})
}

// isRelayRequired reports whether relay could learn of r, count all of it and report in time.
func (c *checker) isRelayRequired(relay string, r round, closingTime time.Time) bool {
	preparedTime, isPrepared := c.findLastWindow(append(c.Setup.ListCollectors(), relay), r)
	// A keeper's new round key needs a new descriptor, and a process must run from before the start.
	if !isPrepared || c.hasKeeperDiskFault(preparedTime, r.start) || c.hasFault(relay, preparedTime, r.start.Add(time.Second), record.Stop) {
		return false
	}
	if slices.Contains(c.Setup.DaemonRelays, relay) && c.isSourceAbsent(relay, r) {
		return false
	}
	// If no collector failed, the deadline was not extended and later faults are irrelevant.
	if c.areFaultFree(c.Setup.ListCollectors(), r.end, closingTime) {
		closingTime = r.deadline
	}
	crashLimit := closingTime
	if slices.Contains(c.Setup.CheckpointRelays, relay) {
		crashLimit = r.start.Add(c.settle)
	}
	return !c.hasFault(relay, preparedTime, crashLimit, record.Kill) &&
		!c.hasFault(relay, preparedTime, closingTime, record.Wipe, record.Rollback, record.SourceCrash, record.Duplicate) &&
		// Either of two tallies can close the round with the reports that it received.
		!c.hasFault("tally", r.end, closingTime, record.Duplicate) &&
		c.isFaultFree(relay, r.deadline.Add(-c.settle), closingTime)
}

// isSourceAbsent reports whether one clean stop of the source of relay spans r.
func (c *checker) isSourceAbsent(relay string, r round) bool {
	return slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
		return fault.Node == relay && fault.Action == record.SourceStop && fault.Begin.Before(r.start) && getFaultEnd(fault).After(r.end)
	})
}

// isExcludedByLateCollector reports whether the result of r lacks the report of relay, and one outage of a collector
// that the report needs lasted from its time, and ended in the last grace period, before the result was served,
// and less than the settle time before the tally stops waiting. A relay that enrolls again to report needs the keepers.
func (c *checker) isExcludedByLateCollector(relay string, r round) bool {
	neededCollectors := []string{"tally"}
	if slices.Contains(c.Setup.CheckpointRelays, relay) {
		neededCollectors = c.Setup.ListCollectors()
	}
	reportTime := getEarlier(r.end.Add(c.settle), r.deadline)
	return slices.Contains(c.totals[r.id].Excluded, api.Exclusion{Relay: relay, Reason: "no_report"}) &&
		slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
			end := getFaultEnd(fault)
			return slices.Contains(neededCollectors, fault.Node) && fault.Begin.Before(reportTime) &&
				end.After(r.expiry.Add(-c.grace)) && end.Before(r.expiry) && !end.After(c.firstResults[r.id].Time) &&
				end.Add(c.settle).After(c.computeReportLimit(r, end))
		})
}

// computeReportLimit returns the time until which the tally waits for reports after an outage that ends at
// returnTime, in the last grace period of r.
func (c *checker) computeReportLimit(r round, returnTime time.Time) time.Time {
	const minVotingTime = 10 * time.Second
	limit := r.expiry.Add(-c.grace / 2)
	return getLater(limit, getEarlier(returnTime.Add(c.grace/4), r.expiry.Add(-max(c.grace/20, minVotingTime))))
}

// listLostKeepers returns the keepers that cannot have voted on r: those wiped while it counted,
// and those that were down from before its report deadline until after its expiry.
func (c *checker) listLostKeepers(r round) []string {
	var keepers []string
	for _, fault := range c.Faults {
		isWiped := fault.Action == record.Wipe && fault.Begin.After(r.start) && fault.Begin.Add(time.Second).Before(r.end)
		isAbsent := fault.Begin.Add(time.Second).Before(r.deadline) && getFaultEnd(fault).After(r.expiry)
		if strings.HasPrefix(fault.Node, "keeper-") && (isWiped || isAbsent) {
			keepers = append(keepers, fault.Node)
		}
	}
	return keepers
}

// countPossibleRelays omits the relays that crashed without a checkpoint while r counted.
func (c *checker) countPossibleRelays(r round) int {
	relayCount := 0
	for index := range c.Setup.RelayCount {
		relay := record.FormatRelayName(index)
		if slices.Contains(c.Setup.CheckpointRelays, relay) || !c.hasFault(relay, r.start.Add(time.Second), r.end.Add(-time.Second), record.Kill, record.Wipe) {
			relayCount++
		}
	}
	return relayCount
}

// checkRoundWithoutResult checks the final listings: r is closed after its expiry, and its reason
// names a lost keeper unless another keeper also had a fault that could have ended it.
func (c *checker) checkRoundWithoutResult(r round, lostKeepers []string) {
	suspectKeepers := slices.DeleteFunc(c.Setup.ListCollectors()[1:], func(keeper string) bool {
		return !slices.Contains(lostKeepers, keeper) && !c.hasFault(keeper, r.start.Add(-c.roundDuration), r.expiry, record.Wipe, record.Rollback)
	})
	for _, collector := range c.Setup.ListCollectors() {
		listing, _ := c.findFinalListing(collector)
		listed, isListed := findRound(listing.Rounds, r.id)
		if !isListed {
			continue
		}
		if listed.State == "unconfirmed" && len(lostKeepers) > 0 && c.areFaultFree(c.Setup.ListCollectors(), listing.Time.Add(-c.settle), listing.Time) {
			c.addViolation("aborted", "%s lists round %s as unconfirmed, although every collector runs and %q cannot have voted", collector, r.id, lostKeepers)
		}
		if !listed.IsClosed() {
			c.addViolation("bounded-wait", "%s lists round %s as %s in the final read, %s after its expiry", collector, r.id, listed.State, listing.Time.Sub(r.expiry))
		} else if len(lostKeepers) > 0 && !slices.ContainsFunc(suspectKeepers, func(keeper string) bool { return strings.Contains(listed.Reason, keeper) }) {
			c.addViolation("keeper-named", "%s lists round %s as %s with reason %q, which names none of %q", collector, r.id, listed.State, listed.Reason, lostKeepers)
		} else {
			c.checkEachKeeperNamed(collector, listed, r, lostKeepers)
		}
	}
}

// checkRefusals checks that a required relay told its sources that their events of r count.
func (c *checker) checkRefusals(relay string, r round) {
	for _, refusal := range c.Refusals {
		// Ticks resent after the round, to a relay that has restarted since, may be refused.
		if refusal.Relay == relay && refusal.FirstTick >= r.start.Unix() && refusal.LastTick < r.end.Unix() &&
			!c.hasFault(relay, r.end, r.expiry, record.Kill, record.Wipe, record.Rollback, record.Replay) {
			c.addViolation("acknowledged", "%s must be in round %s, but answered counted=false: %s", relay, r.id, refusal.Reason)
		}
	}
}

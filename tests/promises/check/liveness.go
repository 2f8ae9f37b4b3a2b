package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// ExpectedOutcome is the outcome that the promises demand of a round, given the faults.
type ExpectedOutcome string

// The values of ExpectedOutcome.
const (
	MustPublish    ExpectedOutcome = "published"
	MustNotPublish ExpectedOutcome = "no_result"
	Either         ExpectedOutcome = "either"
)

func (c *checker) checkRound(r round) RoundReport {
	report := RoundReport{ID: r.id, ExpectedOutcome: Either, Totals: c.totals[r.id], RequiredRelays: c.listRequiredRelays(r)}
	closingTime, canClose := c.findClosingTime(r)
	describedTime, isDescribed := c.findLastWindow(c.collectors, r)
	lostKeepers := c.listLostKeepers(r)
	if len(lostKeepers) > 0 || c.countPossibleRelays(r) < c.Setup.MinIncludedCount {
		report.ExpectedOutcome = MustNotPublish
	} else if isDescribed && canClose && !c.hasKeeperDiskFault(describedTime, closingTime) && len(report.RequiredRelays) >= c.Setup.MinIncludedCount {
		report.ExpectedOutcome = MustPublish
	}

	consentTime, hasConsents := c.findConsentTime(r, closingTime)
	if report.Totals == nil {
		switch {
		case report.ExpectedOutcome != MustPublish:
		case hasConsents && !c.mayHaveForgottenConsents(r, report.RequiredRelays):
			c.addViolation("published", "round %s has no result, although every collector was back with its disk in time", r.id)
		default:
			c.checkConsentReason(r)
		}
		c.checkRoundWithoutResult(r, lostKeepers)
		report.Reasons = c.listFinalReasons(r)
		return report
	}
	if report.ExpectedOutcome == MustNotPublish {
		c.addViolation("unconfirmed-set", "round %s has a result, although keepers %q were lost or too few relays ran", r.id, lostKeepers)
	}
	report.UnlistedRelay = c.findRoster(report.Totals).Unlisted
	c.checkConsents(r)
	for _, relay := range report.RequiredRelays {
		if !slices.Contains(report.Totals.Included, relay) && !c.isExcludedByLateCollector(relay, r) {
			c.addViolation("included", "round %s excludes %s, which had no fault that permits it", r.id, relay)
		}
		c.checkRefusals(relay, r)
		c.checkAcknowledgmentDelays(relay, r)
	}
	limit := getLater(c.extendResultLimit(closingTime.Add(c.grace)), consentTime.Add(c.grace))
	if served := c.firstResults[r.id].Time; report.ExpectedOutcome == MustPublish && served.After(limit) && c.partyFaults.isFaultFree(closingTime, limit, c.collectors...) {
		c.addViolation("bounded-wait", "round %s was first served %s after its report deadline", r.id, served.Sub(r.deadline))
	}
	return report
}

// extendResultLimit allows two grace periods after each failure or return of a replicated tally's node, which moves
// the deadline. One that follows limit excuses nothing, because the result is late by then.
func (c *checker) extendResultLimit(limit time.Time) time.Time {
	var changeTimes []time.Time
	for _, fault := range c.nodeFaults {
		if record.GetCollectorName(fault.Node) == "tally" && len(c.Setup.ListNodes("tally")) > 1 {
			changeTimes = append(changeTimes, fault.Begin, fault.End)
		}
	}
	slices.SortFunc(changeTimes, time.Time.Compare)
	for _, changeTime := range changeTimes {
		if changeTime.Before(limit) {
			limit = getLater(limit, changeTime.Add(2*c.grace))
		}
	}
	return limit
}

func (c *checker) listRequiredRelays(r round) (relays []string) {
	closingTime, _ := c.findClosingTime(r)
	for index := range c.Setup.RelayCount {
		if relay := record.FormatRelayName(index); c.isRelayRequired(relay, r, closingTime) {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (c *checker) hasKeeperDiskFault(from, to time.Time) bool {
	return slices.ContainsFunc(c.collectors[1:], func(keeper string) bool { return c.partyFaults.hasFault(keeper, from, to, diskActions...) })
}

// listLostKeepers returns the keepers that cannot have voted on r: those whose nodes were all without a disk at one
// time while it counted, and those that lacked a majority from before its report deadline until after the expiry.
func (c *checker) listLostKeepers(r round) []string {
	return slices.DeleteFunc(slices.Clone(c.collectors[1:]), func(keeper string) bool {
		return !c.isMajorityDown(keeper, r.deadline.Add(-time.Second), r.expiry) && !slices.ContainsFunc(c.nodeFaults, func(fault record.Fault) bool {
			wipedCount, nodeCount := c.countNodes(keeper, func(node string) bool {
				return c.nodeFaults.hasFault(node, fault.Begin, fault.Begin.Add(time.Millisecond), record.Wipe)
			})
			return fault.Action == record.Wipe && record.GetCollectorName(fault.Node) == keeper && wipedCount == nodeCount &&
				fault.Begin.After(r.start) && fault.Begin.Add(time.Second).Before(r.end)
		})
	})
}

// checkRoundWithoutResult checks the final listings: r is closed after its expiry, and its reason names lostKeepers.
func (c *checker) checkRoundWithoutResult(r round, lostKeepers []string) {
	for _, node := range c.Setup.ListNodes(c.collectors...) {
		listing, _ := c.findFinalListing(node)
		listed, isListed := findRound(listing.Rounds, r.id)
		if !isListed || !c.nodeFaults.isFaultFree(listing.Time.Add(-c.settle), listing.Time, node) {
			continue
		}
		if listed.State == "unconfirmed" && len(lostKeepers) > 0 && c.partyFaults.isFaultFree(listing.Time.Add(-c.settle), listing.Time, c.collectors...) {
			c.addViolation("aborted", "%s lists round %s as unconfirmed, although every collector runs and %q cannot have voted", node, r.id, lostKeepers)
		}
		if !listed.IsClosed() {
			c.addViolation("bounded-wait", "%s lists round %s as %s in the final read, %s after its expiry", node, r.id, listed.State, listing.Time.Sub(r.expiry))
		} else {
			c.checkCausesNamed(node, listed, r, lostKeepers)
			c.checkObserversNamed(listing, listed, r)
		}
	}
}

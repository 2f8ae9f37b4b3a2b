package check

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// storageRetryInterval is the time after which a relay repeats a write that has failed.
const storageRetryInterval = 10 * time.Second

// hasConsents reports whether the relays that canConsent accepts are a quorum, or all that mayBeIncluded accepts.
func (c *checker) hasConsents(canConsent, mayBeIncluded func(relay string) bool) bool {
	limit := c.Setup.CountListedRelays() + int(math.Ceil(record.MaxColludingFraction*float64(c.Setup.CountListedRelays())))
	consentCount := 0
	lacksIncluded := false
	for index := range c.Setup.RelayCount {
		if relay := record.FormatRelayName(index); canConsent(relay) {
			consentCount++
		} else if mayBeIncluded(relay) {
			lacksIncluded = true
		}
	}
	return !lacksIncluded || 2*consentCount > limit && consentCount > limit-c.Setup.MinIncludedCount
}

// mayHaveReported rejects a relay that crashed while r counted, or was down from its end until after the given time.
func (c *checker) mayHaveReported(relay string, r round, until time.Time) bool {
	return !c.nodeFaults.hasFault(relay, r.start.Add(time.Second), r.end.Add(-time.Second), record.Kill, record.Wipe) && !c.nodeFaults.isDown(relay, r.end, until)
}

// holdsRound reports whether relay must have had the descriptor of r, and kept its record of consents until the given
// time. A crash leaves that record.
func (c *checker) holdsRound(relay string, r round, until time.Time) bool {
	faults := c.nodeFaults
	if !c.isListed(relay, r) || faults.hasFault(relay, r.start.Add(-2*c.roundDuration), until, record.WrongClock) || faults.hasFault(relay, r.enrollStart, until, record.Duplicate) {
		return false
	}
	fetchedTime, isFetched := c.findLastWindow(append(c.Setup.ListCollectors(), relay), r)
	for _, start := range c.partyFaults.listWindowStarts(r.start, r.end.Add(-c.settle)) {
		if c.partyFaults.isFaultFree(start, start.Add(c.settle), append(c.Setup.ListCollectors(), relay)...) {
			fetchedTime = start
			isFetched = true
		}
	}
	hasUnsavedRestart := faults.hasFault(relay, r.start.Add(-c.roundDuration), until, record.DiskFull) && faults.hasFault(relay, fetchedTime, until, restartActions...)
	return isFetched && !faults.hasFault(relay, fetchedTime, until, diskActions...) && !hasUnsavedRestart
}

// findConsentTime returns the time by which the tally must have had the consents for r, if the relays' faults leave one. A
// relay with a full disk stores no consent.
func (c *checker) findConsentTime(r round, closingTime time.Time) (time.Time, bool) {
	draftTime := getEarlier(c.extendResultLimit(closingTime), r.expiry)
	hasConsentsBetween := func(from, to time.Time) bool {
		return c.hasConsents(func(relay string) bool {
			return c.holdsRound(relay, r, to) && c.nodeFaults.isFaultFree(from, to, relay) && !c.nodeFaults.hasFault(relay, from.Add(-storageRetryInterval), to, record.DiskFull)
		}, func(relay string) bool { return c.mayHaveReported(relay, r, draftTime) })
	}
	if hasConsentsBetween(closingTime.Add(-c.settle), draftTime) {
		return closingTime, true
	}
	for _, start := range append(c.partyFaults.listWindowStarts(draftTime.Add(-c.settle), r.expiry.Add(-c.settle)), r.expiry.Add(-c.settle)) {
		if end := start.Add(c.settle); c.partyFaults.isFaultFree(start, end, c.collectors...) && hasConsentsBetween(start, end) {
			return end, true
		}
	}
	return r.expiry, false
}

// mayHaveForgottenConsents reports whether most nodes of the tally lost their disks after the deadline of r, and a relay
// may have reported that is not among the healthy ones. The tally may then be unable to rebuild the set that has the consents.
func (c *checker) mayHaveForgottenConsents(r round, requiredRelays []string) bool {
	wipedCount, nodeCount := c.countNodes(c.collectors[0], func(node string) bool { return c.nodeFaults.hasFaultStart(node, r.deadline, r.expiry, diskActions...) })
	for index := range c.Setup.RelayCount {
		if relay := record.FormatRelayName(index); !slices.Contains(requiredRelays, relay) && c.mayHaveReported(relay, r, r.expiry) {
			return 2*wipedCount > nodeCount
		}
	}
	return false
}

// checkConsentReason checks that the final reason of r, whose only excuse is a lack of consents, states that. The tally
// cannot observe it if the collectors fail in the last grace period.
func (c *checker) checkConsentReason(r round) {
	statesConsents := slices.ContainsFunc(c.listFinalReasons(r), func(reason string) bool { return strings.Contains(reason, "; consents: ") })
	if !statesConsents && c.partyFaults.isFaultFree(r.expiry.Add(-c.grace), r.expiry.Add(c.settle), c.collectors...) {
		c.addViolation("published", "round %s has no result, and its reason does not say that consents are missing", r.id)
	}
}

// checkConsents checks that the relays which ran at some time between the deadline of r and its result suffice for the consent.
func (c *checker) checkConsents(r round) {
	from, served := r.deadline.Add(-time.Second), c.firstResults[r.id].Time
	canConsent := func(relay string) bool {
		return c.isListed(relay, r) && (!c.nodeFaults.isDown(relay, from, served) || c.nodeFaults.hasFault(relay, from, served, record.Duplicate))
	}
	if !c.hasConsents(canConsent, func(relay string) bool { return slices.Contains(c.totals[r.id].Included, relay) }) {
		c.addViolation("consent", "round %s has a result, although too few relays had run since its report deadline to consent", r.id)
	}
}

// canLackConsents reports whether the relays' faults leave too few consents for r, the tally may have forgotten or split them, or
// it may have begun to ask for them only at the expiry.
func (c *checker) canLackConsents(r round, _ record.Listing, _ []string) bool {
	closingTime, _ := c.findClosingTime(r)
	_, hasConsents := c.findConsentTime(r, closingTime)
	lastGraceStart := r.expiry.Add(-c.grace)
	return !hasConsents || c.partyFaults.hasFault("tally", r.deadline, r.expiry, slices.Concat(diskActions, []record.Action{record.Duplicate})...) ||
		!c.partyFaults.isFaultFree(lastGraceStart, r.expiry, c.collectors...)
}

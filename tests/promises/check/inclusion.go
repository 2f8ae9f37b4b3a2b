package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// firstHeartbeatDelay bounds the time from the recorded end of a source's fault to its next run's first heartbeat.
const firstHeartbeatDelay = 500 * time.Millisecond

// isRelayRequired reports whether relay could learn of r, count all of it and report in time.
func (c *checker) isRelayRequired(relay string, r round, closingTime time.Time) bool {
	if !c.isListed(relay, r) || c.mayBeBlocked(relay, r, closingTime) {
		return false
	}
	faults := c.partyFaults
	preparedTime, isPrepared := c.findLastWindow(append(c.Setup.ListCollectors(), relay), r)
	// A keeper's new round key needs a new descriptor.
	if !isPrepared || c.hasKeeperDiskFault(preparedTime, r.start) || c.computeGap(relay, r) > c.maxSourceGap {
		return false
	}
	if c.isBatchOnly(relay) && !slices.ContainsFunc(c.Batches, func(batch record.Batch) bool {
		return batch.Relay == relay && batch.Succeeded && batch.Begin.After(r.start) && batch.End.Before(r.end)
	}) {
		return false
	}
	// If no collector failed, the deadline was not extended and later faults are irrelevant.
	if c.nodeFaults.isFaultFree(r.end, closingTime, c.Setup.ListNodes(c.collectors...)...) {
		closingTime = r.deadline
	}
	// A crash costs each round in which the relay has enrolled.
	return !faults.hasFaultStart(relay, getEarlier(preparedTime, r.enrollStart.Add(-time.Second)), closingTime, crashActions...) &&
		!faults.hasFault(relay, r.enrollStart, closingTime, record.Duplicate) &&
		!faults.hasFault(relay, preparedTime, closingTime, record.SourceCrash) &&
		!c.mayClockCostRound(relay, r, closingTime) &&
		// A report needs the ending cut, which only the next run of a stopped source provides.
		!slices.ContainsFunc(faults, func(fault record.Fault) bool {
			isGap := fault.Node == relay && slices.Contains(gapActions, fault.Action)
			return isGap && fault.Begin.Before(r.end) && fault.End.After(r.deadline.Add(-c.settle))
		}) &&
		// Either of two tallies can close the round with the reports that it received.
		!faults.hasFault("tally", r.end, closingTime, record.Duplicate) &&
		faults.isFaultFree(r.deadline.Add(-c.settle), closingTime, relay)
}

// isBatchOnly reports whether relay has had batches and no daemon.
func (c *checker) isBatchOnly(relay string) bool {
	return slices.ContainsFunc(c.Batches, func(batch record.Batch) bool { return batch.Relay == relay }) &&
		!slices.ContainsFunc(c.Ticks, func(tick record.Tick) bool { return tick.Relay == relay })
}

// mayClockCostRound reports whether the clock of relay was wrong at a boundary of r, or so that the relay can have missed its
// descriptor: a clock that is ahead makes a round seem to have ended, until the tally describes it again.
func (c *checker) mayClockCostRound(relay string, r round, closingTime time.Time) bool {
	faults := c.partyFaults
	margin := c.maxSourceGap + c.settle
	from := r.start.Add(-2 * c.roundDuration)
	return faults.hasFault(relay, r.start.Add(-margin), r.start.Add(time.Second), record.WrongClock) ||
		faults.hasFault(relay, r.end.Add(-margin), r.end.Add(time.Second), record.WrongClock) ||
		faults.hasFault(relay, from, closingTime, record.WrongClock) && !c.nodeFaults.isFaultFree(from, closingTime, append(c.Setup.ListNodes(c.collectors...), relay)...)
}

// computeGap returns an upper bound on the time of r in which relay lacked a source or, without sources, was paused.
func (c *checker) computeGap(relay string, r round) (gap time.Duration) {
	for _, fault := range c.nodeFaults {
		if fault.Node == relay && (slices.Contains(gapActions, fault.Action) || fault.Action == record.Pause && c.isBatchOnly(relay)) {
			gap += max(0, getEarlier(fault.End.Add(firstHeartbeatDelay), r.end).Sub(getLater(fault.Begin, r.start)))
		}
	}
	return gap
}

// isExcludedByLateCollector reports whether the result of r lacks the report of relay, and one outage of a collector
// lasted from the report's time or took the tally's disk, and ended in the last grace period, before the result was served,
// and less than the settle time before the tally stops waiting. A keeper gets half of that, because the relay stays connected and its
// seal waits at the tally. The result must not precede the end of that wait.
func (c *checker) isExcludedByLateCollector(relay string, r round) bool {
	reportTime := getEarlier(r.end.Add(c.settle), r.deadline)
	hasReason := func(reason string) bool {
		return slices.Contains(c.totals[r.id].Excluded, api.Exclusion{Relay: relay, Reason: reason})
	}
	return slices.ContainsFunc(c.partyFaults, func(fault record.Fault) bool {
		isCause := slices.Contains(c.collectors, fault.Node) && fault.Begin.Before(reportTime) && hasReason("no_report")
		limit, recoveryTime := c.computeReportLimit(r, fault.End), c.settle
		if fault.Node != "tally" {
			isCause = isCause && slices.Contains(outageActions, fault.Action) && !c.firstResults[r.id].Time.Before(limit)
			recoveryTime /= 2
		}
		// The relay must then enroll and report again.
		if fault.Node == "tally" && slices.Contains(diskActions, fault.Action) {
			isCause = hasReason("no_report") || hasReason("not_enrolled")
		}
		return isCause && fault.End.After(r.expiry.Add(-c.grace)) && fault.End.Before(r.expiry) && !fault.End.After(c.firstResults[r.id].Time) &&
			fault.End.Add(recoveryTime).After(limit)
	})
}

// computeReportLimit returns the time until which the tally waits for reports after an outage that ends at
// returnTime, in the last grace period of r.
func (c *checker) computeReportLimit(r round, returnTime time.Time) time.Time {
	const minVotingTime = 10 * time.Second
	limit := r.expiry.Add(-c.grace / 2)
	return getLater(limit, getEarlier(returnTime.Add(c.grace/4), r.expiry.Add(-max(c.grace/20, minVotingTime))))
}

// countPossibleRelays omits the relays that crashed while r counted.
func (c *checker) countPossibleRelays(r round) int {
	relayCount := 0
	for index := range c.Setup.RelayCount {
		if !c.nodeFaults.hasFault(record.FormatRelayName(index), r.start.Add(time.Second), r.end.Add(-time.Second), record.Kill, record.Wipe) {
			relayCount++
		}
	}
	return relayCount
}

package promises

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// scenario is a list of faults. In seconds from the first start, enroll windows open at -10, 10 and 30,
// rounds begin at 0, 20 and 40, their report deadlines are at 30, 50 and 70, and they expire at 60, 80 and 100.
type scenario struct {
	name       string
	roundCount int
	faults     []fault
	// expected pins the outcome of each round, so that the scenario cannot pass because the checker
	// derived a weaker expectation than intended. It is empty in a random scenario.
	expected []expectation
	// tickBinsPerRelay is 16 if zero.
	tickBinsPerRelay int
	// minUnavailableCount is the least number of responses with status 503 that the readers must get.
	minUnavailableCount int
	// comparesStatuses requires a checked prediction of inclusion and one of exclusion.
	comparesStatuses bool
	// statusSeconds is the mean interval between the runs of `kalcount status` on a relay, or a round if zero.
	statusSeconds float64
	// relayCount is defaultRelayCount if zero.
	relayCount int
	// timeScale multiplies the schedule, the settle time and the faults' times. It is 1 if zero.
	timeScale int
	// tallyNodeCount and keeperNodeCount are 1 if zero.
	tallyNodeCount, keeperNodeCount int
	// daemons holds, by relay index, the sources that differ from defaultDaemons.
	daemons map[int]daemonPlan
	// forwarding replaces each daemon by one that uses `kalcount send`, unless it is empty.
	forwarding forwardingMode
	// checksAlerts evaluates the alert rules on the final metrics, of which expectedAlerts must fire.
	checksAlerts   bool
	expectedAlerts []string
	// isSuspended sets max_held_connections = 1.
	isSuspended bool
	// tallyOpenFileLimit is the tally's RLIMIT_NOFILE, unless it is zero.
	tallyOpenFileLimit int
	// tallyLogCounts holds, by message, how many lines on the first round the tally's nodes must log together.
	tallyLogCounts map[string]int
	// consentLimitSeconds, unless it is zero, is the offset before which the tally must have fixed the first round's set.
	consentLimitSeconds float64
	// proposalLimitSeconds is that for the signature of the proposal.
	proposalLimitSeconds float64
	// reasonClauses holds substrings that every final reason of the first round must have.
	reasonClauses []string

	// hasBreakdowns and firstVersion are set by addBreakdowns, and change and rekeyedCollector by setChange.
	hasBreakdowns    bool
	firstVersion     int
	change           changeMode
	rekeyedCollector string
	// hasSlowLinks limits every node's link for the whole run, which is no fault.
	hasSlowLinks bool
	// throttledRate is that of the fault throttle, in bytes per second.
	throttledRate int64
	// hasLiar inflates the events of relay liarIndex, and audits each round.
	hasLiar bool
	// minCounts holds the least values of check.Report.Counts, so that the scenario cannot pass without its checks.
	minCounts map[string]int
}

type forwardingMode string

const throughPipe, throughChild, throughLog forwardingMode = "piped", "supervised", "logged"

// daemonPlan describes a relay's sources at the start of a scenario. Source faults act on the first.
type daemonPlan struct {
	count int
	// declaredCount is the relay's source_count, or zero if that equals count. A relay without daemons is in batch mode.
	declaredCount int
	// isMisconfigured gives the first daemon a wrong socket path until its first fault.
	isMisconfigured bool
	// sendsBatches adds a loop of `kalcount send`.
	sendsBatches bool
}

func (p daemonPlan) getDeclaredCount() int { return cmp.Or(p.declaredCount, p.count) }

// defaultDaemons lists the relays that do not have just one daemon.
var defaultDaemons = map[int]daemonPlan{0: {count: 1, sendsBatches: true}, 6: {count: 2}, 7: {sendsBatches: true}}

func (s scenario) getDaemonPlan(relayIndex int) daemonPlan {
	for _, plans := range []map[int]daemonPlan{s.daemons, defaultDaemons} {
		if plan, isListed := plans[relayIndex]; isListed {
			return plan
		}
	}
	return daemonPlan{count: 1}
}

type expectation struct {
	outcome check.ExpectedOutcome
	// excluded lists exactly the relays that a published round omits, apart from undecided ones.
	excluded, undecided []int
	// includedOrConflicted lists the relays that a round may omit only as a conflict.
	includedOrConflicted []int
}

var (
	published = expectation{outcome: check.MustPublish}
	noResult  = expectation{outcome: check.MustNotPublish}
	either    = expectation{outcome: check.Either}
)

func expectExcluded(relays ...int) expectation {
	return expectation{outcome: check.MustPublish, excluded: relays}
}

func expectUndecided(relays ...int) expectation {
	return expectation{outcome: check.MustPublish, undecided: relays}
}

// computeCost returns the scenario's CPU load, in units of a network of single nodes.
func (s scenario) computeCost() int64 {
	collectorCost := (max(s.tallyNodeCount, 1) + keeperCount*max(s.keeperNodeCount, 1) + 3) / 4
	if s.hasBreakdowns {
		collectorCost += (collectorCost + 1) / 2
	}
	return int64(collectorCost + (s.getRelayCount()-defaultRelayCount)/8)
}

// estimateDuration returns the scenario's duration, in rounds of the default length.
func (s scenario) estimateDuration() int64 { return int64((s.roundCount + 2) * s.getTimeScale()) }

func (s scenario) getTickBinsPerRelay() int { return max(s.tickBinsPerRelay, 16) }

// getRelayCount adds healthy relays to a scenario in which a round may lack half of the default ones.
func (s scenario) getRelayCount() int {
	const halfCount = defaultRelayCount / 2
	lacksHalf := func(e expectation) bool {
		return len(e.excluded)+len(e.undecided)+len(e.includedOrConflicted) == halfCount
	}
	count := max(s.relayCount, defaultRelayCount)
	for slices.ContainsFunc(s.expected, lacksHalf) && count-halfCount < record.ComputeMinIncludedCount(count) {
		count++
	}
	return count
}

func (s scenario) isRandom() bool { return len(s.expected) == 0 }

func (s scenario) getTimeScale() int { return max(s.timeScale, 1) }

func (s scenario) scaleSeconds(count float64) time.Duration {
	return convertSeconds(count * float64(s.getTimeScale()))
}

func newScenario(name string, expected []expectation, faults ...fault) scenario {
	return scenario{name: name, roundCount: len(expected), faults: faults, expected: expected}
}

func (s scenario) hasClockFault() bool {
	return slices.ContainsFunc(s.faults, fault.needsClockBinary)
}

// changesAddresses reports whether a collector signs a list of its addresses, which would bypass the links' proxies.
func (s scenario) changesAddresses() bool {
	return s.change == rekeying || s.hasAction(record.Unlisted, replace, replaceElsewhere, replacePaused, replaceAfterTypo, restore)
}

func (s scenario) hasAction(actions ...record.Action) bool {
	return slices.ContainsFunc(s.faults, func(planned fault) bool { return slices.Contains(actions, planned.action) })
}

package promises

import (
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// Messages of the tally's log.
const (
	extensionMessage      = "extending the report deadline"
	consentMessage        = "asking the relays for their consent"
	proposalMessage       = "proposing the included set"
	missingConsentMessage = "the proposal lacks the relays' consent"
)

// consentScenarios fail relays after their confirmed reports. The quorum is 5 of the 8 relays.
var consentScenarios = []scenario{
	newConsentScenario("consents_of_a_quorum", published, 0),
	newConsentScenario("consents_await_a_crashed_relay", published, 1, fault{25, "relay-3", record.Kill, 25}),
	newConsentScenario("consents_await_absent_relays", published, 1,
		fault{25, "relay-3", record.Stop, 25}, fault{25, "relay-4", record.Partition, 25}, fault{25, "relay-5", record.Pause, 25}, fault{26, "tally", record.Stop, 1},
	),
	newConsentScenario("consents_never_arrive", noResult, 1, fault{25, "relay-3", record.Wipe, 1}),
	// Two relays have crashed in the round, and consent in the place of the destroyed ones.
	newConsentScenario("consents_of_excluded_relays", expectExcluded(3, 4), 0, fault{5, "relay-3", record.Kill, 1}, fault{5, "relay-4", record.Kill, 1}),
	newForgottenProposalScenario("proposal_forgotten_by_wipe", record.Wipe),
	newForgottenProposalScenario("proposal_forgotten_by_rollback", record.Rollback),
	// The pending proposal lacks relay 3 and has 4 consents when the tally loses its disk. Relay 3 is the first to return.
	newScenario("consents_outlive_the_tally", []expectation{expectExcluded(3)},
		fault{19.5, "relay-3", record.Partition, 14.5}, fault{25, "relay-1", record.Partition, 14}, fault{25, "relay-2", record.Partition, 14},
		fault{25, "relay-4", record.Partition, 14}, fault{33, "tally", record.Wipe, 1},
	),
	newCutOffNodeScenario("consents_bypass_node_without_siblings", failNodes(23, "tally", record.SiblingPartition, 30, 2)),
	newCutOffNodeScenario("consents_bypass_node_without_collectors", failNodes(23, "tally", record.CollectorPartition, 30, 1)),
	newCutOffNodeScenario("consents_bypass_minority_of_each_collector", failEachCollector(23, 0, record.CollectorPartition, 30)),
}

// newCutOffNodeScenario has faults that cut off a node of the tally after the reports, while its relays still reach it. With three
// relays wiped, the quorum needs all others. The next round's reports would move them to another node at 40 s, but with the
// default schedule a round has expired by then.
func newCutOffNodeScenario(name string, faults []fault) scenario {
	s := newReplicatedScenario(name, []expectation{published}, faults,
		[]fault{{23, "relay-1", record.Wipe, 1}, {23, "relay-2", record.Wipe, 1}, {23, "relay-3", record.Wipe, 1}})
	s.proposalLimitSeconds = 2 * roundSeconds
	return s
}

// newConsentScenario destroys relays 0 to 2 after their reports. warningCount is 1 if the tally must wait for consents.
func newConsentScenario(name string, expected expectation, warningCount int, faults ...fault) scenario {
	for index := range 3 {
		faults = append(faults, fault{25, record.FormatRelayName(index), record.Wipe, permanent})
	}
	s := newScenario(name, []expectation{expected}, faults...)
	s.tallyLogCounts = map[string]int{missingConsentMessage: warningCount}
	return s
}

// newForgottenProposalScenario lets the keepers hide a proposal, as dishonest ones could: one is down at the vote, and all then
// return to their disks from before it. The tally forgets it by action, and relay 1 cannot repeat its report. A second
// proposal would differ from the first by that relay's count.
func newForgottenProposalScenario(name string, action record.Action) scenario {
	s := newScenario(name, []expectation{noResult},
		fault{15, "tally", saveSnapshot, 0}, fault{33, "tally", action, 3}, fault{33, "relay-1", record.Kill, permanent},
		fault{26, "keeper-0", saveSnapshot, 0}, fault{26, "keeper-1", saveSnapshot, 0}, fault{26, "keeper-2", saveSnapshot, 0},
		fault{34, "keeper-0", record.Rollback, 1}, fault{34, "keeper-1", record.Rollback, 1}, fault{28, "keeper-2", record.Rollback, 7},
	)
	s.tallyLogCounts = map[string]int{proposalMessage: 1, missingConsentMessage: 1}
	return s
}

// listTallyLogTimes returns when the tally's nodes have logged message for the first round.
func (r *run) listTallyLogTimes(message string) (times []time.Time) {
	pattern := regexp.MustCompile(`time=(\S+) .*msg="` + message + `" .*round=` + api.FormatRoundID(r.setup.FirstRound))
	for _, node := range r.network.Tally.Siblings {
		text, err := os.ReadFile(node.GetLogFile())
		requireNoError(r.t, err)
		for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
			loggedTime, err := time.Parse(time.RFC3339, match[1])
			requireNoError(r.t, err)
			times = append(times, loggedTime)
		}
	}
	return times
}

func (r *run) checkTallyLogs() {
	for message, expectedCount := range r.scenario.tallyLogCounts {
		if count := len(r.listTallyLogTimes(message)); count != expectedCount {
			r.writer.AppendFailure("expected", "the tally has logged %q %d times for the first round, expected %d", message, count, expectedCount)
		}
	}
	for message, seconds := range map[string]float64{consentMessage: r.scenario.consentLimitSeconds, proposalMessage: r.scenario.proposalLimitSeconds} {
		limit := r.setup.FirstRound.Add(r.scenario.scaleSeconds(seconds))
		if times := r.listTallyLogTimes(message); seconds > 0 && !slices.ContainsFunc(times, limit.After) {
			r.writer.AppendFailure("expected", "the tally has logged %q for the first round at %v, expected before %s", message, times, limit)
		}
	}
}

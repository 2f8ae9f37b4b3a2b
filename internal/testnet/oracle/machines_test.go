package oracle

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func TestMachineFaultAppliesToTheRelaysOfItsHost(t *testing.T) {
	const collectorHost, relayHost, otherRelayHost = 0, 4, 5
	for _, test := range []struct {
		host     int
		action   workload.Action
		expected verdict
	}{
		{relayHost, workload.Kill, mustBeExcluded},
		{relayHost, workload.Skew, mayBeIncluded},
		{otherRelayHost, workload.Kill, mustBeIncluded},
		{collectorHost, workload.Kill, mustBeIncluded},
	} {
		o := newFaultOracle(t, "")
		o.record.HostCount = otherRelayHost + 1
		o.record.MachineFaults = []record.MachineFault{{Host: test.host, Action: test.action, FaultSpan: record.FaultSpan{Began: getTestTime(2), Ended: getTestTime(5)}}}
		o = newOracle(addMachineFaults(*o.plan, *o.record))
		if actual := o.classifyRelays(testTimes, nil)[0]; actual != test.expected || len(o.listUnmaskedFaults(testTimes)) > 0 {
			t.Errorf("%+v: verdict is %d, or a collector is excused", test, actual)
		}
	}
}

func TestConfirmedReportMustBeIncludedAfterAnyFault(t *testing.T) {
	o := newFaultOracle(t, "", testFault{"target = 'relay', indexes = [0], action = 'disk_full'", 2, 3})
	o.confirmations[fixtureRound] = []record.Confirmation{{IsReport: true, Time: getTestTime(21)}}
	if actual := o.classifyRelays(testTimes, nil)[0]; actual != mustBeIncluded {
		t.Errorf("verdict is %d, expected %d", actual, mustBeIncluded)
	}
}

func TestOracleCatchesAKeyThatReturnsWithItsMachine(t *testing.T) {
	for expected, seconds := range map[string]float64{"": 32, `["keeper-0"] hold`: 34} {
		o := newFaultOracle(t, "")
		o.record.KeyFiles = []record.KeyFile{{Node: workload.Node{Collector: 1}, Round: fixtureRound, Time: getTestTime(seconds)}}
		o.checkErasure(new(RoundSummary), fixtureRound, &record.Round{ClosedAt: testTimes.closed})
		requireViolation(t, o.violations, expected)
	}
}

func TestOracleCatchesSecondDecisions(t *testing.T) {
	vote := record.Decision{Round: fixtureRound}
	release := record.Decision{Round: fixtureRound, IsRelease: true, Digest: codec.Digest{1}}
	for expected, second := range map[string]record.Decision{
		"":                                     {Keeper: 1, Round: fixtureRound, Digest: codec.Digest{2}},
		"keeper-0 has voted for two proposals": {Round: fixtureRound, Digest: codec.Digest{2}},
		"keeper-0 has released two sums":       {Round: fixtureRound, IsRelease: true, Digest: codec.Digest{2}},
	} {
		o := newFaultOracle(t, "")
		o.record.Decisions = []record.Decision{vote, release, vote, release, second}
		o.checkDecisions(new(RoundSummary), fixtureRound, nil)
		requireViolation(t, o.violations, expected)
	}
}

func TestEnrollmentTimeIgnoresItsRepetitionAtAnotherNode(t *testing.T) {
	o := newFaultOracle(t, "")
	o.confirmations[fixtureRound] = []record.Confirmation{
		{Relay: 0, Time: getTestTime(-9)}, {Relay: 0, IsHeldByAll: true, ForwardedAt: getTestTime(-10), Time: getTestTime(-3)},
		{Relay: 1, Time: getTestTime(-9)}, {Relay: 1, IsHeldByAll: true, ForwardedAt: getTestTime(24), Time: getTestTime(25)},
	}
	if latency := o.measureLatency(o.findFirstConfirmations(fixtureRound, false), testTimes.enroll, testTimes); latency.MaxSeconds != (7 * time.Second).Seconds() {
		t.Errorf("latency is %+v, expected at most 7 s", latency)
	}
}

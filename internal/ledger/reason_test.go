package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestReasonNamesOnlyTheAbsentKeeper(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, roundID)
	const expired, followed = protocol.AbortExpired, protocol.AbortFollowed
	const noAnswer = "expired with no answer from "
	const noKeeper = "expired while the keepers could reach each other: too few relays reported, or a collector was down for too long"
	for name, test := range map[string]struct {
		aborts   [3]protocol.Abort
		expected string
	}{
		"keeper 0 is down": {[3]protocol.Abort{{}, {Cause: expired, Unreachable: 0b001}, {Cause: expired, Unreachable: 0b001}}, noAnswer + "keeper-0"},
		"keeper 0 is cut off": {
			[3]protocol.Abort{{Cause: expired, Unreachable: 0b110}, {Cause: expired, Unreachable: 0b001}, {Cause: expired, Unreachable: 0b001}}, noAnswer + "keeper-0",
		},
		"keeper 2 is cut off after the others' votes": {
			[3]protocol.Abort{{Cause: followed, Unreachable: 0b100}, {}, {Cause: expired, Unreachable: 0b011}}, noAnswer + "keeper-2",
		},
		"keepers 0 and 2 reach no collector": {
			[3]protocol.Abort{{Cause: expired, Unreachable: 0b111}, {Cause: expired, Unreachable: 0b101}, {Cause: expired, Unreachable: 0b111}}, noAnswer + "keeper-0, keeper-2",
		},
		"only the polls of keeper 0 fail": {[3]protocol.Abort{{Cause: expired, Unreachable: 0b111}, {Cause: expired}, {Cause: expired}}, noKeeper},
		"keepers 1 and 2 are down":        {[3]protocol.Abort{{Cause: expired, Unreachable: 0b110}, {Cause: expired}, {Cause: expired}}, noAnswer + "keeper-1, keeper-2"},
		"keeper 1 has lost its key":       {[3]protocol.Abort{{Cause: followed, Unreachable: 0b100}, {Cause: protocol.AbortKeyLost}}, "round key lost by keeper-1"},
		"all collectors but keeper 0 are down": {
			[3]protocol.Abort{{Cause: expired, Unreachable: 0b111}, {Cause: expired, Unreachable: 0b010}, {Cause: expired, Unreachable: 0b100}}, noAnswer + "keeper-1, keeper-2",
		},
		"the witnesses have restarted after their votes": {
			[3]protocol.Abort{{Cause: followed, Unreachable: 0b001}, {Cause: followed, Unreachable: 0b010}, {Cause: expired, Unreachable: 0b111}}, noAnswer + "keeper-2",
		},
		"keeper 2 has voted, and is cut off": {
			[3]protocol.Abort{{Cause: expired, Unreachable: 0b100}, {}, {Cause: followed, Unreachable: 0b111}}, noAnswer + "keeper-2",
		},
		"keeper 2 is cut off so briefly that only some polls fail": {
			[3]protocol.Abort{{Cause: expired}, {Cause: expired, Unreachable: 0b100}, {Cause: expired, Unreachable: 0b001}}, noAnswer + "keeper-2",
		},
		"no proposal": {
			[3]protocol.Abort{{Cause: expired}, {Cause: expired}},
			noKeeper,
		},
	} {
		for index, keeper := range round.Network.Keepers {
			if test.aborts[index].Cause != "" {
				round.SignAbort(peers.Keys[keeper.PublicKey], &test.aborts[index])
			}
		}
		c := openCollector(peers, nodetest.NewStore())
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed, Aborts: test.aborts[:]}))
		if reason := c.DescribeEntry(c.Get(roundID)).Reason; reason != test.expected {
			t.Errorf("%s: reason is %q, expected %q", name, reason, test.expected)
		}
	}
}

func TestKeeperThatReturnsInTheLastGracePeriodIsAbsent(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, roundID)
	all, expiry, grace := []string{"keeper-0", "keeper-1", "keeper-2"}, round.Times.ExpiryTime(), round.Measurement.Schedule.ReportGrace
	timing := openCollector(peers, nodetest.NewStore()).GetTiming()
	for name, test := range map[string]struct {
		// reachable lists the keepers that answer before returnLead before the expiry. Afterwards all do.
		reachable  []string
		returnLead time.Duration
		expected   protocol.KeeperSet
	}{
		"in time":                              {all[1:], 2 * grace, 0},
		"in time, and contact takes a timeout": {all[1:], grace - timing.SyncTimeout/2, 0},
		"late":                                 {all[1:], grace / 2, 0b001},
		"this collector is cut off until the expiry": {nil, timing.SyncInterval, 0b111},
		"this collector is cut off":                  {nil, grace / 2, 0},
	} {
		c, source := openCollector(peers, nodetest.NewStore()), openCollector(peers, nodetest.NewStore())
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
		c.runtime.SetTime(expiry.Add(-3 * grace))
		for c.runtime.Now().Before(expiry.Add(-test.returnLead)) {
			c.pullFrom(t, source, test.reachable...)
		}
		for c.runtime.Now().Before(expiry) {
			c.pullFrom(t, source, all...)
		}
		if absent := c.ListAbsent(c.Get(roundID)); absent != test.expected {
			t.Errorf("%s: absent keepers are %#b, expected %#b", name, absent, test.expected)
		}
	}
}

func TestLateKeeperIsNotAbsentIfAnotherDoesNotAnswer(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, roundID)
	expiry, grace := round.Times.ExpiryTime(), round.Measurement.Schedule.ReportGrace
	c, source := openCollector(peers, nodetest.NewStore()), openCollector(peers, nodetest.NewStore())
	assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	c.runtime.SetTime(expiry.Add(-3 * grace))
	for c.runtime.Now().Before(expiry.Add(-grace / 2)) {
		c.pullFrom(t, source, "keeper-0")
	}
	for c.runtime.Now().Before(expiry) {
		c.pullFrom(t, source, "keeper-0", "keeper-1")
	}
	if absent := c.ListAbsent(c.Get(roundID)); absent != 0b100 {
		t.Errorf("absent keepers are %#b, expected 0b100", absent)
	}
}

func TestSignerWithoutPromptAnswersListsAllKeepers(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, roundID)
	expiry := round.Times.ExpiryTime()
	for name, test := range map[string]struct {
		// answerAges holds the times of the last answers, in milliseconds before the expiry. SyncInterval is 1 s and
		// SyncTimeout 5 s, so keepers 1 and 2 stay reachable in every case. Keeper 0 last answers 8 s before the expiry.
		answerAges []time.Duration
		expected   protocol.KeeperSet
	}{
		"last answer is 4 s old":               {[]time.Duration{6000, 4000}, 0b001},
		"last answer is 4.1 s old":             {[]time.Duration{6000, 4100}, 0b111},
		"last gap is 2.5 s":                    {[]time.Duration{6000, 4000, 1500}, 0b001},
		"last gap is 2.6 s":                    {[]time.Duration{6000, 4000, 1400}, 0b111},
		"answers span 1 s after a gap of 3 s":  {[]time.Duration{5000, 4000}, 0b001},
		"only one answer follows a gap of 4 s": {[]time.Duration{4000}, 0b111},
	} {
		c, source := openCollector(peers, nodetest.NewStore()), openCollector(peers, nodetest.NewStore())
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
		c.runtime.SetTime(expiry.Add(-14 * time.Second))
		for range 3 {
			c.pullFrom(t, source, "keeper-0", "keeper-1", "keeper-2")
		}
		for _, age := range test.answerAges {
			// pullFrom advances the clock by 2 s before it polls.
			c.runtime.SetTime(expiry.Add(-age*time.Millisecond - 2*time.Second))
			c.pullFrom(t, source, "keeper-1", "keeper-2")
		}
		c.runtime.SetTime(expiry)
		if absent := c.ListAbsent(c.Get(roundID)); absent != test.expected {
			t.Errorf("%s: absent keepers are %#b, expected %#b", name, absent, test.expected)
		}
	}
}

func TestUnconfirmedRoundNamesTheUnreachableKeeper(t *testing.T) {
	peers := nodetest.NewPeers(t)
	c, source := openCollector(peers, nodetest.NewStore()), openCollector(peers, nodetest.NewStore())
	assert.RequireNoError(t, c.mergeAll(buildEvidence(t, peers), "first by 0"))
	c.runtime.SetTime(c.Get(roundID).Times.ExpiryTime())
	// Keepers 1 and 2 lack only their votes, as after a restart, when they cannot catch up without keeper 0.
	c.pullFrom(t, source, "keeper-1", "keeper-2")
	if reason, expected := c.DescribeEntry(c.Get(roundID)).Reason, "expired with no answer from keeper-0"; reason != expected {
		t.Errorf("reason is %q, expected %q", reason, expected)
	}
}

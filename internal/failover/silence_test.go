package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Every connection stays open and delivers nothing, as through a proxy whose circuit has died.
func TestSilentConnectionIsReplacedWithinTheGracePeriod(t *testing.T) {
	for _, addresses := range [][]string{nil, {"a.example:1", "b.example:1"}} {
		peers := nodetest.NewPeers(t)
		round := peers.BuildRound(t, nodetest.RoundID)
		start := round.Times.GetEndTime()
		env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
		closedAddresses := map[string]bool{}
		env.CloseIfSilent = func(peer network.Collector, _ time.Duration) { closedAddresses[peer.Address] = true }
		selector := failover.Selector{Env: env}
		tally := peers.Generations[0].Tally
		tally.OtherAddresses = addresses
		selector.UpdatePlan(tally, nil, round)
		preferred := selector.ListAddresses()[0]
		selector.BeginProbe(preferred)
		selector.EndProbe(preferred, nil, false)
		runFor := func(duration time.Duration) {
			for end := runtime.Now().Add(duration); runtime.Now().Before(end); {
				runtime.SetTime(runtime.Now().Add(100 * time.Millisecond))
				for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), start, false) {
					selector.BeginProbe(address)
				}
			}
		}
		grace := round.Measurement.Schedule.ReportGrace
		if runFor(grace / 3); len(closedAddresses) > 0 {
			t.Errorf("%v are closed after a third of the grace period, expected none", closedAddresses)
		}
		if runFor(grace / 2); !closedAddresses[preferred] {
			t.Errorf("with %d nodes, %v are closed near the deadline, expected %s", 1+len(addresses), closedAddresses, preferred)
		}
	}
}

// The dial interval of an idle relay is half of the grace period here, which exceeds the shortest lead of a revision.
func TestRelayInAnOutageDialsAfterTheLastTimeForARevision(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, nodetest.RoundID)
	start := round.ID.Time()
	lastRevisionTime := start.Add(-2 * protocol.ComputeSyncInterval(round.Measurement.Schedule))
	for lead := 20 * time.Second; lead < 25*time.Second; lead += time.Second {
		env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start.Add(-lead))
		selector := failover.Selector{Env: env, Admission: protocol.Admission{Reconnection: time.Hour}}
		var dialTimes []time.Time
		for ; runtime.Now().Before(start); runtime.SetTime(runtime.Now().Add(100 * time.Millisecond)) {
			selector.UpdatePlan(peers.Generations[0].Tally, nil, round)
			for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, true) {
				selector.BeginProbe(address)
				selector.EndProbe(address, nodetest.ErrUnreachable, false)
				dialTimes = append(dialTimes, runtime.Now())
			}
		}
		if !slices.ContainsFunc(dialTimes, lastRevisionTime.Before) {
			t.Errorf("the relay has dialed at %v, expected also between %s and the start", dialTimes, lastRevisionTime)
		}
	}
}

// newBusyTallySelector prepares a relay whose node has announced the longest waits, and hangs after an answer at getStart.
func newBusyTallySelector(t *testing.T, getStart func(*protocol.Round) time.Time) (findLeaveTime func(waitingSince time.Time) time.Time, round *protocol.Round) {
	peers := nodetest.NewPeers(t)
	round = peers.BuildRound(t, nodetest.RoundID)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), getStart(round))
	selector := failover.Selector{Env: env, Admission: protocol.Admission{Report: time.Hour, BurstDelay: time.Hour}}
	tally := peers.Generations[0].Tally
	tally.OtherAddresses = []string{"a.example:1", "b.example:1"}
	selector.UpdatePlan(tally, nil, round)
	selector.BeginProbe(selector.ListAddresses()[0])
	selector.EndProbe(selector.ListAddresses()[0], nil, false)
	selector.RecordExtraTimeout(time.Hour)
	return func(waitingSince time.Time) time.Time {
		for selector.Address != "" {
			runtime.SetTime(runtime.Now().Add(50 * time.Millisecond))
			selector.UpdatePlan(tally, nil, round)
			selector.LimitWaits(round.Times.GetExpiryTime())
			for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), waitingSince, waitingSince.IsZero()) {
				selector.BeginProbe(address)
			}
		}
		return runtime.Now()
	}, round
}

func TestAnnouncedWaitsEndBeforeAStart(t *testing.T) {
	for _, isWaiting := range []bool{false, true} {
		getStart := func(round *protocol.Round) time.Time { return round.ID.Time().Add(-4 * time.Second) }
		findLeaveTime, round := newBusyTallySelector(t, getStart)
		var waitingSince time.Time
		if isWaiting {
			waitingSince = getStart(round)
		}
		if leaveTime := findLeaveTime(waitingSince); !leaveTime.Before(round.ID.Time()) {
			t.Errorf("with isWaiting %t the relay leaves a hung node at %s, expected before the start %s", isWaiting, leaveTime, round.ID)
		}
	}
}

func TestAnnouncedWaitsEndBeforeAnExpiry(t *testing.T) {
	getStart := func(round *protocol.Round) time.Time { return round.Times.GetExpiryTime().Add(-5 * time.Second) }
	findLeaveTime, round := newBusyTallySelector(t, getStart)
	if remaining := round.Times.GetExpiryTime().Sub(findLeaveTime(getStart(round))); remaining < 2*time.Second {
		t.Errorf("the relay leaves a hung node %s before the expiry, expected at least 2 s", remaining)
	}
}

func TestEarlierSlowProbesDoNotDelayTheReplacementOfAConnection(t *testing.T) {
	for slowCount, becomesIdle := range map[int]bool{1: false, 3: true} {
		peers := nodetest.NewPeers(t)
		round := peers.BuildRound(t, nodetest.RoundID)
		env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), round.ID.Time())
		var timeout time.Duration
		env.CloseIfSilent = func(_ network.Collector, silence time.Duration) { timeout = silence }
		selector := failover.Selector{Env: env}
		selector.UpdatePlan(peers.Generations[0].Tally, nil, round)
		address, grace := selector.ListAddresses()[0], round.Measurement.Schedule.ReportGrace
		for range slowCount {
			selector.BeginProbe(address)
			runtime.SetTime(runtime.Now().Add(grace))
			selector.EndProbe(address, nil, false)
		}
		selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, becomesIdle)
		selector.BeginProbe(address)
		runtime.SetTime(runtime.Now().Add(grace / 2))
		if selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, false); timeout == 0 {
			t.Errorf("after %d slow probes, with becomesIdle %t, a silent connection stays open for %s", slowCount, becomesIdle, grace/2)
		}
	}
}

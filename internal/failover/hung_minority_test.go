package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// minorityFault is the failure of a relay's preferred nodes, up to a minority, right after an answer with the longest announced waits.
type minorityFault struct {
	nodeCount int
	// isRefusing has the nodes refuse connections instead of hanging. followsOutage has all nodes refuse them for an hour before.
	isRefusing, followsOutage bool
	// isWaiting is set if the relay has a request, and isOverdue if it waits for a commitment.
	isWaiting, isOverdue bool
}

// findReachTime returns when the relay first probes a live node after faultTime, or the round's expiry.
func (f minorityFault) findReachTime(peers *nodetest.Peers, round *protocol.Round, faultTime time.Time) time.Time {
	const stepInterval = 20 * time.Millisecond
	tally := peers.Generations[0].Tally
	for slot := 1; slot < f.nodeCount; slot++ {
		tally.OtherAddresses = append(tally.OtherAddresses, fmt.Sprintf("node-%d.example:1", slot))
	}
	start := faultTime
	if f.followsOutage {
		start = start.Add(-time.Hour)
	}
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
	selector := failover.Selector{Env: env, Admission: protocol.Admission{Enrollment: time.Hour, Report: time.Hour, Reconnection: time.Hour, BurstDelay: time.Hour}}
	selector.UpdatePlan(tally, nil, round)
	failing := slices.Clone(selector.ListAddresses()[:f.nodeCount-node.ComputeMajority(f.nodeCount)])
	selector.BeginProbe(failing[0])
	selector.EndProbe(failing[0], nil, false)
	selector.RecordExtraTimeout(time.Hour)
	if f.isOverdue {
		selector.UrgentHeartbeatInterval = round.Measurement.Schedule.ReportGrace / 4
	}
	var waitingSince time.Time
	if f.isWaiting {
		waitingSince = start
	}
	expiry := round.Times.GetExpiryTime()
	for runtime.Now().Before(expiry) {
		selector.UpdatePlan(tally, nil, round)
		selector.LimitWaits(expiry)
		alarm := node.NewAlarm(runtime.Now(), time.Hour)
		addresses := selector.Step(alarm, waitingSince, !f.isWaiting)
		for _, address := range addresses {
			isInOutage := runtime.Now().Before(faultTime)
			if !isInOutage && !slices.Contains(failing, address) {
				return runtime.Now()
			}
			if selector.BeginProbe(address) && (isInOutage || f.isRefusing) {
				selector.EndProbe(address, nodetest.ErrUnreachable, false)
			}
		}
		if len(addresses) > 0 {
			alarm.ScheduleStep(runtime.Now().Add(stepInterval))
		}
		runtime.SetTime(alarm.Next)
	}
	return expiry
}

func runMinorityFaults(t *testing.T, check func(*nodetest.Peers, *protocol.Round, minorityFault)) {
	for _, grace := range []time.Duration{32 * time.Second, 30 * time.Minute} {
		peers := nodetest.NewPeers(t)
		peers.Measurement.Schedule.RoundDuration = 24 * time.Hour
		peers.Measurement.Schedule.EnrollWindow = grace
		peers.Measurement.Schedule.ReportGrace = grace
		round := peers.BuildRound(t, nodetest.RoundID/86400*86400+86400)
		for nodeCount := 3; nodeCount <= 16; nodeCount++ {
			for flags := range 8 {
				check(peers, round, minorityFault{nodeCount: nodeCount, isRefusing: flags&1 != 0, followsOutage: flags&2 != 0, isWaiting: flags&4 != 0})
			}
		}
	}
}

// The fault comes at a deadline that leaves half a grace period for the consents and the votes.
func TestRelayPassesAHungMinorityBeforeTheExpiry(t *testing.T) {
	runMinorityFaults(t, func(peers *nodetest.Peers, round *protocol.Round, fault minorityFault) {
		fault.isOverdue = true
		expiry, grace := round.Times.GetExpiryTime(), round.Measurement.Schedule.ReportGrace
		if remaining := expiry.Sub(fault.findReachTime(peers, round, expiry.Add(-grace/2))); remaining < grace/4 {
			t.Errorf("with %+v the relay reaches a live node %s before the expiry, expected at least %s", fault, remaining, grace/4)
		}
	})
}

// The fault comes at the last time for a revision.
func TestRelayPassesAHungMinorityBeforeTheStart(t *testing.T) {
	runMinorityFaults(t, func(peers *nodetest.Peers, round *protocol.Round, fault minorityFault) {
		start, interval := round.ID.Time(), protocol.ComputeSyncInterval(round.Measurement.Schedule)
		if remaining := start.Sub(fault.findReachTime(peers, round, start.Add(-2*interval))); remaining < interval/16 {
			t.Errorf("with %+v the relay reaches a live node %s before the start, expected at least %s", fault, remaining, interval/16)
		}
	})
}

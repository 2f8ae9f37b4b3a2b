package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

func TestTallyDescribesRoundThatLaterDescriptorSkipped(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.startTally((roundID + 130).Time())
	f.runUntilIdle()
	if f.tally.GetLedger().Get(roundID+180) == nil || f.tally.GetLedger().Get(roundID+60) != nil {
		t.Fatal("expected a descriptor for the fourth round and none for the second")
	}
	f.startTally(roundID.Time())
	f.runUntilIdle()
	if f.tally.GetLedger().Get(roundID+60) == nil {
		t.Error("the second round has no descriptor")
	}
}

func TestTallyRevisesLastRoundBeforeChangeOfRoundDuration(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.advanceTo(roundID.Time())
	const lastID, nextID = roundID + 60, roundID + 120
	longer := *f.settings.Measurements[0].Content
	longer.Schedule.RoundDuration = 2 * time.Minute
	f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&longer))
	f.advanceTo((roundID + 20).Time())

	assert.RequireNoError(t, f.RoundKeys[0].Erase(node.KeyID{Times: f.tally.GetLedger().Get(lastID).Times}))
	f.advanceTo(lastID.Time())
	if revision := f.tally.GetLedger().Get(lastID).Round.Revision; revision != 2 {
		t.Errorf("the round whose key was lost has revision %d, expected 2", revision)
	}
	if next := f.tally.GetLedger().Get(nextID); next == nil || next.Round.Measurement.Schedule != longer.Schedule {
		t.Error("the next round has no descriptor with the new round_duration")
	}
}

// An earlier descriptor would precede that of the previous generation's last round.
func TestSuccessorTallyDescribesItsFirstRoundWithTheUsualLead(t *testing.T) {
	for lead, isExpected := range map[time.Duration]bool{150 * time.Second: false, time.Minute: true} {
		f := newFixture(t)
		f.AddGeneration("test", roundID, nodetest.KeeperCount)
		settings := f.BuildSettings()
		env, runtime := nodetest.NewEnvironment(f.Keys[f.Generations[1].Tally.PublicKey], nodetest.NewStore(), settings, roundID.Time().Add(-lead))
		status := protocol.KeeperStatus{Measurements: node.ListDigests(settings.Measurements), Rosters: node.ListDigests(settings.Rosters)}
		isRequested := false
		runtime.RunUntilIdle(tally.New(env), func(_ network.Collector, request protocol.Message) protocol.Message {
			if _, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest {
				isRequested = true
				return nil
			}
			return &protocol.SyncResponse{Keeper: status, Time: runtime.Now().UnixMilli()}
		})
		if isRequested != isExpected {
			t.Errorf("lead %v: isRequested is %t, expected %t", lead, isRequested, isExpected)
		}
	}
}

func TestTallyLimitsRoundsInStatusRequest(t *testing.T) {
	f := newEnrolledFixture(t)
	request := new(protocol.StatusRequest)
	for index := range protocol.RoundID(protocol.MaxHeldRoundCount) {
		request.Rounds = append(request.Rounds, protocol.HeldRound{Round: roundID + 60*index})
	}
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "")
	request.Rounds = append(request.Rounds, protocol.HeldRound{Round: roundID + 60*protocol.MaxHeldRoundCount})
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "at most 256 rounds")
	request.Rounds = []protocol.HeldRound{{Round: roundID}, {Round: roundID}}
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "ascending order")
}

// The relay acknowledges events after this confirmation, so it must not depend on the tally's disk.
func TestTallyConfirmsStorageOnlyWithMajorityOfKeepers(t *testing.T) {
	for answeringCount, isExpected := range []bool{false, false, true} {
		f := newDescribedFixture(t)
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			if keeperIndex >= answeringCount {
				return nil
			}
			return answer
		}
		answer := f.sendFromRelay(7, &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildContribution(t, f.round, 7, 1).Enrollment})
		if _, isConfirmed := answer.(*protocol.Confirmation); isConfirmed != isExpected {
			t.Errorf("%d of 3 keepers answer: isConfirmed is %t, expected %t", answeringCount, isConfirmed, isExpected)
		}
	}
}

package tally_test

import (
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// failingRuntime fails each RoundKeyRequest with cause, unless that is nil, and with a new local port.
type failingRuntime struct {
	node.Runtime
	cause     error
	localPort int
}

func (r *failingRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	r.Runtime.Call(peer, request, timeout, func(answer protocol.Message, err error) {
		if _, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest && r.cause != nil {
			r.localPort++
			local := &net.TCPAddr{IP: net.IPv6loopback, Port: r.localPort}
			remote := &net.TCPAddr{IP: net.IPv6loopback, Port: 7000}
			answer = nil
			err = &net.OpError{Op: "read", Net: "tcp", Source: local, Addr: remote, Err: r.cause}
		}
		done(answer, err)
	})
}

func TestTallyLogsEachCauseOfMissingDescriptorOnce(t *testing.T) {
	f := newFixture(t)
	var output strings.Builder
	runtime := &failingRuntime{Runtime: f.runtime, localPort: 40000}
	f.env.Runtime = runtime
	f.env.Logger = slog.New(slog.NewTextHandler(&output, nil))
	f.tally = tally.New(f.env)
	for index, step := range []struct {
		cause         error
		expectedCount int
	}{{syscall.ECONNRESET, 1}, {syscall.ETIMEDOUT, 2}, {syscall.ECONNRESET, 2}, {nil, 2}, {syscall.ECONNRESET, 3}} {
		runtime.cause = step.cause
		f.advanceTo(f.runtime.Now().Add(f.Measurement.Schedule.RoundDuration))
		if count := strings.Count(output.String(), "cannot describe the next round yet"); count != step.expectedCount {
			t.Fatalf("the log has %d warnings after step %d, expected %d:\n%s", count, index, step.expectedCount, &output)
		}
	}
}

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

// The tally's polls fail, so it follows its own wall clock, which steps three rounds ahead.
func TestTallyAsksForNoKeyByAnUnconfirmedTime(t *testing.T) {
	f := newEnrolledFixture(t)
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if _, isPoll := answer.(*protocol.SyncResponse); isPoll {
			return nil
		}
		return answer
	}
	f.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if keyRequest, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest && keyRequest.Round > roundID+120 {
			t.Errorf("the tally asks for the key of round %s", keyRequest.Round)
		}
		return nil
	}
	f.runtime.StepWallClock(3 * time.Minute)
	f.advanceTo(f.runtime.Now().Add(10 * time.Second))
}

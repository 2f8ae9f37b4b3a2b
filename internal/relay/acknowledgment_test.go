package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestRefusedCopyAcknowledgesOnlyAStoredConflict(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	copied := f.addCopy()
	copied.sendBatch(0)
	f.advanceTo(-1)
	copied.isCutOff = true
	f.advanceTo(5)
	d := copied.sendBatch(5)
	if f.advanceTo(20); len(d.replies) != 1 {
		t.Fatalf("replies are %+v, expected only the welcome", d.replies)
	}
	copied.isCutOff = false
	if f.advanceTo(30); !d.hasEnded {
		t.Errorf("replies are %+v, expected a bye", d.replies)
	}
	f.requireCounts(conflict)
}

func TestRefusedCopyWithADaemonSendsItsNoticeBeforeTheStart(t *testing.T) {
	runScenarios(t, map[string]scenario{"copy that is cut off from the start": {func(f *fixture, _ *daemon) {
		f.advanceTo(-5)
		copied := f.addCopy()
		copied.startDaemon()
		f.advanceTo(-3)
		copied.isCutOff = true
	}, []int64{conflict}}})
}

func TestBatchWithoutADescriptorWaitsForACurrentStatus(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"tally that has never answered": func(f *fixture) { f.isCutOff = true },
		"connection that is silent": func(f *fixture) {
			f.advanceTo(-5)
			f.tally.nodes[0].isSilent = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, relay.BatchMode)
			snapshot := f.store.Clone()
			interrupt(f)
			f.advanceTo(5)
			d := f.sendBatch(5)
			if f.advanceTo(8); len(d.replies) != 1 {
				t.Fatalf("replies are %+v, expected only the welcome", d.replies)
			}
			f.store, f.isCutOff, f.tally.nodes[0].isSilent = snapshot, false, false
			f.startRelay()
			f.announceRounds()
			f.sendBatch(1)
			f.requireCounts(6)
		})
	}
}

func TestSourceThatPrecedesTheFirstStatusCostsNoRound(t *testing.T) {
	for name, text := range map[string]string{"hello": "", "hello and goodbye": goodbye} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, relay.BatchMode)
			f.isCutOff = true
			f.advanceTo(5)
			hello := formatLine(tick.Hello{Version: tick.Version, Source: "a", Start: startTick + 5, Acknowledged: startTick + 4, Batch: true})
			f.connectSource(hello + text)
			f.isCutOff = false
			f.announceRounds()
			f.advanceTo(9)
			if text == "" {
				f.connectSource(hello + formatTicks(5, 8, 0) + goodbye)
			}
			f.sendBatch(2)
			f.requireCounts(2)
		})
	}
}

func TestRoundThatWasReplacedDoesNotBlockItsSuccessors(t *testing.T) {
	f := newFixture(t, relay.BatchMode)
	long := f.DraftDescriptor(t, roundID)
	long.Measurement.Schedule.RoundDuration = 300 * time.Second
	if !f.offerDescriptor(f.SignDescriptor(long)) {
		t.Fatal("the relay has not adopted the long round")
	}
	f.advanceTo(50)
	f.tally.announce(f.rounds[1].Signed, f.rounds[2].Signed)
	f.advanceTo(70)
	f.sendBatch(2)
	f.requireCounts(noReport, 2, 0)
}

func TestCountingRoundIsNotReplacedByAnOverlap(t *testing.T) {
	runScenarios(t, map[string]scenario{"shorter round": {func(f *fixture, _ *daemon) {
		f.advanceTo(10)
		short := f.DraftDescriptor(f.t, roundID+60)
		short.Measurement.Schedule.RoundDuration, short.Round = 30*time.Second, roundID+30
		f.offerDescriptor(f.SignDescriptor(short))
	}, []int64{60}}})
}

func TestConnectionAfterByeTakesAHelloAndCountsTowardTheLimit(t *testing.T) {
	const sessionLimit = 64
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0).disconnect()
	f.advanceTo(0)
	session := f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	requireOutput(t, session, "bye", false)
	sendChunks(session, formatHello("b", -11)+formatTicks(-10, -1, 0)+formatTicks(0, 0, 2)+goodbye, 1)
	requireOutput(t, session, "welcome", false)
	for range sessionLimit {
		f.connectSource("")
	}
	requireOutput(t, session, "limit of 64", true)
	f.requireCounts(3)
}

// A source of v0.2.0 connects its next ID only after the bye.
func TestSealWaitsForTheSuccessorOfALateBye(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.tally.areKeepersDown = true
	f.advanceTo(10)
	f.sendBatch(1)
	successor := f.startDaemon()
	successor.hello.Batch, successor.isDisconnected = true, true
	f.advanceTo(20)
	successor.stop()
	f.advanceTo(65)
	f.tally.areKeepersDown = false
	f.advanceTo(65.5)
	successor.isDisconnected = false
	f.requireCounts(11)
}

func TestStalledSourceIsAProblem(t *testing.T) {
	for _, isBatch := range []bool{false, true} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		stalled := f.startDaemon()
		if stalled.hello.Batch = isBatch; isBatch {
			f.startDaemon()
		}
		f.advanceTo(20)
		stalled.hasEnded = true
		f.advanceTo(23)
		f.requireHealth("will count")
		f.advanceTo(30)
		f.requireHealth("a connected source has sent no tick", node.RoundIncomplete)
		if held := f.tally.latestPoll.Rounds[0]; held != (protocol.HeldRound{Round: roundID, Descriptor: held.Descriptor, HasGivenUp: true}) {
			t.Errorf("the tally is told %+v, expected a round that is at risk", held)
		}
		if welcome := findReply[tick.Welcome](f.sendBatch(0)); welcome.Counting {
			t.Errorf("welcome is %+v, expected no counting", welcome)
		}
		stalled.hasEnded = false
		f.advanceTo(31)
		f.requireHealth("will count")
	}
}

package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

func TestRefusedCopyAcknowledgesOnlyAStoredConflict(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.sendBatch(0)
	copied := f.addCopy()
	copied.sendBatch(0)
	f.advanceTo(-1)
	copied.isCutOff = true
	f.advanceTo(5)
	copied.sendBatch(5).requireRefusal("another run")
	d := copied.startDaemon()
	d.stop()
	if f.advanceTo(20); d.hasEnded {
		t.Fatalf("replies are %+v, expected no ack", d.replies)
	}
	copied.isCutOff = false
	if f.advanceTo(30); !d.hasEnded || findReply[stream.Ack](d.replies).Counted {
		t.Errorf("replies are %+v, expected an uncounted ack", d.replies)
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

func TestRoundThatWasReplacedDoesNotBlockItsSuccessors(t *testing.T) {
	f := newFixture(t, batchOnly)
	f.tally.unansweredRound = roundID
	long := f.DraftDescriptor(t, roundID)
	long.Measurement.Schedule.RoundDuration = 300 * time.Second
	if !f.announceDescriptor(f.SignDescriptor(long)) {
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
		short.Measurement.Schedule.RoundDuration = 30 * time.Second
		short.Round = roundID + 30
		f.announceDescriptor(f.SignDescriptor(short))
	}, []int64{60}}})
}

func TestStalledFollowerIsAProblemUntilItGoesOn(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.advanceTo(20)
	d.isDisconnected = true
	f.advanceTo(23)
	f.requireHealth("will count")
	f.advanceTo(30)
	f.requireHealth("is connected, but sends no valid heartbeat", node.NoSource)
	if held := f.tally.latestPoll.Rounds[0]; held != (protocol.HeldRound{Round: roundID, Descriptor: held.Descriptor, HasAbandoned: true}) {
		t.Errorf("the tally is told %+v, expected a round that is at risk", held)
	}
	d.isDisconnected = false
	f.advanceTo(31)
	f.requireHealth("will count")
}

func TestDaemonLearnsWhetherItsFramesCount(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	first := f.startDaemon()
	f.advanceTo(0)
	first.requireAck(0, false)
	assert.ExpectText(t, findReply[stream.Ack](first.replies).Reason, "the next round is")
	f.advanceTo(1)
	first.requireAck(1, true)
	second := f.replaceDaemon(first, 10, 20)
	f.advanceTo(30)
	for _, reply := range second.replies {
		if ack, isAck := reply.(stream.Ack); isAck && (ack.Counted || !strings.Contains(ack.Reason, "max_source_gap")) {
			t.Errorf("ack is %+v, expected the gap as the reason for no count", ack)
		}
	}
	if rounds := f.tally.latestPoll.Rounds; findReply[stream.Ack](second.replies).Sequence != 10 || !rounds[0].HasAbandoned || rounds[1].HasAbandoned {
		t.Errorf("replies are %+v and the poll has %+v, expected every frame acknowledged and the first round given up", second.replies, rounds)
	}
	f.requireHealth("will not count", node.RoundIncomplete)
}

func TestAcksOfALostRoundKeepOneReason(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.stallDaemon(d, 10.2, 16.2)
	f.stallDaemon(d, 20.2, 26.2)
	f.advanceTo(30)
	reasons := map[string]bool{}
	for _, reply := range d.replies {
		if ack, isAck := reply.(stream.Ack); isAck && !ack.Counted && ack.Sequence > 10 {
			reasons[ack.Reason] = true
		}
	}
	if len(reasons) != 1 {
		t.Errorf("the acks have the reasons %v, expected one", reasons)
	}
}

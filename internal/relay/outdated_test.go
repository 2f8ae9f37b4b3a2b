package relay_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// answerPollAfterFailure fails the relay's enrollment request, which makes it leave the node, and then answers its
// running poll with descriptors. The node answers nothing else.
func (f *fixture) answerPollAfterFailure(descriptors ...protocol.SignedDescriptor) {
	f.t.Helper()
	calls := f.runtime.calls
	if len(calls) != 2 {
		f.t.Fatalf("the relay has %d running calls, expected a poll and an enrollment", len(calls))
	}
	if _, isPoll := calls[0].request.(*protocol.StatusRequest); !isPoll {
		calls[0], calls[1] = calls[1], calls[0]
	}
	f.runtime.calls = nil
	f.tally.nodes[0].isUnresponsive = true
	calls[1].done(nil, nodetest.ErrUnreachable)
	f.tally.announce(descriptors...)
	calls[0].done(f.tally.answer(calls[0].node, calls[0].request, f.now), nil)
}

func TestRelayAdoptsLaterDescriptorsFromNodeThatItHasLeft(t *testing.T) {
	f := newFixture(t, oneSource)
	outdated := f.rounds[0]
	revised := f.rounds[0].Descriptor
	revised.Revision++
	f.rounds[0] = f.SignRound(t, revised)
	f.tally.areKeepersDown = true
	f.startDaemon()
	f.tally.announce(f.rounds[0].Signed)
	f.advanceTo(-1)
	f.answerPollAfterFailure(outdated.Signed, f.rounds[1].Signed)
	f.advanceTo(61)
	f.tally.announce()
	f.tally.nodes[0].isUnresponsive, f.tally.areKeepersDown = false, false
	f.requireCounts(60, 60)
}

func TestRoundThatASuccessorHasTakenOverWithholdsNoAcknowledgment(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.tally.areKeepersDown = true
	d := f.startDaemon()
	f.AddGeneration("test", roundID, nodetest.KeeperCount)
	f.tally.news.Successors = f.Generations[1:]
	f.tally.announce()
	f.advanceTo(5)
	f.advanceBy(time.Second / 2)
	d.requireAck(5, false)
}

func TestRetryAfterEndsWhenTheClockStepsBack(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	node := f.tally.nodes[0]
	node.reportRefusal = &protocol.Refusal{Code: protocol.Unavailable, RetryAfter: time.Second}
	node.reportLatency = time.Second
	f.advanceTo(60.5)
	f.stepClock(30 * time.Second)
	f.advanceTo(61.5)
	node.reportRefusal = nil
	node.reportLatency = 0
	f.stepClock(-30 * time.Second)
	f.requireCounts(60)
}

// Each empty statistic is one byte of the body, and hundreds of the decoded descriptor.
func TestUnsignedDescriptorIsNotDecoded(t *testing.T) {
	const statisticCount, maxAllocatedBytes = 1 << 20, 32 << 20
	f := newFixture(t, oneSource)
	f.tally.areKeepersDown = true
	f.startDaemon()
	f.tally.announce(f.rounds[0].Signed)
	f.advanceTo(-1)
	body := codec.Encode(map[string]any{"round": roundID + 60, "measurement": map[string]any{"statistics": make([]struct{}, statisticCount)}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.answerPollAfterFailure(protocol.SignedDescriptor{Body: body})
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes {
		t.Errorf("a body of %d bytes made the relay allocate %d, expected at most %d", len(body), allocated, maxAllocatedBytes)
	}
}

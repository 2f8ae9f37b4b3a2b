package ledger_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newPausedTallyCluster stops the tally's clocks for 7 s while keepers 1 and 2 leave its polls unanswered.
func newPausedTallyCluster(t *testing.T) *cluster {
	c := newCluster(t, 1)
	c.runFor(5 * time.Second)
	for _, address := range []string{"keeper-1/0", "keeper-2/0"} {
		c.findNode(address).isDown, c.findNode(address).hasHung = true, true
	}
	c.findNode("keeper-0/0").runtime.StepWallClock(7 * time.Second)
	c.runFor(2 * c.findNode("tally/0").GetTiming().SyncInterval)
	return c
}

// checkTimeForRelays fails if the tally confirms a time that is over a second behind the clock of keeper 0.
func (c *cluster) checkTimeForRelays() error {
	now, _, isConfirmed := c.findNode("tally/0").ReadClockForRelays()
	if lag := c.findNode("keeper-0/0").runtime.Now().Sub(now); isConfirmed && lag > time.Second {
		return fmt.Errorf("the tally gives relays a time that is %s behind", lag)
	}
	return nil
}

func TestUnresponsiveKeepersDoNotConfirmTheTimeAfterAPause(t *testing.T) {
	assert.RequireNoError(t, newPausedTallyCluster(t).checkTimeForRelays())
}

func TestUnresponsiveKeepersDoNotConfirmTheTimeAfterTheirPollsTimeOut(t *testing.T) {
	c := newPausedTallyCluster(t)
	for _, n := range c.nodes {
		for _, done := range n.heldCalls {
			done(nil, os.ErrDeadlineExceeded)
		}
	}
	assert.RequireNoError(t, c.checkTimeForRelays())
}

// The siblings' clocks are 7 s ahead of node 0, as after its pause, and it reaches no keeper.
func TestSiblingsShowAPauseWithoutAnyKeeper(t *testing.T) {
	for jumpedCount, expected := range map[int]bool{1: true, 2: false} {
		c := newCluster(t, 3)
		c.runFor(5 * time.Second)
		for _, n := range c.nodes[3:] {
			n.isDown = true
		}
		for _, n := range c.nodes[1:][:jumpedCount] {
			n.runtime.StepWallClock(7 * time.Second)
		}
		c.runFor(2 * c.nodes[0].GetTiming().SyncInterval)
		if _, _, isConfirmed := c.nodes[0].ReadClockForRelays(); isConfirmed != expected {
			t.Errorf("after the jump of %d siblings, isConfirmed is %t, expected %t", jumpedCount, isConfirmed, expected)
		}
	}
}

// The clock of keeper 2 gains a second between two polls, and its answer is the last.
func TestJumpOfTheLastAnswerWithholdsTheTimeOnlyForARoundTrip(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(5 * time.Second)
	fast := c.findNode("keeper-2/0")
	fast.runtime.StepWallClock(time.Second)
	for fast.hasHung = true; len(fast.heldCalls) < len(c.nodes)-1; {
		c.runFor(100 * time.Millisecond)
	}
	c.runFor(100 * time.Millisecond)
	fast.hasHung = false
	for _, done := range fast.heldCalls {
		done(fast.HandleSync(new(protocol.SyncRequest)), nil)
	}
	tally := c.findNode("tally/0")
	if _, _, isConfirmed := tally.ReadClockForRelays(); isConfirmed {
		t.Fatal("the time is confirmed right after the jump, expected a wait for new samples")
	}
	c.runFor(0)
	if _, _, isConfirmed := tally.ReadClockForRelays(); !isConfirmed {
		t.Error("the time is unconfirmed a round trip after the jump, although the other keepers answer")
	}
}

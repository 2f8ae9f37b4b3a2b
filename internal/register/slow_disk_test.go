package register_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/register"
)

const slowWriteLatency = 2100 * time.Millisecond

// newSlowCluster returns nodes that have joined on fast disks, so that no phase has measured slowWriteLatency.
func newSlowCluster(t *testing.T) *cluster {
	c := newRunningCluster(t, 3, []byte("entry"))
	c.writeLatency = slowWriteLatency
	c.taskDelay = func() time.Duration { return slowWriteLatency }
	return c
}

func TestFirstUpdateAllowsForSlowWrites(t *testing.T) {
	_, err := newSlowCluster(t).update(1, keepValue)
	assert.RequireNoError(t, err)
}

func TestFirstBackoffAllowsForSlowWrites(t *testing.T) {
	c := newSlowCluster(t)
	isCommitted := false
	c.nodes[0].run = nil
	c.sentCount = 0
	c.nodes[1].run.register.Update(keepValue, func(_ register.Value, err error) { isCommitted = err == nil })
	c.runUntil(time.Minute, func() bool { return c.sentCount > 0 })
	c.runFor(2 * oneWayDelay)
	// Node 2 begins its preparation without delay, unless it is in a backoff.
	c.runFor(slowWriteLatency / 2)
	c.taskDelay = func() time.Duration { return 0 }
	c.nodes[2].run.register.Update(keepValue, func(register.Value, error) {})
	c.taskDelay = func() time.Duration { return slowWriteLatency }
	if !c.runUntil(2*slowWriteLatency, func() bool { return isCommitted }) {
		t.Error("node 2 has preempted the commit of node 1")
	}
}

// An update takes four tasks: its start and three writes. The nodes alternate, so each begins in a backoff.
func TestBackoffEndsAfterTheOtherProposersCommit(t *testing.T) {
	c := newSlowCluster(t)
	for index := range 12 {
		start := c.now
		_, err := c.update(index%2, keepValue)
		assert.RequireNoError(t, err)
		if duration := c.now - start; duration > 5*slowWriteLatency {
			t.Errorf("update %d has taken %s, expected at most 5 writes of %s", index, duration, slowWriteLatency)
		}
	}
}

// newPreparedCluster returns slow nodes that have just received the prepare request of node 1.
func newPreparedCluster(t *testing.T, failsPolls bool) *cluster {
	c := newSlowCluster(t)
	c.nodes[1].failsPolls = failsPolls
	c.sentCount = 0
	c.nodes[1].run.register.Update(keepValue, func(register.Value, error) {})
	c.runUntil(time.Minute, func() bool { return c.sentCount > 0 })
	c.runFor(2 * oneWayDelay)
	return c
}

func TestBackoffEndsWhenTheOtherProposerBecomesUnreachable(t *testing.T) {
	c := newPreparedCluster(t, false)
	c.nodes[1].run = nil
	start := c.now
	c.requireLog(t, 2, []byte("entry"))
	if duration := c.now - start; duration > 5*slowWriteLatency {
		t.Errorf("the update has taken %s, expected at most 5 writes of %s", duration, slowWriteLatency)
	}
}

// The links to node 1 work in one direction, so it is unreachable before its request arrives.
func TestBackoffAppliesToARequestFromAnUnreachableProposer(t *testing.T) {
	c := newPreparedCluster(t, true)
	// Node 1 never receives a grant, so no commit ends the backoff.
	c.drawDelay = func(_, _ int) time.Duration { return -1 }
	c.sentCount = 0
	c.nodes[2].run.register.Update(keepValue, func(register.Value, error) {})
	if c.runUntil(4*slowWriteLatency, func() bool { return c.sentCount > 0 }) {
		t.Errorf("node 2 has sent a request within 4 writes of %s, expected a backoff", slowWriteLatency)
	}
}

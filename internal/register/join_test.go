package register_test

import (
	"testing"
	"time"
)

func TestJoinWaitsForTheSlowDiskOfTheOnlyPeer(t *testing.T) {
	const writeDuration = 2100 * time.Millisecond
	c := newCluster(1, 3, oneWayDelay, writeDuration)
	c.startNode(0)
	c.startNode(1)
	if !c.runUntil(5*time.Minute, func() bool { return c.nodes[0].run.register.IsVoter() && c.nodes[1].run.register.IsVoter() }) {
		t.Fatalf("two nodes with writes of %s have not both joined", writeDuration)
	}
}

func TestJoinThatCannotSucceedSendsNoRequest(t *testing.T) {
	c := newRunningCluster(t, 3, []byte("entry"))
	c.nodes[1].run = nil
	c.wipeNode(0)
	c.startNode(0)
	c.sentCount = 0
	c.runFor(time.Minute)
	if c.sentCount > 0 {
		t.Errorf("the node has sent %d requests, expected none while a peer that it needs is unreachable", c.sentCount)
	}
}

// Node 1 refuses because it has not joined, and node 2 is down and unresponsive.
func TestWaitForAJoinDoesNotLengthenTheTimeout(t *testing.T) {
	c := newRunningCluster(t, 3, []byte("entry"))
	c.nodes[2].run = nil
	c.cutLinks([2]int{0, 2}, [2]int{1, 2})
	c.wipeNode(1)
	c.startNode(1)
	for range 5 {
		start := c.now
		if _, err := c.update(0, keepValue); err == nil || c.now-start > 3*time.Second {
			t.Fatalf("the update has ended after %s with the error %v, expected a failure within 3 s", c.now-start, err)
		}
	}
}

func TestJoinThatHasWaitedForAnUnresponsivePeerEndsAtOnce(t *testing.T) {
	c := newRunningCluster(t, 3, []byte("entry"))
	c.nodes[2].run = nil
	c.cutLinks([2]int{0, 2}, [2]int{1, 2})
	c.wipeNode(1)
	c.startNode(1)
	c.runFor(time.Minute)
	c.nodes[1].isDiskOlder = true
	c.nodes[1].run.Wake()
	if !c.runUntil(4*oneWayDelay, c.nodes[1].run.register.IsVoter) {
		t.Error("the node has not joined within two round trips")
	}
}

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

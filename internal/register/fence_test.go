package register_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// cutLinks loses the messages between the two slots of each pair.
func (c *cluster) cutLinks(pairs ...[2]int) {
	c.drawDelay = func(from, to int) time.Duration {
		for _, pair := range pairs {
			if pair == [2]int{from, to} || pair == [2]int{to, from} {
				return -1
			}
		}
		return oneWayDelay
	}
}

// The successor and node 2 have committed an entry that the predecessor and node 1 lack.
func newClusterWithPredecessor(t *testing.T, isCopy bool) *cluster {
	c := newRunningCluster(t, 3, []byte("first"))
	store := nodetest.NewStore()
	if isCopy {
		store = c.nodes[0].store.Clone()
	}
	c.replaceNode(0, store)
	c.runFor(time.Second)
	c.cutLinks([2]int{0, 1})
	_, err := c.update(0, appendData([]byte(" second")))
	assert.RequireNoError(t, err)
	return c
}

func TestPredecessorFormsNoMajority(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		for proposer := range 2 {
			c := newClusterWithPredecessor(t, isCopy)
			// The predecessor takes the address back, and reaches only node 1.
			c.nodes[0].run, c.nodes[0].predecessor = c.nodes[0].predecessor, nil
			c.cutLinks([2]int{0, 2}, [2]int{1, 2})
			for range 5 {
				if value, err := c.update(proposer, keepValue); err == nil {
					t.Fatalf("copy %t: node %d has committed %q with the predecessor", isCopy, proposer, value.ReadLog())
				}
			}
			c.cutLinks()
			c.runFor(5 * time.Minute)
			c.requireLog(t, 0, []byte("first second"))
		}
	}
}

func TestRefusedJoinsAreBoundedInRate(t *testing.T) {
	c := newCluster(1, 3, time.Millisecond, 0)
	c.startNode(0)
	c.runFor(time.Second)
	if expected := 2 * 4; c.sentCount > expected {
		t.Errorf("the node has sent %d requests in its first second, expected at most %d", c.sentCount, expected)
	}
}

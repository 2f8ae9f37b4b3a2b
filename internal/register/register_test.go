package register_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/register"
)

const oneWayDelay = 50 * time.Millisecond

func appendData(data []byte) register.Change {
	return func(current register.Value) (register.Value, bool) { return current.Append(data), true }
}

func keepValue(current register.Value) (register.Value, bool) { return current, false }

// newRunningCluster returns a cluster whose nodes have joined, and whose node 0 has committed log.
func newRunningCluster(t testing.TB, nodeCount int, log []byte) *cluster {
	c := newCluster(1, nodeCount, oneWayDelay, 0)
	c.startAllNodes()
	c.runFor(time.Minute)
	_, err := c.update(0, appendData(log))
	assert.RequireNoError(t, err)
	c.runFor(time.Second)
	return c
}

func (c *cluster) requireLog(t *testing.T, slot int, expected []byte) {
	t.Helper()
	value, err := c.update(slot, keepValue)
	assert.RequireNoError(t, err)
	if log := value.ReadLog(); !bytes.Equal(log, expected) {
		t.Fatalf("node %d reads a log of %d bytes, expected the one of %d", slot, len(log), len(expected))
	}
}

func TestStableProposerNeedsOneRoundTripAndOneBoundedWrite(t *testing.T) {
	for nodeCount, expectedDuration := range map[int]time.Duration{1: 0, 3: 2 * oneWayDelay} {
		c := newRunningCluster(t, nodeCount, make([]byte, 1<<20))
		start := c.now
		before := *c.nodes[nodeCount-1]
		c.sentCount, c.sentSize = 0, 0
		_, err := c.update(0, appendData([]byte("entry")))
		assert.RequireNoError(t, err)
		if c.now-start != expectedDuration || c.sentCount != nodeCount-1 || c.sentSize > 1000 {
			t.Errorf("%d nodes: the commit took %s and %d requests of %d bytes, expected %s and one small request per peer", nodeCount, c.now-start, c.sentCount, c.sentSize, expectedDuration)
		}
		_, err = c.update(0, keepValue)
		assert.RequireNoError(t, err)
		if after := c.nodes[nodeCount-1]; after.writeCount != before.writeCount+1 || after.writtenSize > before.writtenSize+1000 {
			t.Errorf("%d nodes: a change and a read took %d writes of %d bytes, expected one small write", nodeCount, after.writeCount-before.writeCount, after.writtenSize-before.writtenSize)
		}
	}
}

func TestCommitDoesNotResendPagesToUnresponsiveNode(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	c.nodes[2].run = nil
	log := bytes.Repeat([]byte("page"), 1<<18)
	_, err := c.update(0, appendData(log))
	assert.RequireNoError(t, err)
	c.sentSize = 0
	c.requireLog(t, 0, log)
	if c.sentSize > 1000 {
		t.Errorf("the requests have %d bytes, expected no page", c.sentSize)
	}
}

func TestNodeThatMissedPagesCompletesTheMajority(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	log := bytes.Repeat([]byte("page"), 10_000)
	for _, lost := range []int{2, 1} {
		c.drawDelay = func(from, to int) time.Duration {
			if from == lost || to == lost {
				return -1
			}
			return oneWayDelay
		}
		_, err := c.update(0, appendData(log))
		assert.RequireNoError(t, err)
	}
	if stored := c.nodes[2].run.register.GetValue().ReadLog(); !bytes.Equal(stored, slices.Concat(log, log)) {
		t.Errorf("node 2 has %d bytes, expected %d", len(stored), 2*len(log))
	}
}

func TestNewRegisterWorksWithOneNodeDown(t *testing.T) {
	c := newCluster(1, 3, oneWayDelay, 0)
	c.startNode(0)
	c.startNode(1)
	c.runFor(5 * time.Second)
	c.requireLog(t, 0, nil)
}

func TestEmptyDiskWaitsForBothPeers(t *testing.T) {
	c := newRunningCluster(t, 3, []byte("entry"))
	c.nodes[1].run = nil
	c.wipeNode(0)
	c.startNode(0)
	c.runFor(time.Hour)
	for _, slot := range []int{0, 2} {
		if _, err := c.update(slot, keepValue); err == nil {
			t.Fatalf("node %d has committed with an empty node and without the third", slot)
		}
	}
	c.startNode(1)
	c.runFor(5 * time.Second)
	// Node 0 has joined, so it needs one peer, also after a restart.
	c.nodes[1].run = nil
	c.startNode(0)
	c.runFor(5 * time.Second)
	c.requireLog(t, 0, []byte("entry"))
}

func TestNodeWithMissingPageReadsTheValueAgain(t *testing.T) {
	log := bytes.Repeat([]byte("page"), 10_000)
	c := newRunningCluster(t, 3, log)
	assert.RequireNoError(t, c.nodes[0].store.Remove("register-pages/test"))
	c.startNode(0)
	c.requireLog(t, 0, log)
	c.startNode(0)
	if !bytes.Equal(c.nodes[0].run.register.GetValue().ReadLog(), log) {
		t.Error("node 0 has not stored the value again")
	}
}

func TestCompetingProposersAllMakeProgress(t *testing.T) {
	for _, taskDelay := range []time.Duration{0, 10 * time.Millisecond, 500 * time.Millisecond} {
		c := newCluster(1, 3, oneWayDelay, taskDelay)
		var commitCounts [3]int
		c.onStart = func(r *run) {
			var updateAgain func(register.Value, error)
			updateAgain = func(_ register.Value, err error) {
				if err == nil {
					commitCounts[r.slot]++
				}
				r.register.Update(appendData([]byte{0}), updateAgain)
			}
			r.register.Update(keepValue, updateAgain)
		}
		c.startAllNodes()
		const phaseCount = 1000
		c.runFor(phaseCount * (2*oneWayDelay + 2*taskDelay))
		t.Logf("tasks of %s: %v commits in the time of %d", taskDelay, commitCounts, phaseCount)
		if slices.Min(commitCounts[:]) < phaseCount/10 {
			t.Errorf("tasks of %s: the nodes have made %v commits in the time of %d, expected a tenth each", taskDelay, commitCounts, phaseCount)
		}
	}
}

func TestDeleteEndsUpdateAndRemovesFiles(t *testing.T) {
	c := newRunningCluster(t, 3, make([]byte, 20_000))
	var errs []error
	replica := c.nodes[0].run.register
	for range 2 {
		replica.Update(appendData([]byte("entry")), func(_ register.Value, err error) { errs = append(errs, err) })
		replica.Delete()
		c.runFor(time.Second)
	}
	if len(errs) != 2 || !errors.Is(errs[1], register.ErrDeleted) {
		t.Errorf("the updates ended with %v, expected one outcome each, and ErrDeleted for the one that followed the deletion", errs)
	}
	for _, directory := range register.ListDirectories() {
		if names, _ := c.nodes[0].store.List(directory); len(names) > 0 {
			t.Errorf("%s still has %q", directory, names)
		}
	}
}

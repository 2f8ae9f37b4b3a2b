package register_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/register"
)

const (
	largeHeadSize    = 100_000
	headTransferTime = 10 * time.Second
)

// replaceLargeHead also adds a page, which a replica lacks if it skips the value.
func replaceLargeHead(current register.Value) (register.Value, bool) {
	next := current.Append(make([]byte, 9000))
	next.Head = make([]byte, largeHeadSize)
	copy(next.Head, current.Head)
	next.Head[0]++
	return next, true
}

func computeTransferTime(size int) time.Duration {
	return headTransferTime * time.Duration(size/largeHeadSize)
}

func TestProposersLetALargeValueArrive(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	c.transferTime = func(_, size int) time.Duration { return computeTransferTime(size) }
	c.sentSize = 0
	var committers []int
	for slot, n := range c.nodes {
		n.run.register.Update(replaceLargeHead, func(_ register.Value, err error) {
			assert.RequireNoError(t, err)
			committers = append(committers, slot)
		})
		c.runFor(time.Second)
	}
	if !c.runUntil(3*headTransferTime, func() bool { return len(committers) == 3 }) {
		t.Errorf("only the nodes %v have committed in the time of three transfers", committers)
	}
	if headCount := c.sentSize / largeHeadSize; headCount > 7 {
		t.Errorf("three commits have sent the size of %d heads, expected 6 heads and their pages", headCount)
	}
}

func TestProposerOfLargeValuesStarvesNoOther(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	c.transferTime = func(_, size int) time.Duration { return computeTransferTime(size) }
	commitCounts := make([]int, len(c.nodes))
	var update func(slot int)
	update = func(slot int) {
		c.nodes[slot].run.register.Update(replaceLargeHead, func(_ register.Value, err error) {
			assert.RequireNoError(t, err)
			commitCounts[slot]++
			update(slot)
		})
	}
	for slot := range c.nodes {
		update(slot)
	}
	c.runFor(60 * headTransferTime)
	if slices.Min(commitCounts) < 10 {
		t.Errorf("the nodes have made %v commits in the time of 60 transfers, expected at least 10 each", commitCounts)
	}
}

func TestNoticesOfADeadProposerExpire(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	c.transferTime = func(_, size int) time.Duration { return 100 * computeTransferTime(size) }
	c.nodes[0].run.register.Update(replaceLargeHead, func(register.Value, error) {})
	c.runFor(time.Second)
	c.drawDelay = func(from, to int) time.Duration {
		if from == 0 || to == 0 {
			return -1
		}
		return oneWayDelay
	}
	start := c.now
	c.requireLog(t, 1, nil)
	if duration := c.now - start; duration > 4*time.Second {
		t.Errorf("the update has taken %s, expected at most 4s", duration)
	}
}

func TestSlowReplicaSkipsValues(t *testing.T) {
	c := newRunningCluster(t, 3, nil)
	slowSize := 0
	c.transferTime = func(to, size int) time.Duration {
		if to != 2 {
			return 0
		}
		slowSize += size
		return computeTransferTime(size)
	}
	var committed register.Value
	for range 20 {
		var err error
		committed, err = c.update(0, replaceLargeHead)
		assert.RequireNoError(t, err)
	}
	c.runFor(3 * headTransferTime)
	if headCount := slowSize / largeHeadSize; headCount > 3 {
		t.Errorf("the slow replica got the size of %d heads, expected the first and the last with their pages", headCount)
	}
	stored := c.nodes[2].run.register.GetValue()
	if !bytes.Equal(stored.Head, committed.Head) || !bytes.Equal(stored.ReadLog(), committed.ReadLog()) {
		t.Error("the slow replica lacks the last value")
	}
}

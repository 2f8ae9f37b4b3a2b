package register_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/register"
)

var scheduleCount = flag.Uint64("schedules", 300, "number of random schedules of each kind")

// history lets every node append unique entries, and checks each outcome against all earlier ones.
type history struct {
	*cluster
	entryCount uint64
	// longest is the longest log that an update has returned.
	longest []byte
	// commitCounts is by slot.
	commitCounts []int
	violation    error
}

func newHistory(seed uint64, nodeCount int) *history {
	h := &history{cluster: newCluster(seed, nodeCount, 0, 0), commitCounts: make([]int, nodeCount)}
	h.onStart = h.scheduleAppend
	for _, n := range h.nodes {
		n.clockOffset = h.drawDuration(time.Minute) * time.Duration(h.random.IntN(2))
	}
	return h
}

func (h *history) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit)))
}

func computeHead(log []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(log))
}

func (h *history) scheduleAppend(r *run) {
	r.schedule(h.drawDuration(time.Millisecond<<h.random.IntN(11)), func() {
		h.entryCount++
		name, known := fmt.Appendf(nil, "<%d>", h.entryCount), h.longest
		// A few entries are long enough to fill pages, and some updates only read.
		padding := make([]byte, max(h.random.IntN(200_000)-195_000, 0))
		isRead := h.random.IntN(5) == 0
		r.register.Update(func(current register.Value) (register.Value, bool) {
			if isRead || bytes.Contains(current.ReadLog(), name) {
				return current, false
			}
			next := current.Append(slices.Concat(name, padding))
			next.Head = computeHead(next.ReadLog())
			return next, true
		}, func(committed register.Value, err error) {
			if log := committed.ReadLog(); err == nil {
				if r == h.nodes[r.slot].run {
					h.commitCounts[r.slot]++
				}
				h.checkOutcome(len(log) == 0 || bytes.Equal(committed.Head, computeHead(log)), "the head does not belong to the log")
				h.checkOutcome(isRead || bytes.Contains(log, name), "the value lacks the update's entry")
				h.checkOutcome(bytes.HasPrefix(log, known), "the value lacks an entry that was committed before the update")
				h.checkOutcome(bytes.HasPrefix(log, h.longest) || bytes.HasPrefix(h.longest, log), "two committed values diverge")
				if len(log) > len(h.longest) {
					h.longest = log
				}
			}
			h.scheduleAppend(r)
		})
	})
}

func (h *history) checkOutcome(isValid bool, violation string) {
	if !isValid && h.violation == nil {
		h.violation = fmt.Errorf("safety: at %s: %s", h.now, violation)
	}
}

// waitForEveryNode ends the faults, and requires that every node then commits.
func (h *history) waitForEveryNode() error {
	h.drawDelay = func(_, _ int) time.Duration { return h.drawDuration(20 * time.Millisecond) }
	h.reachesPredecessor = func(_, _ int) bool { return false }
	h.startAllNodes()
	clear(h.commitCounts)
	if !h.runUntil(time.Minute, func() bool { return slices.Min(h.commitCounts) > 1 }) && h.violation == nil {
		return fmt.Errorf("liveness: the nodes have made %v commits in a minute without faults", h.commitCounts)
	}
	return h.violation
}

// runWithWipes loses, delays and reorders messages and crashes any nodes. It wipes a disk once the previous one has
// been refilled. If keepsPredecessors is set, the run of the old disk continues, and some links lead to it.
func runWithWipes(seed uint64, nodeCount int, keepsPredecessors bool) error {
	h := newHistory(seed, nodeCount)
	var isCut, isSlow, isOutdated [5][5]bool
	h.reachesPredecessor = func(from, to int) bool { return isOutdated[from][to] }
	h.drawDelay = func(from, to int) time.Duration {
		switch {
		case isCut[from][to] || h.random.IntN(200) == 0:
			return -1
		case isSlow[from][to]:
			return h.drawDuration(1500 * time.Millisecond)
		}
		return h.drawDuration(10 * time.Millisecond)
	}
	h.taskDelay = func() time.Duration { return h.drawDuration(time.Millisecond << h.random.IntN(6)) }
	h.startAllNodes()
	wiped := -1
	for range 40 {
		h.runFor(h.drawDuration(4 * time.Millisecond << h.random.IntN(11)))
		if wiped >= 0 && h.commitCounts[wiped] > 0 {
			wiped = -1
		}
		switch slot, other := h.random.IntN(nodeCount), h.random.IntN(nodeCount); h.random.IntN(8) {
		case 0:
			isCut[slot][other] = true
		case 1, 2:
			isSlow[slot][other] = true
		case 3:
			isCut, isSlow = [5][5]bool{}, [5][5]bool{}
			h.startAllNodes()
		case 4:
			h.nodes[slot].run = nil
		case 5:
			h.startNode(slot)
			h.startNode(other)
		default:
			if wiped >= 0 {
				isOutdated[slot][other] = !isOutdated[slot][other]
				break
			}
			wiped, h.commitCounts[slot] = slot, 0
			if keepsPredecessors {
				h.replaceNode(slot, nodetest.NewStore())
				isOutdated[other][slot] = true
			} else {
				h.wipeNode(slot)
				h.startNode(slot)
			}
		}
	}
	return h.waitForEveryNode()
}

// runWithOldDisks restarts one node at a time from an earlier copy of its disk, while the others answer.
func runWithOldDisks(seed uint64, nodeCount int) error {
	h := newHistory(seed, nodeCount)
	h.drawDelay = func(_, _ int) time.Duration { return h.drawDuration(time.Millisecond << h.random.IntN(10)) }
	h.taskDelay = func() time.Duration { return h.drawDuration(5 * time.Millisecond) }
	h.startAllNodes()
	for range 4 {
		slot := h.random.IntN(nodeCount)
		old := h.nodes[slot].store.Clone()
		h.runFor(h.drawDuration(3 * time.Second))
		h.nodes[slot].store = old
		h.commitCounts[slot] = 0
		h.startNode(slot)
		if !h.runUntil(2*time.Minute, func() bool { return h.commitCounts[slot] > 0 }) {
			return fmt.Errorf("liveness: node %d has not committed since its restart", slot)
		}
	}
	return h.waitForEveryNode()
}

// runWithLostMajority wipes all disks or all but one at once. Whatever the remaining one has must stay.
func runWithLostMajority(seed uint64, nodeCount int) error {
	h := newHistory(seed, nodeCount)
	h.drawDelay = func(_, _ int) time.Duration { return h.drawDuration(10 * time.Millisecond) }
	h.startAllNodes()
	h.runFor(h.drawDuration(3 * time.Second))
	intactSlot := h.random.IntN(nodeCount + 1)
	for _, n := range h.nodes {
		n.run = nil
	}
	// Requests that are still on their way would be further replicas.
	h.runFor(time.Second)
	h.longest = nil
	for slot := range h.nodes {
		if slot == intactSlot {
			h.startNode(slot)
			h.longest = h.nodes[slot].run.register.GetValue().ReadLog()
		} else {
			h.wipeNode(slot)
		}
	}
	return h.waitForEveryNode()
}

func TestRandomSchedules(t *testing.T) { runRandomSchedules(t, 3, *scheduleCount) }

func TestSchedulesOfFiveNodes(t *testing.T) { runRandomSchedules(t, 5, *scheduleCount/3) }

func runRandomSchedules(t *testing.T, nodeCount int, seedCount uint64) {
	for name, runSchedule := range map[string]func(uint64, int) error{
		"wipes":         func(seed uint64, nodeCount int) error { return runWithWipes(seed, nodeCount, false) },
		"predecessors":  func(seed uint64, nodeCount int) error { return runWithWipes(seed, nodeCount, true) },
		"old disks":     runWithOldDisks,
		"lost majority": runWithLostMajority,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range seedCount {
				if err := runSchedule(seed, nodeCount); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

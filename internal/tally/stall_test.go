package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stallingStore runs the rest of a test inside one write, which has therefore not returned meanwhile.
type stallingStore struct {
	node.Store
	// duringWrite runs once, in the next write of a file whose name begins with prefix.
	duringWrite func()
	prefix      string
	// duringAppend is duringWrite for the next append to a log of enrollments.
	duringAppend func()
}

type stallingLog struct {
	node.Log
	store *stallingStore
}

func (s *stallingStore) OpenLog(name string, visit func(int64, []byte)) (node.Log, error) {
	log, err := s.Store.OpenLog(name, visit)
	if strings.HasPrefix(name, "enrollments/") {
		log = stallingLog{log, s}
	}
	return log, err
}

func (l stallingLog) Append(records [][]byte) ([]int64, error) {
	if run := l.store.duringAppend; run != nil {
		l.store.duringAppend = nil
		run()
	}
	return l.Log.Append(records)
}

func (s *stallingStore) Write(name string, data []byte) error {
	if run := s.duringWrite; run != nil && strings.HasPrefix(name, s.prefix) {
		s.duringWrite = nil
		run()
	}
	return s.Store.Write(name, data)
}

// The round has no work for the disk, so only the node's own check finds the stall.
func TestNodeWithStalledDiskIsReportedAndRefusesRelays(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(roundID.Time())
	hasStalled := false
	c.nodes[2].disk.duringWrite = func() {
		hasStalled = true
		c.advanceBy(8 * time.Second)
		requireProblem(t, c.nodes[2].tally.GetHealth(), node.StorageFailing, "has not returned")
		requireProblem(t, c.nodes[0].tally.GetHealth(), node.RedundancyLost, "has not returned")
		nodetest.RequireRefusal(t, c.sendToNode(2, 0, new(protocol.StatusRequest)), "has not returned")
	}
	c.runUntil(10*time.Second, func() bool { return hasStalled })
	if !hasStalled {
		t.Fatal("the idle node has not checked its disk")
	}
	c.advanceBy(3 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.RedundancyLost, "")
	c.getRoundStatus(2, 0)
}

func TestStalledDiskMovesTheDeadline(t *testing.T) {
	c := newReportingCluster(t, 1)
	c.sendReports(0x3f)
	c.nodes[0].disk.prefix = "registers/" + roundID.String()
	c.nodes[0].disk.duringWrite = func() { c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second)) }
	c.sendReports(0x40)
	c.advanceBy(c.Measurement.Schedule.ReportGrace / 2)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

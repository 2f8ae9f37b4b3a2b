package tally_test

import (
	"testing"
	"time"
)

const longGrace = 2 * time.Minute

// newLongGraceCluster returns three nodes with all reports but one, at timeToDeadline before the scheduled deadline.
func newLongGraceCluster(t *testing.T, timeToDeadline time.Duration) *cluster {
	c := newCluster(t, 3)
	c.Measurement.Schedule.ReportGrace = longGrace
	c.Measurement.Schedule.PublishTimeout = 4 * longGrace
	*c.settings = *c.BuildSettings()
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(-timeToDeadline))
	return c
}

func (c *cluster) restartNodes(downtime time.Duration, slots ...int) {
	for _, slot := range slots {
		c.stopNode(slot)
	}
	c.advanceBy(downtime)
	for _, slot := range slots {
		c.startNode(slot, c.nodes[slot].store)
	}
}

func TestRestartsInTurnDelayNoResult(t *testing.T) {
	for _, slots := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		for _, downtime := range []time.Duration{0, 12 * time.Second} {
			c := newLongGraceCluster(t, 70*time.Second)
			for _, slot := range slots {
				c.restartNodes(downtime, slot)
				c.advanceBy(20*time.Second - downtime)
			}
			c.advanceTo(c.round.GetReportDeadline().Add(2 * time.Second))
			if len(c.proposals) != 1 {
				t.Errorf("slots %v, downtime %s: %d proposals 2 s after the scheduled deadline, expected 1", slots, downtime, len(c.proposals))
			}
			c.requireTotal(0x7f)
		}
	}
}

func TestRestartBeforeTheDeadlineLeavesTimeForAFailover(t *testing.T) {
	for slot := range 3 {
		c := newLongGraceCluster(t, time.Second)
		c.restartNodes(0, slot)
		c.advanceBy(4 * time.Second)
		c.sendReports(0x80)
		c.requireTotal(0xff)
	}
}

func TestOverlappingRestartsMoveTheDeadlineByOneGracePeriod(t *testing.T) {
	for _, slots := range [][]int{{0, 1}, {1, 2}, {0, 1, 2}} {
		c := newLongGraceCluster(t, time.Minute)
		c.restartNodes(40*time.Second, slots...)
		c.advanceBy(longGrace - 10*time.Second)
		c.sendReports(0x80)
		c.requireTotal(0xff)
	}
}

// The remaining node polls the others neither while they are down, nor before the report.
func TestFailedCommitBetweenTwoPollsMovesTheDeadline(t *testing.T) {
	c := newLongGraceCluster(t, 10*time.Second)
	c.stopNode(1)
	c.stopNode(2)
	c.sendToNode(0, 7, c.contributions[7].Report)
	c.restartNodes(0, 1, 2)
	c.advanceBy(longGrace / 5)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

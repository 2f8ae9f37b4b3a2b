package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// With a dial spread of a quarter of the grace period, a relay passes three unresponsive nodes in 1.6 s + 5 * (1 s + 3 s).
func TestDeadlineAllowsForTheDialSpreadInAFailover(t *testing.T) {
	c := newCluster(t, 7)
	c.Measurement.Schedule.ReportGrace = 12 * time.Second
	c.admission = &protocol.Admission{Reconnection: time.Minute}
	c.Measurement.Schedule.PublishTimeout = 2 * time.Minute
	*c.settings = *c.BuildSettings()
	c.describeRound()
	c.enrollRelays()
	for slot := range c.nodes {
		c.getRoundStatus(slot, 0)
	}
	c.advanceTo(c.round.Times.GetEndTime())
	for slot := range 3 {
		c.stopNode(slot)
	}
	c.sendReports(0x7f)
	c.advanceTo(c.round.Times.GetEndTime().Add(22 * time.Second))
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

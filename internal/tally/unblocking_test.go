package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A result needs 7 of the 8 relays. One of the two unblocked relays retries at once, and the other after its longest backoff.
func TestRelaysHaveTimeToRetryAfterAListThatWasTooLong(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		for _, lead := range []time.Duration{300 * time.Millisecond, 1300 * time.Millisecond, 2300 * time.Millisecond} {
			c := newReportingCluster(t, nodeCount)
			c.blockRelays(6, 7)
			c.sendReports(0x3f)
			c.advanceTo(c.round.GetReportDeadline().Add(c.Measurement.Schedule.ReportGrace - lead))
			c.settings.BlockedRelays = nil
			for range 100 {
				c.advanceBy(50 * time.Millisecond)
				if _, isConfirmed := c.sendToNode(c.listRunningSlots(6)[0], 6, c.contributions[6].Report).(*protocol.Confirmation); isConfirmed {
					break
				}
			}
			c.advanceBy(failover.ComputeRetryLimit(c.round))
			c.sendReports(0x80)
			c.requireTotal(0xff)
		}
	}
}

// The list alone leaves enough relays. Relay 6 returns just after relay 7 is unblocked, and meets the threshold.
func TestUnblockedRelayHasTimeToRetryInARoundWithTooFewReports(t *testing.T) {
	for _, extensionCount := range []time.Duration{0, 1} {
		c := newReportingCluster(t, 1)
		c.blockRelays(7)
		c.sendReports(0x3f)
		c.requireBlock(c.sendToNode(0, 7, c.contributions[7].Report))
		c.advanceTo(c.round.GetReportDeadline().Add(extensionCount*c.Measurement.Schedule.ReportGrace - 300*time.Millisecond))
		c.settings.BlockedRelays = nil
		c.advanceBy(50 * time.Millisecond)
		c.sendReports(0x40)
		c.advanceBy(failover.ComputeRetryLimit(c.round))
		c.sendReports(0x80)
		c.requireTotal(0xff)
	}
}

// The deadline can no longer move, so the relays get half of the time that remains.
func TestUnblockedRelaysHaveTimeToRetryShortlyBeforeTheExpiry(t *testing.T) {
	c := newReportingCluster(t, 1)
	c.blockRelays(6, 7)
	c.sendReports(0x3f)
	c.advanceTo(c.round.Times.GetExpiryTime().Add(-4 * time.Second))
	c.settings.BlockedRelays = nil
	c.advanceBy(50 * time.Millisecond)
	c.sendReports(0x40)
	c.advanceBy(failover.ComputeRetryLimit(c.round))
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

func TestAbsentRelayCostsNoRoundThatIsUnblockedShortlyBeforeTheExpiry(t *testing.T) {
	c := newReportingCluster(t, 1)
	c.blockRelays(6, 7)
	c.sendReports(0x3f)
	c.advanceTo(c.round.Times.GetExpiryTime().Add(-4 * time.Second))
	c.settings.BlockedRelays = nil
	c.advanceBy(50 * time.Millisecond)
	c.sendReports(0x40)
	c.requireTotal(0x7f)
}

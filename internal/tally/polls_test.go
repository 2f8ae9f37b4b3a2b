package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// drawPollTime returns when a suspended relay polls next.
func (c *cluster) drawPollTime(slot int) time.Time {
	schedule := c.nodes[slot].tally.GetPollSchedule()
	return c.runtime.Now().Add(schedule.DrawDelay(0, len(c.contributions), c.nodes[slot].DrawRandom))
}

func TestSuspendedRelaysPollRightAfterADescription(t *testing.T) {
	c := newCluster(t, 1)
	c.describeRound()
	next := roundID + 2*60
	descriptionTime := next.Time().Add(-protocol.ComputeDescriptionLead(c.Measurement.Schedule))
	c.advanceTo(descriptionTime.Add(-time.Second))
	if pollTime := c.drawPollTime(0); pollTime.Before(descriptionTime) || pollTime.Sub(descriptionTime) > 200*time.Millisecond {
		t.Errorf("a relay polls at %s, expected within 200 ms after %s", pollTime, descriptionTime)
	}
	c.advanceBy(2 * time.Second)
	if delay := c.drawPollTime(0).Sub(c.runtime.Now()); c.nodes[0].tally.GetLedger().Get(next) == nil || delay < time.Second {
		t.Errorf("a relay polls %s after the description, expected a descriptor and the usual interval", delay)
	}
}

func TestSuspendedRelaysKeepPollingWhileANodesReturnCanEndTheWait(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(-2 * time.Second))
	c.stopNode(2)
	c.advanceBy(4 * time.Second)
	if schedule := c.nodes[0].tally.GetPollSchedule(); schedule.TimesToCommitment[0] < 3*time.Second {
		t.Fatalf("the commitment is due after %v, expected a deadline that has moved", schedule.TimesToCommitment)
	}
	if delay := c.drawPollTime(0).Sub(c.runtime.Now()); delay > time.Second {
		t.Errorf("a relay polls after %s, expected at most 1 s", delay)
	}
}

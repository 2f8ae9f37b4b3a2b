package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestPollTellsAKeeperOfTooFewReports(t *testing.T) {
	f := newEnrolledFixture(t)
	pollShortfall := func() (text string) {
		f.tally.Handle(f.GetKeeperKey(0).Public(), new(protocol.SyncRequest), func(answer protocol.Message) {
			text = answer.(*protocol.SyncResponse).Shortfalls[roundID.String()]
		})
		return text
	}
	f.advanceTo(f.round.GetReportDeadline().Add(4 * time.Second))
	assert.ExpectText(t, pollShortfall(), "Too few relays have reported", "0 of 8 relays")
	f.sendReports(0xff)
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	if text := pollShortfall(); text != "" {
		t.Errorf("shortfall is %q after all reports, expected none", text)
	}
}

// Node 0 reaches its siblings again, but has yet to ask them for their relays.
func TestReturningNodeReportsNoShortfallFromOutdatedFlags(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(roundID.Time())
	c.nodes[0].isPeerUnreachable = func(peer network.Collector) bool { return peer.PublicKey == c.round.Network.Tally.PublicKey }
	c.advanceBy(40 * time.Second)
	for index := range c.contributions {
		c.getRoundStatus(2, index)
	}
	c.nodes[0].isPeerUnreachable = nil
	c.nodes[0].isCallPending = func(request protocol.Message) bool {
		_, isProgress := request.(*protocol.ProgressRequest)
		return isProgress
	}
	c.advanceBy(3 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
}

// The relays use node 1, whose answers to the polls of node 0 wait for a retransmission.
func TestPendingPollOfASiblingCausesNoShortfall(t *testing.T) {
	isProgressRequest := func(request protocol.Message) bool {
		_, isProgress := request.(*protocol.ProgressRequest)
		return isProgress
	}
	enrollAtSibling := func(c *cluster) {
		for index, contribution := range c.contributions {
			c.sendToNode(1, index, &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true})
			c.getRoundStatus(1, index)
		}
	}
	t.Run("enrollments", func(t *testing.T) {
		c := newCluster(t, 3)
		c.describeRound()
		c.advanceBy(time.Second)
		c.nodes[0].isCallPending = isProgressRequest
		enrollAtSibling(c)
		c.advanceTo(roundID.Time().Add(time.Second - c.Measurement.Schedule.EnrollWindow/2))
		requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
		c.advanceTo(roundID.Time().Add(time.Second))
		if absence := c.nodes[0].tally.GetAbsence(); absence != nil {
			t.Errorf("%d relays are absent, expected no list", len(absence.Relays))
		}
	})
	t.Run("reports", func(t *testing.T) {
		c := newCluster(t, 3)
		c.describeRound()
		enrollAtSibling(c)
		c.advanceTo(c.round.Times.GetEndTime())
		for index := range c.contributions {
			c.getRoundStatus(0, index)
		}
		c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second))
		// The coordinator's scan of the shards would show node 0 the reports.
		c.nodes[0].isCallPending = func(request protocol.Message) bool {
			_, isPoll := request.(*protocol.SyncRequest)
			return !isPoll
		}
		for index, contribution := range c.contributions {
			c.sendToNode(1, index, contribution.Report)
			c.getRoundStatus(0, index)
		}
		c.advanceTo(c.round.GetReportDeadline().Add(time.Second / 2))
		// No relay has enrolled for the next round.
		for _, problem := range c.nodes[0].tally.GetHealth().Problems {
			if problem.Kind == node.TooFewRelays && strings.Contains(problem.Description, roundID.String()) {
				t.Errorf("node 0 reports %q, expected no shortfall of round %s", problem.Description, roundID)
			}
		}
	})
}

func TestShortfallIsReportedWhilePollsOfSiblingsFail(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.advanceBy(time.Second)
	c.nodes[0].isCallLost = func(request protocol.Message) bool {
		_, isProgress := request.(*protocol.ProgressRequest)
		return isProgress
	}
	c.advanceTo(roundID.Time())
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "have enrolled")
}

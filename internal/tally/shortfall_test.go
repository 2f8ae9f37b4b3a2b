package tally_test

import (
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

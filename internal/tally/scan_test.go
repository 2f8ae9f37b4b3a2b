package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 0 reads shard 0 through its own replica, whose commit does not end.
func TestScanAllowsForSlowWritesBeforeItAsksAnotherNode(t *testing.T) {
	for _, latency := range []time.Duration{0, time.Second} {
		c := newReportingCluster(t, 3)
		c.sendReports(allRelays)
		c.advanceTo(c.round.GetReportDeadline().Add(-30 * time.Second))
		n := c.nodes[0]
		n.disk.Store = slowStore{n.store, n, latency, c.round.GetReportDeadline().Add(20 * time.Second)}
		var requestedAt, hedgedAt time.Time
		n.isCallPending = func(request protocol.Message) bool {
			if read, isRead := request.(*protocol.ShardRequest); isRead && read.Shard == 0 && hedgedAt.IsZero() {
				hedgedAt = c.runtime.Now()
			}
			update, isUpdate := request.(*protocol.RegisterRequest)
			isPending := isUpdate && strings.HasPrefix(update.Name, roundID.String()) && strings.HasSuffix(update.Name, "shard-0")
			if isPending && requestedAt.IsZero() {
				requestedAt = c.runtime.Now()
			}
			return isPending
		}
		c.requireTotal(allRelays)
		if delay, minDelay, maxDelay := hedgedAt.Sub(requestedAt), time.Second+4*latency, 2*time.Second+10*latency; delay < minDelay || delay > maxDelay {
			t.Errorf("latency %s: node 0 asks a second node after %s, expected %s to %s", latency, delay, minDelay, maxDelay)
		}
	}
}

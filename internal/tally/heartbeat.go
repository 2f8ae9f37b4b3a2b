package tally

import (
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// A heartbeat answers a held status request without news. It shows whether the relay still asks again, and carries the changes
// that have no new token. See journal/idle-relays.md.

// heartbeatInterval is the mean time between two heartbeats at least, which keeps their cost independent of the roster.
const heartbeatInterval = 50 * time.Millisecond

// scheduleHeartbeats makes the requests due that would otherwise be held for over SyncTimeout. Like downloads, they yield to reports.
func (a *announcer) scheduleHeartbeats(alarm *node.Alarm, timing ledger.Timing) {
	if a.areDownloadsPaused || a.dueCount > 0 || len(a.waiting) == 0 || !alarm.PollElapsed(a.lastHeartbeat, timing.SyncInterval) {
		return
	}
	// The polls of the other collectors are due in the same Step.
	a.lastHeartbeat = alarm.Now.Truncate(timing.SyncInterval)
	a.markDue(max(int(timing.SyncInterval/heartbeatInterval), 1), func(p *poller) bool {
		return alarm.Now.Sub(p.lastChange).Abs() >= timing.SyncTimeout-timing.SyncInterval
	})
}

// renewPoll lets another request of peer replace a heartbeat, if that would repeat the latest status and the node would hold the next request.
func (t *Tally) renewPoll(peer identity.PublicKey, now time.Time) {
	t.relayMutex.Lock()
	defer t.relayMutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := &t.announcer
	p := a.pollers[peer]
	if p == nil || len(p.pending) != 1 || a.refusal != nil {
		return
	}
	status := t.buildStatus(peer, p.pending[0].request, now)
	status.Time = 0
	if len(status.Descriptors) == 0 && reflect.DeepEqual(status, &p.shown) {
		p.lastChange = now
	}
}

// addPollingFlags marks the relays that wait for a status or have lately had one. A suspended relay gets its answer
// within a poll's timeout. For twice as long after its own outage, a node cannot tell, and marks all.
func (t *Tally) addPollingFlags(c *collection, flags []relayFlags, timing ledger.Timing) {
	recently := t.env.Now().Add(-2 * timing.SyncTimeout)
	if since, isConnected := t.findConnectedSince(c.round.Network); !isConnected || since.After(recently) {
		for index := range flags {
			flags[index] |= flagPolling
		}
	}
	for key, p := range t.announcer.pollers {
		relayIndex, isListed := c.roster.Indexes[key]
		if isListed && (len(p.pending) > 0 || p.lastChange.After(recently)) {
			flags[relayIndex] |= flagPolling
			if slices.Contains(p.abandoned, c.round.ID) {
				flags[relayIndex] |= flagAbandoned
			}
		}
	}
}

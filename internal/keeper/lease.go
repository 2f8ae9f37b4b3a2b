package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A worker ends unless the node uses it or renews its lease. A node that is stopped or stalled, and so misses its keeper's
// vote, thus keeps no whole key in memory. Nor do the rounds that await their expiry keep a process each. The node finds
// out at the key's next use, as after a worker's crash.

// Both limits keep an overloaded node from recovering its seeds again and again.
const (
	// closingLeaseDuration bounds the time for which a node that misses the vote has the key, whatever the schedule.
	closingLeaseDuration = 30 * time.Second
	// isolationTimeout is the time for which a node tolerates failed polls of both siblings.
	isolationTimeout = 10 * time.Second
)

// limitLease shortens duration so that it ends at most margin after the end of the round of times, or after now. No vote
// precedes that end.
func (k *Keeper) limitLease(times protocol.Times, duration, margin time.Duration) time.Duration {
	return min(duration, max(times.GetEndTime().Sub(k.env.Now()), 0)+margin)
}

// renewLeases requires decisionMutex, which a node whose disk stalls does not release.
func (k *Keeper) renewLeases(alarm *node.Alarm) {
	if !k.pollUptimeDeadline(alarm, k.nextLeaseRenewal) {
		return
	}
	duration := max(2*k.ledger.GetTiming().SyncTimeout, closingLeaseDuration)
	for _, key := range k.listKeys() {
		if key.isShare() {
			duration = k.limitLease(key.Times, duration, closingLeaseDuration)
		}
	}
	k.keys.RenewLeases(findFirstActiveRound(k.listKeys()), duration)
	k.nextLeaseRenewal = k.env.GetUptime() + duration/4
	alarm.ScheduleStep(alarm.Now.Add(duration / 4))
}

// renewIsolationDeadline follows a sibling's answer.
func (k *Keeper) renewIsolationDeadline(r *replica) {
	r.isolationDeadline = k.env.GetUptime() + k.limitLease(r.times, k.ledger.GetTiming().SyncTimeout+isolationTimeout, closingLeaseDuration)
}

// unloadIfIsolated leaves a node that reaches no sibling with its shares alone. The other two may vote meanwhile. Without
// a sibling it has no use for the whole key, and any sibling lets it rebuild that.
func (k *Keeper) unloadIfIsolated(r *replica, alarm *node.Alarm) {
	if r.isolationDeadline == 0 {
		k.renewIsolationDeadline(r)
	}
	if !k.pollUptimeDeadline(alarm, r.isolationDeadline) {
		return
	}
	for _, key := range k.listKeys() {
		if key.Times.ID == r.times.ID && key.isShare() && !key.isIncomplete {
			k.modifyKey(key.KeyID, func(listed *heldKey) { listed.isIncomplete = true })
			k.keys.Unload(key.KeyID)
			r.pollNow()
		}
	}
}

// findFirstActiveRound returns the first of the latest node.MaxActiveRoundCount rounds of keys, or 0 if there are no more.
// The node loads the keys of earlier rounds only when a request needs them.
func findFirstActiveRound(keys []heldKey) protocol.RoundID {
	if len(keys) <= node.MaxActiveRoundCount {
		return 0
	}
	ids := make([]protocol.RoundID, len(keys))
	for index, key := range keys {
		ids[index] = key.Times.ID
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	return ids[max(len(ids)-node.MaxActiveRoundCount, 0)]
}

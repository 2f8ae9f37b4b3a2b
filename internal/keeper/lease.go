package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A worker ends unless the node uses it or renews its lease. A node that is stopped or stalled, and so misses its keeper's
// vote, thus keeps no whole key in memory. Nor do the rounds that await their expiry keep a process each. The node finds
// out at the key's next use, as after a worker's crash.

// minLeaseDuration keeps an overloaded node under a short schedule from recovering its seeds again and again.
const minLeaseDuration = 3 * minIsolationTimeout

// renewLeases requires decisionMutex, which a node whose disk stalls does not release.
func (k *Keeper) renewLeases(alarm *node.Alarm) {
	if k.pollUptimeDeadline(alarm, k.nextLeaseRenewal) {
		duration := max(2*k.ledger.GetTiming().SyncTimeout, minLeaseDuration)
		k.keys.RenewLeases(findFirstActiveRound(k.listKeys()), duration)
		k.nextLeaseRenewal = k.env.GetUptime() + duration/4
		alarm.ScheduleStep(alarm.Now.Add(duration / 4))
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

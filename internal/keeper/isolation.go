package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// minIsolationTimeout keeps an overloaded node under a short schedule from recovering its seeds again and again.
const minIsolationTimeout = 10 * time.Second

// unloadIfIsolated leaves a node that has reached no sibling for a poll interval with its shares alone. The other two may
// vote meanwhile. Without a sibling it has no use for the whole key, and any sibling lets it rebuild that.
func (k *Keeper) unloadIfIsolated(r *replica, alarm *node.Alarm) {
	if slices.ContainsFunc(k.listSiblings(), func(status ledger.PeerStatus) bool { return r.siblings[status.Slot].poll.LastError == nil }) {
		r.isolationDeadline = 0
		return
	}
	if r.isolationDeadline == 0 {
		r.isolationDeadline = k.env.GetUptime() + max(k.ledger.GetTiming().SyncTimeout, minIsolationTimeout)
	}
	if !k.pollUptimeDeadline(alarm, r.isolationDeadline) {
		return
	}
	for _, key := range k.listKeys() {
		if key.Times.ID == r.times.ID && key.isShare() && !key.isIncomplete {
			k.modifyKey(key.KeyID, func(listed *heldKey) { listed.isIncomplete = true })
			k.keys.Unload(key.KeyID)
		}
	}
}

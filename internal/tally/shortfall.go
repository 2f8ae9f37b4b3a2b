package tally

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// shortfallCache holds protocol.SyncResponse.Shortfalls, so that a poll neither walks the roster nor waits for the tally's mutex.
type shortfallCache struct {
	byRound atomic.Pointer[map[string]string]
	// nextUpdate is an uptime.
	nextUpdate time.Duration
}

func (c *shortfallCache) getShortfalls() map[string]string {
	if shortfalls := c.byRound.Load(); shortfalls != nil {
		return *shortfalls
	}
	return nil
}

// stepShortfalls updates the cache at most once per SyncInterval. The ledger's polls cause a Step that often.
func (t *Tally) stepShortfalls(timing ledger.Timing) {
	if t.env.GetUptime() < t.shortfalls.nextUpdate {
		return
	}
	t.shortfalls.nextUpdate = t.env.GetUptime() + timing.SyncInterval
	shortfalls := map[string]string{}
	for _, entry := range t.ledger.ListOpen() {
		r := t.findRound(entry.ID)
		if r == nil || r.collection == nil || !entry.NeedsMasks() || !t.isParticipationDue(r, entry) {
			continue
		}
		var progress node.RoundProgress
		flags, isReportDue := t.assessUnblockedRelays(r, entry)
		if len(t.listShortfalls(r, flags, isReportDue, &progress)) > 0 {
			shortfalls[entry.ID.String()] = progress.Shortfall
		}
	}
	t.shortfalls.byRound.Store(&shortfalls)
}

// listShortfalls fills in the shortfall of progress, and returns the problems for which the relays are to blame.
// Those of a shard without a majority, or of a node that this one cannot poll or has yet to poll since its return, are not.
func (t *Tally) listShortfalls(r *round, flags []relayFlags, isReportDue bool, progress *node.RoundProgress) []node.Problem {
	problems := r.collection.checkParticipation(flags, isReportDue, progress)
	hasOutdatedFlags := func(sibling ledger.PeerStatus) bool { return r.progress.mayBeJoining(r.collection.round, sibling) }
	if t.isShardUnavailable(r) || t.isViewPartial(r) || slices.ContainsFunc(t.listSiblings(), hasOutdatedFlags) {
		return nil
	}
	return problems
}

package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The rules of consent depend on when this process started, and on the present time. The keepers can set the agreed time,
// and a machine that returns with an old disk may well have an old clock too. So the relays' clocks serve as a check.
// The functions in this file require the mutex.

// recordRelayClock keeps the latest start that a relay's requests imply, because a delayed request implies an earlier one.
func (t *Tally) recordRelayClock(peer identity.PublicKey, id protocol.RoundID, milliseconds int64) {
	if r := t.findRound(id); r != nil && r.collection != nil && milliseconds > 0 && r.collection.roster.HasRelay(peer) {
		if r.startsByRelay == nil {
			r.startsByRelay = map[identity.PublicKey]int64{}
		}
		r.startsByRelay[peer] = max(r.startsByRelay[peer], milliseconds-t.env.GetUptime().Milliseconds())
	}
}

// computeMedianStart returns the start of this process by the relays' clocks, or zero if none has told its time.
func (r *round) computeMedianStart() time.Time {
	if len(r.startsByRelay) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(slices.Sorted(maps.Values(r.startsByRelay))[(len(r.startsByRelay)-1)/2])
}

// findLatestRunStart returns the latest start of this process that its wall clock, the relays' clocks or its disk imply.
func (t *Tally) findLatestRunStart(r *round) time.Time {
	start := findLatest(t.ledger.ConvertToWallClock(t.env.Now()).Add(-t.env.GetUptime()), r.computeMedianStart())
	if r.collection.hasLoadedReports {
		return findLatest(start, r.collection.round.Times.GetEndTime())
	}
	return start
}

// pollLastVotingTime requires the agreed time, and either this node's wall clock or the clocks of most of so many relays that
// most are honest.
func (t *Tally) pollLastVotingTime(r *round, alarm *node.Alarm) bool {
	c := r.collection
	lastVotingTime := c.round.GetLastVotingTime()
	if !alarm.PollDeadline(lastVotingTime) {
		return false
	}
	now := t.ledger.ConvertToWallClock(alarm.Now)
	if thresholds, err := c.round.GetThresholds(c.roster.Roster); err == nil && now.Before(lastVotingTime) && len(r.startsByRelay) > 2*thresholds[0].ColludingCount {
		now = findLatest(now, r.computeMedianStart().Add(t.env.GetUptime()))
	}
	return alarm.PollDeadline(alarm.Now.Add(lastVotingTime.Sub(now)))
}

package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// firstUseName is the file that holds the time, in Unix milliseconds, since which this disk has been in use.
const firstUseName = "first-use"

// minPartialJoinLead leaves time for a join, the relays' retries and the votes, none of which shrinks with report_grace.
const minPartialJoinLead = 12 * time.Second

// readLaterClock returns the agreed time or, if every reachable node of the tally has a later wall clock, the earliest of
// those. The keepers can set the former, and must not be able to backdate a run or a disk.
func (t *Tally) readLaterClock() time.Time {
	var offset time.Duration
	for _, sibling := range t.listSiblings() {
		if sibling.IsReachable {
			offset = min(offset, sibling.ClockOffset)
		}
	}
	now := t.env.Now()
	return findLatest(now, t.ledger.ConvertToWallClock(now).Add(offset))
}

// recordFirstUse dates a new disk once the time is confirmed, and again if a clock was ahead then.
func (t *Tally) recordFirstUse() {
	_, _, isConfirmed := t.ledger.ReadClock()
	firstUse := t.firstUse.Load()
	now := t.readLaterClock()
	if isConfirmed && (firstUse == 0 || time.UnixMilli(firstUse).Sub(now) > time.Second) && t.isDatingDisk.CompareAndSwap(false, true) {
		t.firstUse.Store(now.UnixMilli())
		t.env.Go(func() {
			t.env.SaveOrExit(firstUseName, now.UnixMilli())
			t.isDatingDisk.Store(false)
		})
	}
}

// precedesUpdates reports whether no node could update the registers of round before instant. None does so before the
// round's start, and half an enroll window allows for the nodes' clocks.
func precedesUpdates(instant time.Time, round *protocol.Round) bool {
	return instant.Before(round.ID.Time().Add(-round.Measurement.Schedule.EnrollWindow / 2))
}

// isRunOlderThan reports whether this process has run since before the round's registers could change, so that no earlier
// one has voted in them. The descriptor's digest names them, so a run that it lists precedes them whatever the clocks say.
func (t *Tally) isRunOlderThan(round *protocol.Round) bool {
	isListed := slices.Contains(round.TallyRuns, t.ledger.GetRun().ID)
	return isListed || precedesUpdates(t.readLaterClock().Add(-t.env.GetUptime()), round)
}

// getPartialJoinTime returns the last instant at which nodes that are back must still publish round.
func getPartialJoinTime(round *protocol.Round) time.Time {
	return round.Times.GetExpiryTime().Add(-max(round.Measurement.Schedule.ReportGrace, minPartialJoinLead))
}

// allowsPartialJoin is register.Options.AllowsPartialJoin for the registers of round. A run that has started during the
// round cannot tell its current disk from a reverted one, and the unresponsive peer may hold the only copy of a confirmed report.
// It therefore waits for that peer until waiting longer would lose the round, with all of its reports.
func (t *Tally) allowsPartialJoin(round *protocol.Round, hasJoined bool) bool {
	firstUse := t.firstUse.Load()
	mayBeCurrent := hasJoined || firstUse != 0 && precedesUpdates(time.UnixMilli(firstUse), round)
	return t.isRunOlderThan(round) || mayBeCurrent && !t.env.Now().Before(getPartialJoinTime(round))
}

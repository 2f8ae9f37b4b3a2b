package tally

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// minFailoverTime lets a relay notice that its node is unresponsive, and enroll and report at another. It does not shrink with a
// short report_grace.
const minFailoverTime = 5 * time.Second

// minVotingTime allows for round trips, fsyncs and clock skew, which do not shrink with a short report_grace.
const minVotingTime = 10 * time.Second

func findLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func findEarliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

// clampStoredTimes moves each instant from which a deadline of r is computed back to now, if it is later. The agreed time steps
// back when the collectors outvote a clock that was ahead. The caller holds the tally's mutex, and r has a collection.
func (r *round) clampStoredTimes(now time.Time) {
	clampTimes := func(instants ...*time.Time) {
		for _, instant := range instants {
			*instant = findEarliest(*instant, now)
		}
	}
	c := r.collection
	state := &r.coordinator
	clampTimes(&state.lastJoinWait, &state.lastRecordLoss, &state.unblockedAt, &r.progress.lastKeeperOutage, &r.progress.lastShardOutage, &r.progress.keeperLossAt)
	for slot := range r.progress.siblings {
		sibling := &r.progress.siblings[slot]
		clampTimes(&sibling.responsiveness.changedAt, &sibling.reachedKeepersAt, &sibling.serviceStart, &sibling.serviceConfirmedAt)
	}
	if state.snapshot != nil && state.snapshot.start.After(now) {
		// An update of the proposal's register reads its snapshot without the mutex.
		clamped := *state.snapshot
		clamped.start, state.snapshot = now, &clamped
	}
	state.extendedDeadline = findEarliest(state.extendedDeadline, now.Add(c.round.Measurement.Schedule.ReportGrace))
	if now.Before(r.clampedAt) {
		state.retryDeadline = time.Time{}
	}
	r.clampedAt = now
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clampTimes(&c.lastKeeperOutage, &c.lastEnrollRequest, &c.lastDelay)
}

// findConnectedSince returns the time since which a majority of the keepers have answered without a break.
// It is this node's evidence that it has been running and connected itself.
func (t *Tally) findConnectedSince(generation *network.Generation) (since time.Time, isConnected bool) {
	var times []time.Time
	for _, keeper := range generation.Keepers {
		if since, isReachable := t.ledger.FindReachableSince(keeper.PublicKey); isReachable {
			times = append(times, since)
		}
	}
	if len(times) < generation.GetMajority() {
		return time.Time{}, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[generation.GetMajority()-1], true
}

// findOwnOutageEnd returns the time since which this node has run, has been connected, and has seen a majority of every shard.
func (t *Tally) findOwnOutageEnd(r *round) (end time.Time, isConnected bool) {
	end, isConnected = t.findConnectedSince(r.collection.round.Network)
	return findLatest(end, t.getReturnTime(), r.progress.lastShardOutage, r.coordinator.lastJoinWait), isConnected
}

// findServiceStart returns the time since which the tally has taken reports. That precedes ownOutageEnd if another node has
// served throughout, or knows of one that has. See journal/rolling-restarts.md.
func (p *progress) findServiceStart(ownOutageEnd time.Time) time.Time {
	start := ownOutageEnd
	for slot := range p.siblings {
		if sibling := &p.siblings[slot]; sibling.serviceConfirmedAt.After(ownOutageEnd) {
			start = findEarliest(start, sibling.serviceStart)
		}
	}
	return start
}

// computeServiceStartMillis returns protocol.ProgressResponse.ServiceStart.
func (t *Tally) computeServiceStartMillis(c *collection) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.findRound(c.round.ID); r != nil && r.collection == c && !t.isShardUnavailable(r) {
		if ownOutageEnd, isConnected := t.findOwnOutageEnd(r); isConnected {
			return r.progress.findServiceStart(ownOutageEnd).UnixMilli()
		}
	}
	return 0
}

// findOutageEnd returns the end of the latest outage that could have kept reports out: of the tally, of a keeper for
// which an enrollment was waiting, or of a node of the round that is still down. A node that is back counts as an outage
// that moves the deadline only by the time in which its relays turn elsewhere.
// Relays that a node has kept waiting count as an outage that moves the deadline to computeDelayEnd.
// isOver is false while this node is not connected, or a shard lacks its majority.
func (t *Tally) findOutageEnd(r *round, timing ledger.Timing) (end time.Time, isOver bool) {
	c := r.collection
	grace := c.round.Measurement.Schedule.ReportGrace
	ownOutageEnd, isOver := t.findOwnOutageEnd(r)
	end = findLatest(r.progress.findServiceStart(ownOutageEnd), c.getLastKeeperOutage(), r.progress.lastKeeperOutage, r.coordinator.lastRecordLoss)
	end = findLatest(end, c.computeDelayEnd().Add(-grace))
	siblings := t.listSiblings()
	var unreachable []int
	var returns, failures []time.Time
	for slot := range c.round.TallyNodeCount {
		var verdict responsiveness
		if slot < len(r.progress.siblings) {
			verdict = r.progress.siblings[slot].responsiveness
		}
		switch sibling := findSibling(siblings, slot); {
		case slot != t.env.NodeIndex && !sibling.IsReachable:
			// The node has failed by the poll that followed its last answer.
			unreachable = append(unreachable, slot)
			failures = append(failures, sibling.LastContact.Add(timing.SyncInterval))
		case verdict.isUnresponsive:
			failures = append(failures, verdict.changedAt)
		case slot != t.env.NodeIndex || !verdict.changedAt.IsZero():
			returns = append(returns, findLatest(sibling.ReachableSince, verdict.changedAt))
		}
	}
	failoverTime := minFailoverTime + failover.ComputeLeaveTime(t.announcer.admission, c.round) +
		failover.ComputeSearchTime(len(failures), t.announcer.admission, c.round)
	returnOffset := min(failoverTime-grace, 0)
	end = findLatest(end, ownOutageEnd.Add(returnOffset))
	if len(failures) > 0 {
		// When a shard works again, its relays may be waiting at the node that is still unresponsive.
		end = findLatest(end, r.progress.lastShardOutage.Add(failoverTime-grace))
	}
	var nodeEvents []time.Time
	for _, instant := range returns {
		nodeEvents = append(nodeEvents, instant.Add(returnOffset))
	}
	for _, failure := range failures {
		nodeEvents = append(nodeEvents, failure.Add(max(failoverTime-grace, 0)))
	}
	if count := len(nodeEvents); count > 1 {
		slices.SortFunc(nodeEvents, time.Time.Compare)
		// Relays do without a minority of the nodes, so those that keep restarting move the deadline only twice.
		for _, event := range nodeEvents[count-2:] {
			limit := findLatest(c.round.GetReportDeadline(), end.Add(grace))
			if len(failures) > 0 {
				limit = limit.Add(max(failoverTime-grace, 0))
			}
			end = findLatest(end, findEarliest(event, limit))
		}
	}
	return end, isOver && !lacksShardMajority(c.round, unreachable)
}

// mayKeepReportsOut reports whether an outage of findOutageEnd lasts, or has ended too recently for every relay's retry. Once
// reports have come in, only an enrollment's wait for a keeper shows that more relays are trying.
func (t *Tally) mayKeepReportsOut(r *round, reportedCount int, timing ledger.Timing) bool {
	outageEnd, isOver := findLatest(r.collection.getLastKeeperOutage(), r.progress.lastKeeperOutage), true
	if reportedCount == 0 {
		outageEnd, isOver = t.findOutageEnd(r, timing)
	}
	return !isOver || r.collection.isWaitingForKeeper() || t.env.Now().Before(outageEnd.Add(r.collection.round.Measurement.Schedule.ReportGrace/4))
}

// lacksShardMajority reports whether the given slots are most of those that store some shard.
func lacksShardMajority(round *protocol.Round, failingSlots []int) bool {
	for index := 0; index < round.ShardCount && len(failingSlots) > 1; index++ {
		slots := round.ListShardNodes(index)
		if majority := node.ComputeMajority(len(slots)); len(slices.DeleteFunc(slots, func(slot int) bool { return slices.Contains(failingSlots, slot) })) < majority {
			return true
		}
	}
	return false
}

// isShardUnavailable reports whether most nodes of a shard of r are unreachable or have not joined.
func (t *Tally) isShardUnavailable(r *round) bool {
	var failingSlots []int
	siblings := t.listSiblings()
	for slot := range r.progress.siblings {
		isFailing := !findSibling(siblings, slot).IsReachable || errors.Is(r.progress.siblings[slot].poll.LastError, errJoining)
		if slot == t.env.NodeIndex {
			isFailing = r.collection.isJoining()
		}
		if isFailing {
			failingSlots = append(failingSlots, slot)
		}
	}
	return lacksShardMajority(r.collection.round, failingSlots)
}

// computeDeadline gives relays a whole grace period after outageEnd, and lasts until extendedDeadline. It leaves half a
// grace period to vote, release and publish before the round expires. After a late outage it leaves as little as a
// twentieth, so that relays get a quarter, which bounds their delay before a retry.
// See journal/reasons-of-lost-rounds.md.
func computeDeadline(round *protocol.Round, outageEnd, extendedDeadline time.Time) time.Time {
	expiry := round.Times.GetExpiryTime()
	grace := round.Measurement.Schedule.ReportGrace
	votingTime := min(max(expiry.Sub(outageEnd)-grace/4, grace/20, minVotingTime), grace/2)
	return findLatest(round.GetReportDeadline(), findEarliest(findLatest(outageEnd.Add(grace), extendedDeadline), expiry.Add(-votingTime)))
}

// computeRetryDeadline returns until when a set that is large enough stays open for the relays that are still retrying after
// an outage. computeDeadline has no room for them if the outage ends in the voting time, of whose rest they then get half.
func computeRetryDeadline(round *protocol.Round, outageEnd time.Time) time.Time {
	return outageEnd.Add(min(round.Measurement.Schedule.ReportGrace/4, round.Times.GetExpiryTime().Sub(outageEnd)/2))
}

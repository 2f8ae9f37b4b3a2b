package tally

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// relayFlags is what a node knows of one relay in one round. The union over the nodes is what the tally knows.
type relayFlags = byte

const (
	// flagEnrolling is set for any enrollment, and flagEnrolled once every keeper holds one.
	flagEnrolling relayFlags = 1 << iota
	flagEnrolled
	// flagIncluded and flagConflicted stand for committed records.
	flagIncluded
	flagConflicted
	// flagPolling is set while the relay asks for its status, or the node cannot tell yet.
	flagPolling
	flagAbandoned
	// flagDisputed accompanies flagIncluded for a record that is disputed.
	flagDisputed
	// flagConflictNotice is set once any node has had a ConflictNotice, which a closed shard no longer records.
	flagConflictNotice

	monotonicFlags = flagEnrolling | flagEnrolled | flagConflictNotice
)

// progress holds the other nodes' flags for one collection. Those of a node that has failed stay as they were, but
// for flagPolling. No total depends on them. The tally's mutex guards it.
type progress struct {
	// siblings is indexed by slot.
	siblings []siblingProgress
	// lastKeeperOutage is the latest that any of the nodes has reported.
	lastKeeperOutage time.Time
	// lastShardOutage is when a shard last lacked its majority.
	lastShardOutage time.Time
	// keeperLossAt is when this node found that a keeper does not answer it, and zero while all do.
	keeperLossAt time.Time
	// shared is the latest answer to the others, and sharedAt its uptime.
	shared       []relayFlags
	sharedDigest codec.Digest
	sharedAt     time.Duration
	// countedAt is when the ledger was last given the round's participation.
	countedAt time.Time
}

type siblingProgress struct {
	poll node.Retry
	// lastPoll is sentAt, truncated to a multiple of SyncInterval.
	lastPoll, sentAt time.Time
	flags            []relayFlags
	digest           codec.Digest
	// checkedAt is sentAt of the latest poll that has ended before its timeout.
	checkedAt time.Time
	// residueCursor and reachableSlots are those of the latest answer.
	residueCursor  protocol.ResidueCursor
	reachableSlots uint32
	responsiveness responsiveness
	// isClosing and hasSlowWrite are those of the latest answer.
	isClosing, hasSlowWrite bool
	// serviceStart is that of the latest answer that had one, and serviceConfirmedAt when its request was sent.
	serviceStart, serviceConfirmedAt time.Time
	// proposalTime is the latest that the node has announced, or zero.
	proposalTime time.Time
	// reachedKeepersAt is when the latest poll was sent, if the node has answered that it reaches every keeper.
	reachedKeepersAt time.Time
	// joinedReturn is the node's ReachableSince as of the latest poll that it has answered as a voter of all its registers.
	joinedReturn time.Time
}

// joinPollInterval spaces the polls of a node that is joining. After a start, all nodes poll each other for every open round
// while they join its registers.
const joinPollInterval = 500 * time.Millisecond

var errJoining = errors.New("the node has not joined its registers")

// mayBeJoining reports whether a node of described has returned since the enroll window opened, and has not answered as a voter since.
func (p *progress) mayBeJoining(described *protocol.Round, sibling ledger.PeerStatus) bool {
	return sibling.IsReachable && sibling.Slot < len(p.siblings) && sibling.ReachableSince.After(described.GetEnrollTime()) &&
		!p.siblings[sibling.Slot].joinedReturn.Equal(sibling.ReachableSince)
}

// stepProgress polls the round's other nodes from the opening of the enroll window.
func (t *Tally) stepProgress(r *round, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	state := &r.progress
	if !entry.NeedsMasks() || !alarm.PollDeadline(c.round.GetEnrollTime()) {
		return
	}
	c.stepSequences(alarm)
	if len(state.siblings) > 1 && t.isShardUnavailable(r) {
		state.lastShardOutage = alarm.Now
	}
	t.updateResponsiveness(r, alarm.Now)
	t.updateSubstitutes(r, alarm.Now)
	statuses := t.listSiblings()
	ownOutageEnd, _ := t.findOwnOutageEnd(r)
	for slot := range state.siblings {
		sibling := &state.siblings[slot]
		status := findSibling(statuses, slot)
		if !status.IsReachable && alarm.Now.Sub(status.LastContact) > failover.ComputeHeartbeatInterval(c.round)+minFailoverTime {
			sibling.clearPollingFlags()
		}
		// The disk that delays the node's relays can also delay the answer that would say so.
		if sibling.hasSlowWrite && status.IsReachable {
			c.recordDelay(alarm.Now)
		}
		isDue := alarm.PollElapsed(sibling.lastPoll, timing.AddQueueDelay(timing.SyncInterval).Truncate(timing.SyncInterval)) || state.mayBeJoining(c.round, status) && alarm.PollElapsed(sibling.sentAt, joinPollInterval)
		isDue = isDue || sibling.sentAt.Before(ownOutageEnd) && alarm.PollElapsed(ownOutageEnd, joinPollInterval)
		// A delay that has begun there since the latest poll must move the deadline. The answer needs no write, so it precedes the scan's.
		isDue = isDue || sibling.sentAt.Before(r.coordinator.proposalTime) && alarm.PollDeadline(r.coordinator.proposalTime)
		if slot == t.env.NodeIndex || !isDue || !sibling.poll.Begin(alarm) {
			continue
		}
		// The polls of all slots and rounds share a Step.
		sibling.lastPoll = alarm.Now.Truncate(timing.SyncInterval)
		request := &protocol.ProgressRequest{
			Round: c.round.ID, Descriptor: c.round.Digest, Known: sibling.digest, ResidueCursor: sibling.residueCursor,
		}
		sentAt := alarm.Now
		sibling.sentAt = sentAt
		requestNode(t, slot, request, timing.SyncTimeout, func(response *protocol.ProgressResponse, err error) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if sibling.reachedKeepersAt = (time.Time{}); err == nil && response.ReachesKeepers && !response.IsJoining {
				sibling.reachedKeepersAt = sentAt
			}
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				sibling.hasSlowWrite = err == nil && response.HasSlowWrite
				sibling.checkedAt = sentAt
			}
			if err == nil && r.collection == c {
				state.lastKeeperOutage = findLatest(state.lastKeeperOutage, time.UnixMilli(response.LastKeeperOutage))
				sibling.reachableSlots = response.ReachableSlots
				sibling.isClosing = response.IsClosing
				if response.ServiceStart != 0 {
					sibling.serviceStart = time.UnixMilli(response.ServiceStart)
					sibling.serviceConfirmedAt = sentAt
				}
				sibling.adoptResponse(c, response)
				sibling.residueCursor = response.ResidueCursor
				c.mergeResidues(response.Residues)
				c.recordDelay(time.UnixMilli(response.LastDelay))
				c.mergeSequences(response.Sequences)
				if response.ProposalTime != 0 {
					sibling.proposalTime = time.UnixMilli(response.ProposalTime)
				}
				t.pushConsents(r, slot, response, timing.SyncTimeout)
				if response.IsJoining {
					err = errJoining
				} else {
					sibling.joinedReturn = status.ReachableSince
				}
			}
			sibling.poll.End(t.env, err, timing.SyncInterval)
		})
	}
	isLate := alarm.PollDeadline(entry.Times.GetExpiryTime().Add(-c.round.Measurement.Schedule.ReportGrace)) && alarm.PollDeadline(c.round.GetReportDeadline())
	if isLate && alarm.PollElapsed(state.countedAt, timing.SyncInterval/2) {
		state.countedAt = alarm.Now
		t.recordParticipation(r, entry, timing)
	}
}

// clearPollingFlags forgets who polled a failed node. Those that still run have turned to another by now.
func (s *siblingProgress) clearPollingFlags() {
	for index := 0; index < len(s.flags) && s.digest != (codec.Digest{}); index++ {
		s.flags[index] &^= flagPolling
	}
	s.digest = codec.Digest{}
}

func (s *siblingProgress) adoptResponse(c *collection, response *protocol.ProgressResponse) {
	if len(response.Flags) != len(c.relays) {
		return
	}
	s.digest = codec.HashBytes(response.Flags)
	hasLostRecords := false
	for index, previous := range s.flags {
		response.Flags[index] |= previous & monotonicFlags
		hasLostRecords = hasLostRecords || previous&^response.Flags[index]&(flagIncluded|flagConflicted) != 0
	}
	if hasLostRecords {
		c.newsCount.Add(1)
	}
	for index, flags := range response.Flags {
		if flags&flagDisputed != 0 {
			c.recordSiblingDispute(index)
		}
	}
	s.flags = response.Flags
}

// isViewPartial reports whether a node of r that this one cannot poll still answers another, or a keeper. It may be
// serving relays, of which at most the enrollments are passed on.
func (t *Tally) isViewPartial(r *round) bool {
	var unreachable uint32
	reachedByOthers, _ := t.ledger.GetReachedTallySlots(r.collection.round.Network)
	for _, sibling := range t.listSiblings() {
		if sibling.Slot >= len(r.progress.siblings) {
			continue
		} else if sibling.IsReachable {
			reachedByOthers |= r.progress.siblings[sibling.Slot].reachableSlots
		} else {
			unreachable |= 1 << sibling.Slot
		}
	}
	return unreachable&reachedByOthers != 0
}

// findFlagsTime returns the time up to which this node has asked every reachable node of r for its flags. Whether a relay is late
// must be judged by that time, since a poll can wait for retransmissions while its node counts as reachable.
func (t *Tally) findFlagsTime(r *round) time.Time {
	flagsTime := t.env.Now()
	for _, sibling := range t.listSiblings() {
		if sibling.IsReachable && sibling.Slot < len(r.progress.siblings) {
			flagsTime = findEarliest(flagsTime, r.progress.siblings[sibling.Slot].checkedAt)
		}
	}
	return flagsTime
}

// getSiblingFlags returns the union of the other nodes' flags for one relay.
func (p *progress) getSiblingFlags(relayIndex int) (flags relayFlags) {
	for index := range p.siblings {
		if known := p.siblings[index].flags; known != nil {
			flags |= known[relayIndex]
		}
	}
	return flags
}

// getSharedFlags returns what this node tells the others, with its hash. They poll at the same times, and share one list.
func (t *Tally) getSharedFlags(c *collection) ([]relayFlags, codec.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.findRound(c.round.ID)
	timing := t.ledger.GetTiming()
	uptime := t.env.GetUptime()
	if r == nil || r.collection != c {
		return nil, codec.Digest{}
	}
	state := &r.progress
	if state.shared == nil || uptime-state.sharedAt >= timing.SyncInterval/2 {
		state.shared = t.listOwnFlags(c, timing)
		state.sharedAt = uptime
		// Passed on, an enrollment stays known after the loss of the node that took it.
		for _, sibling := range state.siblings {
			for index, flags := range sibling.flags {
				state.shared[index] |= flags & monotonicFlags
			}
		}
		state.sharedDigest = codec.HashBytes(state.shared)
	}
	return state.shared, state.sharedDigest
}

func (t *Tally) answerProgress(c *collection, request *protocol.ProgressRequest) *protocol.ProgressResponse {
	response := &protocol.ProgressResponse{IsJoining: c.isJoining(), ReachesKeepers: t.reachesKeepers(c.round), Sequences: c.encodeSequences()}
	t.addProposalProgress(c, response)
	for _, sibling := range t.listSiblings() {
		if sibling.IsReachable {
			response.ReachableSlots |= 1 << sibling.Slot
		}
	}
	if flags, digest := t.getSharedFlags(c); digest != request.Known {
		response.Flags = flags
	}
	response.Residues, response.ResidueCursor = c.listResidues(request.ResidueCursor)
	response.ServiceStart = t.computeServiceStartMillis(c)
	response.LastDelay = max(c.getLastDelay().UnixMilli(), 0)
	response.HasSlowWrite = t.hasSlowWrite(c)
	// A node that is cut off from the keepers is itself the outage, and its relays turn to another.
	if _, isConnected := t.findConnectedSince(c.round.Network); isConnected {
		response.LastKeeperOutage = max(c.getLastKeeperOutage().UnixMilli(), 0)
	}
	return response
}

func convertToFlags(record relayRecord) relayFlags {
	switch record.inclusion {
	case protocol.Included:
		if record.isDisputed {
			return flagDisputed | flagIncluded | flagEnrolled | flagEnrolling
		}
		return flagIncluded | flagEnrolled | flagEnrolling
	case protocol.Conflicted:
		return flagConflicted
	}
	return 0
}

// listOwnFlags returns this node's flags by relay. The caller holds the tally's mutex.
func (t *Tally) listOwnFlags(c *collection, timing ledger.Timing) []relayFlags {
	flags := make([]relayFlags, len(c.relays))
	t.addPollingFlags(c, flags, timing)
	c.mutex.Lock()
	for index, relay := range c.relays {
		if relay.isEnrolled {
			flags[index] |= flagEnrolled
		}
		if relay.hasConflictNotice {
			flags[index] |= flagConflictNotice
		}
		if relay.enrollmentCount > 0 {
			flags[index] |= flagEnrolling
		}
	}
	c.mutex.Unlock()
	for _, s := range c.shards {
		if s != nil {
			s.mutex.Lock()
			for index, record := range s.records {
				flags[index] |= convertToFlags(record)
			}
			s.mutex.Unlock()
		}
	}
	return flags
}

// mergeProgress returns the union of all nodes' flags by relay. The caller holds the tally's mutex.
func (t *Tally) mergeProgress(r *round, timing ledger.Timing) []relayFlags {
	flags := t.listOwnFlags(r.collection, timing)
	for slot := range r.progress.siblings {
		for index, known := range r.progress.siblings[slot].flags {
			flags[index] |= known
		}
	}
	return flags
}

// selectRelays returns inclusions that include the relays whose flags isSelected accepts, and their number.
func selectRelays(flags []relayFlags, isSelected func(relayFlags) bool) (inclusions []protocol.Inclusion, count int) {
	inclusions = make([]protocol.Inclusion, len(flags))
	for index, relay := range flags {
		if isSelected(relay) {
			inclusions[index] = protocol.Included
			count++
		}
	}
	return inclusions, count
}

// isIncluded allows for a node that has not learned of the conflict that has followed an inclusion.
func isIncluded(flags relayFlags) bool { return flags&(flagIncluded|flagConflicted) == flagIncluded }

// recordParticipation gives the ledger the counts of the first threshold that prevents a result, or else of all relays.
// A restarted node gives none until it has loaded its shards, because it would omit confirmed reports. Nor is there a count
// while the collectors may be keeping reports out, since it would blame the relays.
func (t *Tally) recordParticipation(r *round, entry *ledger.Entry, timing ledger.Timing) {
	c := r.collection
	inclusions, reportedCount := selectRelays(t.mergeProgress(r, timing), isIncluded)
	if entry.Proposal != nil && len(entry.Proposal.Inclusions) == len(inclusions) {
		inclusions = entry.Proposal.Inclusions
	} else if slices.ContainsFunc(c.shards, func(s *shard) bool { return s != nil && !s.hasLoadedRecords() }) {
		return
	} else if r.coordinator.pending == nil && t.mayKeepReportsOut(r, reportedCount, timing) {
		t.ledger.SetParticipation(c.round.ID, protocol.Participation{})
		return
	}
	thresholds, err := c.round.GetThresholds(c.roster.Roster)
	if err != nil {
		return
	}
	counts := make([]protocol.Participation, len(thresholds))
	for index, threshold := range thresholds {
		counts[index] = protocol.Participation{Role: threshold.Role, RequiredCount: threshold.MinIncludedCount}
		for relayIndex, inclusion := range inclusions {
			if inclusion == protocol.Included && c.roster.Relays[relayIndex].HasRole(threshold.Role) {
				counts[index].ReportedCount++
			}
		}
	}
	missed := slices.IndexFunc(counts, func(count protocol.Participation) bool { return count.ReportedCount < count.RequiredCount })
	participation := counts[0]
	if c.round.CheckInclusions(c.roster.Roster, inclusions) != nil {
		participation = counts[max(missed, 0)]
	}
	if p := r.coordinator.pending; p != nil && entry.Proposal == nil {
		participation.MissingConsentCount = p.missingCount
	}
	for relayIndex, inclusion := range inclusions {
		if inclusion != protocol.Included {
			participation.AddMissing(c.roster.Relays[relayIndex].PublicKey)
		}
	}
	t.ledger.SetParticipation(c.round.ID, participation)
}

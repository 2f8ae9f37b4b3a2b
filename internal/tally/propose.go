package tally

import (
	"bytes"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// The first scan, which gives the forecast, precedes the report deadline by report_grace / forecastLeadDivisor.
	forecastLeadDivisor = 5
	// While reports arrive after the scheduled deadline, scans run for at most 1 / scanTimeDivisor of the time.
	scanTimeDivisor = 10
	// A proposal takes up to proposalWriteCount writes of registers in sequence, and two coordinators preempt each other at each.
	proposalWriteCount = 10
)

// coordinator is this node's volatile state on the way to a round's proposal:
//
//	read the shards -> at the deadline, if the thresholds hold, close them -> store the pending proposal -> consent -> store the approval -> sign
//
// A node that takes over starts from the beginning, and finds what an earlier one has closed or written.
type coordinator struct {
	standby standby
	// isActive is set once this node has begun. It then continues until the round has a proposal.
	isActive bool
	// scan is the one that is running, or nil, and snapshot the outcome of the latest.
	scan     *scan
	snapshot *snapshot
	// extendedDeadline is set when too few relays have reported by a deadline.
	extendedDeadline time.Time
	// retryDeadline is set once per outage, when the shards could first be closed.
	retryDeadline time.Time
	// pendingSetDeadline ends the wait for the reports of an earlier pending proposal.
	pendingSetDeadline time.Time
	// lastJoinWait is when this node was last seen catching up or waiting to join a register.
	lastJoinWait time.Time
	// lastRecordLoss is when a scan last found that a shard has lost records. Their relays need time to report again.
	lastRecordLoss time.Time
	// unblockedAt is when stepUnblocking has last found a delay. The retryDeadline counts from then, as from the end of an outage.
	unblockedAt time.Time
	// deadline is the one at which this node has begun to close the shards.
	deadline time.Time
	// proposalTime is when this node expects to have a pending proposal. It is zero unless isActive is set.
	proposalTime time.Time
	update       node.Retry
	// hasRegisterBallot is set once an update of the proposal's register has ended, so that the next needs no preparation.
	hasRegisterBallot bool
	// lastRecoveryPoll is when the keepers were last asked for a proposal of another run, or there was last no need.
	lastRecoveryPoll time.Time
	// recoveryAddresses lists the keepers' nodes to which such a request is running.
	recoveryAddresses []string
	// pending is set once this node has read a committed pending proposal.
	pending *pendingProposal
}

func (t *Tally) stepCoordinator(r *round, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	state := &r.coordinator
	forecastTime := c.round.GetReportDeadline().Add(-c.round.Measurement.Schedule.ReportGrace / forecastLeadDivisor)
	if c.proposal == nil || !entry.NeedsMasks() || entry.Proposal != nil {
		return
	}
	isCaughtUp := t.ledger.IsCaughtUp(entry.ID)
	if !isCaughtUp || c.isJoining() {
		state.lastJoinWait = alarm.Now
	}
	if !alarm.PollDeadline(forecastTime) || !isCaughtUp {
		return
	}
	t.stepProposalRecovery(r, alarm, timing)
	if state.pending != nil {
		t.stepConsent(r, alarm, timing)
		return
	}
	outageEnd, isOutageOver := t.findOutageEnd(r, timing)
	deadline := computeDeadline(c.round, outageEnd, state.extendedDeadline)
	latest := state.snapshot
	if latest != nil && latest.isFinal {
		deadline = c.round.GetReportDeadline()
	}
	hasProposal := len(c.proposal.GetValue().Head) > 0
	// Shortly before the expiry there is no time to wait for an earlier coordinator after the deadline.
	lastWait := findLatest(c.round.Times.GetExpiryTime().Add(-2*c.round.Measurement.Schedule.ReportGrace), c.round.GetReportDeadline())
	if !state.isActive {
		state.standby.recordProgress(c.countCompletedSteps(), alarm.Now)
		state.standby.transferTime = c.getTransferTime()
		state.isActive = state.standby.pollTakeover(t, hasProposal || alarm.PollDeadline(findEarliest(deadline, lastWait)), t.isEarlierSlot, t.estimateWriteTimes(r, timing), alarm, timing)
	}
	// The attempts of a node that is cut off would only preempt the one that has taken over.
	if !state.isActive || t.lacksMajorityOf(c.proposal.Slots) {
		return
	}
	isClosed := latest != nil && latest.sum.IsAllocated() && latest.shortfall == nil
	if (hasProposal || isClosed || !state.hasRegisterBallot) && state.update.Begin(alarm) {
		t.updateProposal(r, isClosed && !hasProposal, timing)
	}
	if hasProposal || isClosed {
		state.expectProposal(time.Time{}, alarm.Now)
		return
	}
	if latest != nil && latest.awaitsPendingSet {
		deadline = findLatest(deadline, state.pendingSetDeadline)
	}
	if !isOutageOver || c.isWaitingForKeeper() {
		state.retryDeadline = time.Time{}
	} else if latest != nil && latest.shortfall == nil && !latest.isFinal && alarm.PollDeadline(deadline) {
		if state.retryDeadline.IsZero() {
			state.retryDeadline = computeRetryDeadline(c.round, findLatest(outageEnd, state.unblockedAt))
		}
		deadline = findLatest(deadline, state.retryDeadline)
	}
	state.expectProposal(deadline, alarm.Now)
	isDeadlineDue := isOutageOver && alarm.PollDeadline(deadline)
	if s := state.scan; s != nil && s.closes && !s.isComplete && !isDeadlineDue {
		// An outage has moved the deadline. The shards that are still open may have lost reports that no scan has seen.
		state.scan = nil
	}
	if state.scan == nil {
		t.chooseScan(r, deadline, isDeadlineDue, alarm, timing)
	}
	if s := state.scan; s != nil && !s.isComplete && t.stepScan(c, s, alarm, timing) {
		s.isComplete = true
		t.env.Go(func() { t.finishScan(c, state, s, timing) })
	}
}

// countCompletedSteps counts what this node's replicas have accepted from any coordinator: the closing of each shard, the
// pending proposal and its approval.
func (c *collection) countCompletedSteps() (stepCount int) {
	for _, s := range c.shards {
		if s != nil && s.isReplicaClosed() {
			stepCount++
		}
	}
	proposal := c.proposal.GetValue()
	return stepCount + min(len(proposal.Head), 1) + min(len(proposal.ReadLog()), 1)
}

// estimateWriteTimes returns by slot how long the writes of a proposal may take. It omits the nodes that lack a keeper while
// this one reaches all, since they cannot complete the round.
func (t *Tally) estimateWriteTimes(r *round, timing ledger.Timing) map[int]time.Duration {
	writeTimes := map[int]time.Duration{}
	reachesKeepers := t.reachesKeepers(r.collection.round)
	writeTime := proposalWriteCount * t.estimateWriteLatency()
	if t.ledger.HasSiblingWithProposal(r.id) {
		// The first vote is a step of the closing, and has the time of estimateStepTimes.
		writeTime += timing.SyncTimeout
	}
	for slot := range r.progress.siblings {
		if !reachesKeepers || !r.progress.siblings[slot].reachedKeepersAt.IsZero() {
			writeTimes[slot] = writeTime
		}
	}
	return writeTimes
}

// chooseScan begins the scan that is due, if any. A shard closes only with all records of the snapshot. A conflict can take
// a report out of those, so the closing follows a scan from after the deadline, unless no further relay could report.
func (t *Tally) chooseScan(r *round, deadline time.Time, isDeadlineDue bool, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	state := &r.coordinator
	latest := state.snapshot
	recordCount := c.recordCount.Load()
	closes := latest != nil && isDeadlineDue && latest.shortfall == nil && (latest.isFinal || !latest.start.Before(deadline))
	switch {
	case closes:
		state.deadline = deadline
	case !isDeadlineDue && recordCount < uint64(len(c.roster.Relays)) && !alarm.PollDeadline(c.computeDelayEnd()):
		// A scan costs every shard a commit, and would lengthen the queue. It is worth that once every relay may have reported.
		return
	case latest == nil || isDeadlineDue && latest.start.Before(deadline):
	case !alarm.PollDeadline(c.round.GetReportDeadline()):
		return
	default:
		if isDeadlineDue && !alarm.Now.Before(state.extendedDeadline) {
			if state.extendedDeadline.IsZero() {
				t.env.Logger.Warn("extending the report deadline", "round", c.round.ID, "reason", latest.shortfall)
			}
			// A further grace period lets relays that return together be included together.
			state.extendedDeadline = alarm.Now.Add(c.round.Measurement.Schedule.ReportGrace)
			t.env.Wake()
		}
		interval := timing.SyncInterval
		if recordCount != latest.recordCount {
			interval = min(interval, scanTimeDivisor*latest.duration)
		}
		if !alarm.PollElapsed(latest.start, timing.AddQueueDelay(interval)) {
			return
		}
	}
	state.scan = &scan{closes: closes, prefersOwnReplica: latest == nil || isDeadlineDue && latest.shortfall == nil, start: alarm.Now, recordCount: recordCount, shards: make([]shardQuery, len(c.shards))}
	if latest != nil {
		for index := range latest.shards {
			state.scan.shards[index].known = latest.shards[index].known
			if isDeadlineDue {
				state.scan.shards[index].previousResponder = new(latest.shards[index].responder)
			}
		}
	}
}

func (t *Tally) finishScan(c *collection, state *coordinator, s *scan, timing ledger.Timing) {
	latest, err := c.buildSnapshot(s)
	t.env.ExitOnError(err)
	latest.compareWithPendingSet(t.findPendingSet(c.round))
	latest.duration = t.env.Now().Sub(s.start)
	if latest.shortfall == nil && t.env.Now().Before(c.round.GetReportDeadline()) {
		t.sendForecast(c, latest, timing)
	}
	roleShortfall := c.checkThresholds(latest.inclusions)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state.scan == s {
		// A role's relays get one extension, unless that would endanger the result of the other roles.
		hasTime := c.round.Times.GetExpiryTime().Sub(t.env.Now()) > 2*c.round.Measurement.Schedule.ReportGrace
		if isOpen := !latest.isFinal && !s.closes; isOpen && hasTime && state.extendedDeadline.IsZero() {
			latest.shortfall = roleShortfall
		}
		if latest.awaitsPendingSet && (state.snapshot == nil || !state.snapshot.awaitsPendingSet) {
			t.env.Logger.Warn("waiting for the reports of an earlier draft, to which relays may have consented", "round", c.round.ID, "until", state.pendingSetDeadline)
		}
		state.scan = nil
		state.snapshot = latest
		if latest.hasLostRecords {
			state.lastRecordLoss = t.env.Now()
		}
	}
	t.env.Wake()
}

// sendForecast tells the keepers which set is included shortly before the deadline. They then subtract the masks of the
// other relays in advance, and a keeper that answers gets the proposal without those enrollments.
func (t *Tally) sendForecast(c *collection, latest *snapshot, timing ledger.Timing) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.findRound(c.round.ID)
	entry := t.ledger.Get(c.round.ID)
	if r == nil || entry == nil {
		return
	}
	r.closing.forecast = latest.enrollments
	r.closing.forecastHolders = 0
	request := &protocol.AdvanceRequest{Inventory: entry.Inventory, Evidence: protocol.Evidence{Round: entry.ID}, Forecast: latest.enrollments}
	for keeperIndex, keeper := range entry.Network.Keepers {
		ledger.Request(t.ledger, keeper.PublicKey, request, timing.RequestTimeout, func(_ *protocol.AdvanceResponse, err error) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if err == nil {
				r.closing.forecastHolders.Add(keeperIndex)
			}
		})
	}
}

// updateProposal reads the proposal's register and, if isProposing is set, writes a pending proposal to it while it is empty. The
// head is written once, and only its committed content is announced to the relays, so the nodes do not split their consent.
func (t *Tally) updateProposal(r *round, isProposing bool, timing ledger.Timing) {
	c := r.collection
	state := &r.coordinator
	latest := state.snapshot
	deadline := state.deadline
	var enrolled []relayFlags
	if isProposing {
		enrolled = t.mergeProgress(r, timing)
	}
	blocked := t.listBlockedRelays()
	var encoding []byte
	c.proposal.Update(func(current register.Value) (register.Value, bool) {
		if len(current.Head) > 0 || !isProposing {
			return current, false
		}
		if encoding == nil {
			encoding = codec.Encode(c.buildProposal(latest, enrolled, blocked, deadline))
		}
		return register.Value{Head: encoding}, true
	}, func(committed register.Value, err error) { t.adoptProposalRegister(r, c, committed, err, timing) })
}

// commitProposal writes the consents and the final list of disputed relays to the log of the proposal's register, unless it has one. A
// pending proposal with that list needs no further consent, and every node signs the same bytes.
func (t *Tally) commitProposal(r *round, timing ledger.Timing) {
	c := r.collection
	p := r.coordinator.pending
	isApproved := p.isApproved
	approval := c.encodeApproval(p)
	c.proposal.Update(func(current register.Value) (register.Value, bool) {
		if !isApproved || len(current.ReadLog()) > 0 || len(current.Head) > 0 && !bytes.Equal(current.Head, p.encoding) {
			return current, false
		}
		return register.Value{Head: p.encoding}.Append(approval), true
	}, func(committed register.Value, err error) { t.adoptProposalRegister(r, c, committed, err, timing) })
}

// adoptProposalRegister ends an update of the proposal's register, and signs its pending proposal if that is approved.
func (t *Tally) adoptProposalRegister(r *round, c *collection, committed register.Value, err error, timing ledger.Timing) {
	var pending *pendingProposal
	approval := committed.ReadLog()
	if len(committed.Head) > 0 {
		pending = c.newPendingProposal(committed.Head)
	}
	if len(approval) > 0 {
		proposal := *pending.proposal
		decoded, decodeErr := decodeApproval(approval)
		t.env.ExitOnError(decodeErr)
		proposal.Disputed = decoded.Disputed
		if len(decoded.Consents.Signatures) > 0 {
			c.round.AttachConsents(t.env.Key, &proposal, decoded.Consents)
		}
		c.round.SignProposal(t.env.Key, &proposal)
		t.env.Logger.Info("proposing the included set", "round", c.round.ID, "included", len(proposal.Enrollments)/len(codec.Digest{}), "listed", len(c.relays))
		if withheld := c.round.SelectWithheldRoles(c.roster.Roster, proposal.Inclusions); withheld != "" {
			t.env.Logger.Warn("withholding the roles that have too few included relays or overlap another role", "round", c.round.ID, "roles", withheld)
		}
		t.ledger.Propose(c.round.ID, &proposal)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := &r.coordinator; r.collection == c {
		state.update.End(t.env, err, timing.SyncInterval)
		if pending != nil && (state.pending == nil || !bytes.Equal(state.pending.encoding, pending.encoding)) {
			state.pending = pending
		}
		state.hasRegisterBallot, r.closing.isActive = true, r.closing.isActive || len(approval) > 0
	}
	t.env.Wake()
}

// buildProposal returns the unsigned proposal for a snapshot of closed shards. deadline is zero if another node or run
// has closed them.
func (c *collection) buildProposal(closed *snapshot, flags []relayFlags, blocked []identity.PublicKey, deadline time.Time) *protocol.Proposal {
	if deadline.IsZero() {
		deadline = findLatest(closed.start, c.round.GetReportDeadline())
	}
	inclusions := make([]protocol.Inclusion, len(closed.inclusions))
	for index, inclusion := range closed.inclusions {
		if inclusion != protocol.Included && slices.Contains(blocked, c.roster.Relays[index].PublicKey) {
			inclusion = protocol.Blocked
		} else if inclusion == protocol.NotEnrolled && flags[index]&flagEnrolled != 0 {
			inclusion = protocol.NoReport
		} else if inclusion == protocol.Conflicted && !hasSentEnrollment(flags[index]) {
			// A relay that has missed the round sends a notice although no other run may exist.
			inclusion = protocol.NotEnrolled
		}
		if inclusion > c.round.GetMaxInclusion() {
			inclusion = protocol.NoReport
		}
		inclusions[index] = inclusion
	}
	sum := vector.New(c.round.Shape)
	sum.Add(closed.sum)
	getSeed := c.env.DrawNoiseSeed
	if getSeed == nil {
		getSeed = func(protocol.RoundID) [32]byte { return c.round.DeriveTallyNoiseSeed(c.env.Key, closed.reports) }
	}
	c.round.AddTallyNoise(c.roster.Roster, inclusions, sum, getSeed)
	return &protocol.Proposal{Descriptor: c.round.Digest, Deadline: deadline.UnixMilli(), Inclusions: inclusions, Disputed: closed.disputed, Enrollments: closed.enrollments, MaskedSum: sum.Bytes()}
}

package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxInventoryCount bounds the memory for a peer that announces invented rounds. It is 700 years of daily rounds.
const maxInventoryCount = 1 << 18

// Step checks a newly installed network file, polls each other node for its inventories, and fetches the evidence that
// they show to be missing. alarm has the time of GetEnvironment.
func (l *Ledger) Step(alarm *node.Alarm) {
	l.updateGenerations()
	l.saveRecordCacheIfDue()
	for _, evidence := range l.stepPeers(alarm) {
		_ = l.Merge(evidence) // It fails only if the network file has just moved the round.
	}
}

// stepPeers returns this collector's new observations.
func (l *Ledger) stepPeers(alarm *node.Alarm) []*protocol.Evidence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updatePeers(alarm.Now)
	l.updateQueueDelay()
	l.updateRanges()
	l.stepReads(alarm)
	timing := l.computeTiming()
	for _, p := range l.peers {
		if p.sync.LastError != nil && p.LastContact.After(alarm.Now) {
			// The agreed time has stepped back, and no answer will replace LastContact.
			p.LastContact = alarm.Now
		}
		needsClockSample := l.clock.NeedsSample(&p.samples)
		isDue := p.isSyncRequested || needsClockSample || p.nextSync.After(alarm.Now.Add(timing.SyncInterval+p.computePollDelay(timing))) || alarm.PollDeadline(p.nextSync)
		if isDue && p.sync.Begin(alarm) {
			l.requestInventories(p, timing)
		}
		l.startFetches(p, alarm, timing)
	}
	l.fetchRosterInUse(alarm, timing)
	l.resolveVerifications(alarm)
	l.hedgeCalls(alarm)
	l.updateGaps(l.clock.ReadConfirmed())
	l.saveGapsIfDue()
	l.dropAbandonedEntries(l.clock.ReadConfirmed())
	return l.updateObservations(alarm)
}

// announceChange makes the siblings fetch at once, because any of them may get the next request about the change.
func (l *Ledger) announceChange() {
	for _, p := range l.listSiblings() {
		p.isSyncRequested, p.lacksAnnouncement = true, true
	}
}

func (l *Ledger) requestInventories(p *peer, timing Timing) {
	files := []approval.Version{l.usages[approval.Measurement].Version, l.usages[approval.Roster].Version}
	request := &protocol.SyncRequest{Cursor: p.cursor, Files: files, KnownStatus: p.known.getStatusID()}
	sequence := l.sequence
	if own := (protocol.CollectorMembership{Collector: l.key, Membership: l.findMembership(l.key)}); own.Membership != nil && !p.known.hasMembership(own) {
		request.Membership = &own
	}
	if p.PublicKey == l.key {
		request.Sibling = new(l.GetRun())
		request.HasChange = p.lacksAnnouncement
		request.EscrowKeys = p.Keeper.EscrowKeys.ComputeDigest()
	}
	knownEscrowKeys := p.Keeper.EscrowKeys
	claims := slices.Clone(p.holder.claims)
	p.isSyncRequested, p.lacksAnnouncement = false, false
	poll := l.clock.BeginPoll()
	l.pollCount++
	p.pollNumber = l.pollCount
	answer := pollAnswer{sentAt: poll.SentAt, number: l.pollCount}
	node.Request(l.env, p.Collector, request, timing.SyncTimeout, func(response *protocol.SyncResponse, err error) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		defer l.updateQueueDelay()
		if err == nil {
			response = p.known.restoreKnownState(request, response, knownEscrowKeys)
			p.QueueDelay = p.delayMeter.recordPoll(l.env.GetUptime()-poll.SentAt, p.QueueDelay)
		}
		// The answer of another slot would refute the run that holds this one, and stop it.
		if err == nil && request.Sibling != nil && response.Run.Slot != p.Slot {
			err = fmt.Errorf("the node at that address has node_index %d", response.Run.Slot)
		}
		wasReachable := p.isReachable(l.env.Now(), timing)
		if err != nil && p.sync.LastError == nil {
			l.env.Logger.Warn("collector is unreachable", "collector", p.Name, "address", p.Address, "error", err)
		} else if err == nil && p.sync.LastError != nil {
			l.env.Logger.Info("collector is reachable", "collector", p.Name, "address", p.Address)
		}
		p.endedPollNumber = answer.number
		p.sync.End(l.env, err, l.chooseMaxRetryDelay(p, timing))
		if err != nil {
			// After a pause of this node, the outcome of a poll arrives later than its timeout.
			delay := max(l.env.GetUptime()-poll.SentAt-timing.SyncTimeout, 0)
			p.samples.RecordFailure(poll)
			p.failedAt = l.env.Now().Add(-delay)
			p.nextSync = time.Time{}
			p.known.memberships = nil
			l.updateClock()
			return
		}
		p.ClockOffset = l.clock.RecordAnswer(&p.samples, poll, response.Time)
		// The peer must not vote for its collector alone if the same answer shows that there are other nodes.
		l.adoptMemberships(p.PublicKey == l.key, response.Memberships...)
		l.adoptBlockLists(response.BlockLists...)
		if !l.arePeersCurrent {
			l.updatePeers(l.env.Now())
		}
		l.updateClock()
		if request.Sibling != nil && p.holder.recordAnswer(claims, response) {
			// A restart between two polls is an outage too.
			p.ReachableSince = l.env.Now()
		}
		if request.Cursor != p.cursor {
			return
		}
		now := l.env.Now()
		if !wasReachable || p.ReachableSince.After(now) {
			p.ReachableSince = now
		}
		p.Shortfalls = response.Shortfalls
		p.Audits = response.Audits
		p.Keeper = response.Keeper
		p.RequestSequence = sequence
		p.ReachesNoSibling = response.ReachesNoSibling
		// All collectors poll at the same times, so each wakes once for all of its exchanges. Those times lie halfway
		// between the multiples of the interval, on which a round's deadlines fall.
		p.LastContact, p.nextSync = now, now.Round(timing.SyncInterval).Add(timing.SyncInterval/2+p.computePollDelay(timing))
		l.adoptWitnesses(response.Witnesses)
		l.recordInventories(p, response, wasReachable)
		if !response.IsRateLimited {
			answer.History = response.History
			answer.Complete = limitRanges(response.History.Complete)
			answer.Searched = limitRanges(response.History.Searched)
			answer.hasUnknownGeneration = p.hasUnknownGeneration
			p.latestAnswer = answer
		}
	})
}

// chooseMaxRetryDelay is longer for a former collector, which has probably stopped for good.
func (l *Ledger) chooseMaxRetryDelay(p *peer, timing Timing) time.Duration {
	if l.isAuthorized(p.PublicKey) {
		return timing.SyncInterval
	}
	return timing.SyncTimeout
}

func (l *Ledger) recordInventories(p *peer, response *protocol.SyncResponse, wasReachable bool) {
	wasReachable = wasReachable && !p.isRateLimited
	p.isRateLimited = response.IsRateLimited
	if p.isRateLimited {
		return
	}
	if response.Cursor.Incarnation != p.cursor.Incarnation {
		// The response is complete, and the peer may have lost what it held before.
		clear(p.inventories)
		clear(p.answeredInventories)
		p.pending = nil
		p.unfetched = nil
		p.fetchedAnswer = pollAnswer{}
		// The previous process may never answer, and the polls no longer show that.
		for index := range p.fetches {
			p.fetches[index].isAbandoned = true
		}
	}
	p.cursor = response.Cursor
	isInForce := func(generation *network.Generation) bool { return generation.ComputeDigest() == response.Generation }
	p.hasUnknownGeneration = response.Generation != codec.Digest{} && !slices.ContainsFunc(l.GetGenerations(), isInForce)
	for _, inventory := range response.Inventories {
		if len(p.inventories) >= maxInventoryCount {
			break
		}
		p.inventories[inventory.Times.ID] = inventory
		delete(p.answeredInventories, inventory.Times.ID)
		if l.lacksEvidence(inventory) {
			p.pending = append(p.pending, inventory.Times.ID)
		}
	}
	slices.Sort(p.pending)
	p.pending = slices.Compact(p.pending)
	if !p.isSynced {
		p.isSynced = true
		p.backlog = slices.Clone(p.pending)
	}
	for _, id := range p.pending {
		if !wasReachable {
			p.pendingSince[id] = time.Time{}
		} else if _, isKnown := p.pendingSince[id]; !isKnown {
			p.pendingSince[id] = p.LastContact
		}
	}
	isFetched := func(id protocol.RoundID) bool { return !p.isPending(id) }
	p.backlog = slices.DeleteFunc(p.backlog, isFetched)
	maps.DeleteFunc(p.pendingSince, func(id protocol.RoundID, _ time.Time) bool { return isFetched(id) })
}

// SetAuditInventory sets what the answers to siblings say of this node's audit records.
func (l *Ledger) SetAuditInventory(inventory protocol.AuditInventory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.auditInventory = inventory
}

// HandleSync answers a SyncRequest. The caller adds its approvals, and a keeper its round keys, and then calls OmitKnownState.
func (l *Ledger) HandleSync(request *protocol.SyncRequest) *protocol.SyncResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.Membership != nil {
		l.adoptMemberships(false, *request.Membership)
	}
	response := &protocol.SyncResponse{
		Cursor:     protocol.SyncCursor{Incarnation: l.incarnation, Sequence: l.sequence},
		Time:       l.clock.Runtime.Now().UnixMilli(),
		Generation: l.getGeneration().ComputeDigest(),
		History:    l.history.History,
	}
	siblings := l.listSiblings()
	response.ReachesNoSibling = len(siblings) > 0 && !slices.ContainsFunc(siblings, func(p *peer) bool { return p.sync.LastError == nil })
	if sibling := request.Sibling; sibling != nil {
		refusal := l.checkSibling(*sibling, true)
		response.Run = l.GetRun().ConcealSecret()
		response.Audits = l.auditInventory
		response.IsSuperseded = refusal != nil && refusal.Code == protocol.Conflict
		for _, p := range siblings {
			if request.HasChange && p.Slot == sibling.Slot {
				p.isSyncRequested = true
				l.env.Wake()
			}
		}
	}
	if request.Cursor == response.Cursor {
		response.Witnesses = l.selectWitnesses(request.Files)
		return response
	}
	response.Memberships = l.memberships
	response.BlockLists = l.blockLists.listChangedSince(request.Cursor, l.incarnation)
	for _, entry := range l.entries {
		if request.Cursor.Incarnation != l.incarnation || entry.sequence > request.Cursor.Sequence {
			response.Inventories = append(response.Inventories, entry.Inventory)
		}
	}
	return response
}

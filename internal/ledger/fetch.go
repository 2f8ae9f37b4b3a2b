package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// startFetches uses only the first slot of a peer that fails to answer. A fetch of low priority keeps its slot while it
// waits, so it never takes the last one.
func (l *Ledger) startFetches(p *peer, alarm *node.Alarm, timing Timing) {
	for index := range p.fetches {
		id, found := l.choosePending(p)
		if !found || index > 0 && (!p.isResponsive() || p.fetches[0].LastError != nil) {
			return
		}
		if l.isLowPriorityFetch(p, id) && (index == len(p.fetches)-1 || !l.pollLowPriorityLimit(p, alarm)) {
			return
		}
		if slot := &p.fetches[index]; slot.Begin(alarm) {
			l.requestEvidence(p, slot, id, timing)
		}
	}
}

// maxLowPriorityTransferCount leaves most of a slow link to the open rounds, which a node with an empty disk must join.
const maxLowPriorityTransferCount = 2

// pollLowPriorityLimit reports whether p may get a fetch of low priority. The transfers are from different peers, and one without
// progress for hedgeDelay does not count, so that no slow peer delays the whole history.
func (l *Ledger) pollLowPriorityLimit(p *peer, alarm *node.Alarm) bool {
	transferCount := 0
	for _, other := range l.peers {
		for index := range other.fetches {
			slot := &other.fetches[index]
			if !slot.IsRunning() || !slot.isLowPriority {
				continue
			}
			idleTime := l.env.GetUptime() - slot.sentAt
			if l.env.GetProgressAge != nil {
				if age, isKnown := l.env.GetProgressAge(other.Collector); isKnown {
					idleTime = min(idleTime, age)
				}
			}
			if alarm.PollDeadline(alarm.Now.Add(hedgeDelay - idleTime)) {
				continue
			}
			if transferCount++; other == p || transferCount == maxLowPriorityTransferCount {
				return false
			}
		}
	}
	return true
}

// isLowPriorityFetch reports whether round id is new to the ledger and decided at p, while a later round is closing.
// Such rounds are stored one at a time, because the closing round's writes would queue behind theirs.
// See journal/catch-up-priority.md.
func (l *Ledger) isLowPriorityFetch(p *peer, id protocol.RoundID) bool {
	isDecided := func(inventory protocol.Inventory) bool { return inventory.HasResult() || inventory.Aborts != 0 }
	if !isDecided(p.inventories[id]) || l.findEntry(id) != nil {
		return false
	}
	now := l.env.Now()
	isClosing := func(times protocol.Times) bool {
		return times.ID > id && !now.Before(times.GetEndTime()) && now.Before(times.GetExpiryTime())
	}
	// The closing round may still be on its way.
	index, _ := slices.BinarySearch(p.pending, id)
	return slices.ContainsFunc(l.open, func(entry *Entry) bool { return isClosing(entry.Times) }) ||
		slices.ContainsFunc(p.pending[index:], func(later protocol.RoundID) bool {
			return !isDecided(p.inventories[later]) && isClosing(p.inventories[later].Times)
		})
}

// IsFetchingNewRound reports whether the ledger lacks round id, and is fetching it from a peer that answers its polls.
func (l *Ledger) IsFetchingNewRound(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findEntry(id) == nil && slices.ContainsFunc(l.peers, func(p *peer) bool { return p.isFetching(id) && p.isResponsive() })
}

// isFetchingResult reports whether a peer that answers its polls has announced the result of round id, and evidence that the ledger lacks.
func (l *Ledger) isFetchingResult(id protocol.RoundID) bool {
	return slices.ContainsFunc(l.peers, func(p *peer) bool { return p.sync.LastError == nil && p.isPending(id) && p.inventories[id].HasResult() })
}

func (l *Ledger) lacksEvidence(remote protocol.Inventory) bool {
	if entry := l.findEntry(remote.Times.ID); entry != nil {
		return entry.Inventory.Lacks(remote, entry.Scope)
	}
	return remote.HasDescriptor() || remote.HasResult()
}

// choosePending returns the latest round to fetch from p that is not being fetched from any peer.
func (l *Ledger) choosePending(p *peer) (protocol.RoundID, bool) {
	for index := len(p.pending) - 1; index >= 0; index-- {
		if id := p.pending[index]; !l.lacksEvidence(p.inventories[id]) {
			p.removePending(id)
		} else if !l.isBlockedByRunningFetch(p, id) && !l.isExpectedFromSibling(p, id) {
			return id, true
		}
	}
	return 0, false
}

// isExpectedFromSibling reports whether the fetch of a new proposal or result from p, a node of another collector, must wait. The tally
// sends those to one node of each keeper, and every other node would otherwise fetch them over the link of the first that announces them.
func (l *Ledger) isExpectedFromSibling(p *peer, id protocol.RoundID) bool {
	entry := l.findEntry(id)
	if entry == nil || !entry.NeedsMasks() || p.PublicKey == l.key || !entry.Network.HasCollector(l.key) {
		return false
	}
	remote := p.inventories[id]
	hasVector := remote.HasResult() || remote.Aborts == 0 && entry.Inventory.LacksProposal(remote, entry.GetAllKeepers())
	isNew := l.env.Now().Sub(p.pendingSince[id]).Abs() < l.computeTiming().SyncTimeout
	hasSilentSource := slices.ContainsFunc(l.listSiblings(), func(sibling *peer) bool {
		return sibling.isFetching(id) && sibling.inventories[id].HasResult() && l.isSilent(sibling)
	})
	return hasVector && isNew && !hasSilentSource && len(l.listReachableNodes(l.key)) > 0
}

// isSilent reports whether the poll of p is overdue, and no transfer with p has advanced for as long.
func (l *Ledger) isSilent(p *peer) bool {
	if l.env.GetProgressAge == nil || !p.isPollOverdue(l.env.Now()) {
		return false
	}
	age, isKnown := l.env.GetProgressAge(p.Collector)
	return !isKnown || age >= hedgeDelay
}

// dropFetchedRounds shortens p.pending from its end while the ledger has the evidence, and reports whether it is then empty.
func (l *Ledger) dropFetchedRounds(p *peer) (isEmpty bool) {
	for _, id := range slices.Backward(p.pending) {
		if l.lacksEvidence(p.inventories[id]) {
			return false
		}
		p.removePending(id)
	}
	return true
}

// maxResultFetchCount limits the copies of one result that are in transit at once.
const maxResultFetchCount = 2

// isBlockedByRunningFetch reports whether a fetch of round id from p must wait for one that is running. A peer that has
// stopped answering must not delay a round that others can supply. But a result is so large that its own transfer delays
// the peer's polls, and each further copy slows the others, so it counts while it advances.
func (l *Ledger) isBlockedByRunningFetch(p *peer, id protocol.RoundID) bool {
	now := l.env.Now()
	lacksResult := !l.getInventory(id).HasResult()
	resultFetchCount := 0
	for _, other := range l.peers {
		if !other.isFetching(id) {
			continue
		}
		isLate := other.isPollOverdue(now)
		if lacksResult && other.inventories[id].HasResult() {
			resultFetchCount++
			isLate = l.isSilent(other)
		}
		// If the poll of p is overdue too, this node's link may be full.
		if other == p || other.isResponsive() && (!isLate || p.isPollOverdue(now)) {
			return true
		}
	}
	return resultFetchCount >= maxResultFetchCount
}

func (l *Ledger) requestEvidence(p *peer, slot *fetch, id protocol.RoundID, timing Timing) {
	local := l.getInventory(id)
	remote := p.inventories[id]
	isLowPriority := l.isLowPriorityFetch(p, id)
	slot.round = id
	slot.isAbandoned = false
	slot.isLowPriority = isLowPriority
	slot.sentAt = l.env.GetUptime()
	node.Request(l.env, p.Collector, &protocol.FetchRequest{Inventory: local}, timing.RequestTimeout, func(evidence *protocol.Evidence, err error) {
		if err == nil {
			if isLowPriority {
				l.historyMutex.Lock()
				defer l.historyMutex.Unlock()
			}
			if mergeErr := l.Merge(evidence); mergeErr != nil {
				l.env.Logger.Warn("collector sent invalid evidence", "collector", p.Name, "round", id, "error", mergeErr)
			}
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		slot.End(l.env, err, timing.SyncInterval)
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal.RetryAfter > 0 {
			p.LinkBusyAt = l.env.Now()
		}
		// An answer that changes nothing will not improve until the peer's inventory does.
		if err == nil && l.getInventory(id) == local && p.inventories[id] == remote {
			p.removePending(id)
			if remote.HasResult() && !local.HasResult() {
				// The peer may just have found that it has lost the result. Only its next answer says what it still witnesses.
				p.latestAnswer = p.fetchedAnswer
			}
			if l.findEntry(id) == nil && remote.HasResult() {
				p.unfetched = limitRanges(p.unfetched.Union(getPeriod(remote.Times)))
			}
		}
	})
}

// HandleFetch answers a FetchRequest.
func (l *Ledger) HandleFetch(request *protocol.FetchRequest) *protocol.Evidence {
	if request.Roster != (codec.Digest{}) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return &protocol.Evidence{Roster: cmp.Or(l.findLoadedRoster(request.Roster), new(node.Roster)).Roster}
	}
	_, evidence := l.Answer(request.Inventory)
	return &evidence
}

package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// startFetches uses only the first slot of a peer that fails to answer.
func (l *Ledger) startFetches(p *peer, alarm *node.Alarm, timing Timing) {
	for index := range p.fetches {
		id, found := l.choosePending(p)
		if !found || index > 0 && !p.isResponsive() {
			return
		}
		isHistory := l.isHistory(p, id)
		if isHistory && l.mustDeferHistory(alarm.Now) {
			return
		}
		if slot := &p.fetches[index]; slot.Begin(alarm) {
			slot.round, slot.isHistory = id, isHistory
			if isHistory {
				l.historyFetchCount++
			}
			l.requestEvidence(p, slot, timing)
		}
	}
}

// isHistory reports whether p shows a result or an abort vote for a round that the ledger does not know.
func (l *Ledger) isHistory(p *peer, id protocol.RoundID) bool {
	outline := p.outlines[id]
	return (outline.HasResult() || outline.Aborts != 0) && l.findEntry(id) == nil
}

// mustDeferHistory limits history to one fetch at a time while a round is closing, or an open one is being fetched.
// Their writes would otherwise queue behind those of the history. See journal/catch-up-priority.md.
func (l *Ledger) mustDeferHistory(now time.Time) bool {
	isFetchingHistory, isFetchingOpen := false, false
	for _, p := range l.peers {
		for _, slot := range p.fetches {
			if slot.IsRunning() && p.isResponsive() {
				isFetchingHistory, isFetchingOpen = isFetchingHistory || slot.isHistory, isFetchingOpen || !slot.isHistory
			}
		}
	}
	isClosing := func(entry *Entry) bool {
		return !now.Before(entry.Times.EndTime()) && now.Before(entry.Times.ExpiryTime())
	}
	return isFetchingHistory && (isFetchingOpen || slices.ContainsFunc(l.open, isClosing))
}

func (l *Ledger) lacksEvidence(remote protocol.Outline) bool {
	if entry := l.findEntry(remote.Times.ID); entry != nil {
		return entry.Outline.Lacks(remote, entry.Scope)
	}
	return remote.HasDescriptor() || remote.HasResult()
}

// choosePending returns the latest round to fetch from p that is not being fetched from any peer.
func (l *Ledger) choosePending(p *peer) (protocol.RoundID, bool) {
	for index := len(p.pending) - 1; index >= 0; index-- {
		id := p.pending[index]
		// A peer that has stopped answering must not delay a round that others can supply.
		isFetching := func(other *peer) bool { return other.isFetching(id) && (other == p || other.isResponsive()) }
		if !l.lacksEvidence(p.outlines[id]) {
			p.removePending(id)
		} else if !slices.ContainsFunc(l.peers, isFetching) {
			return id, true
		}
	}
	return 0, false
}

func (l *Ledger) requestEvidence(p *peer, slot *fetch, timing Timing) {
	id := slot.round
	local, remote := l.getOutline(id), p.outlines[id]
	node.Request(l.env, p.Collector, &protocol.FetchRequest{Outline: local}, timing.RequestTimeout, func(evidence *protocol.Evidence, err error) {
		if err == nil {
			if mergeErr := l.Merge(evidence); mergeErr != nil {
				l.env.Logger.Warn("collector sent invalid evidence", "collector", p.Name, "round", id, "error", mergeErr)
			}
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		slot.End(l.env, err, timing.SyncInterval)
		// An answer that changes nothing will not improve until the peer's outline does.
		if err == nil && l.getOutline(id) == local && p.outlines[id] == remote {
			p.removePending(id)
		}
	})
}

// HandleFetch answers a FetchRequest.
func (l *Ledger) HandleFetch(request *protocol.FetchRequest) *protocol.Evidence {
	_, evidence := l.Answer(request.Outline)
	return &evidence
}

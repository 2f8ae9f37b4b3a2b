package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxOutlineCount bounds the memory for a peer that announces invented rounds. It is 700 years of daily rounds.
const maxOutlineCount = 1 << 18

// Step checks a newly installed network file, polls each other collector for its outlines, and fetches the evidence that they show to be missing.
func (l *Ledger) Step(alarm *node.Alarm) {
	l.updateChain()
	l.saveRecordCacheIfDue()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updatePeers(alarm.Now)
	timing := l.computeTiming()
	l.updateRunningSince(alarm.Now, timing)
	for _, p := range l.peers {
		if p.nextSync.After(alarm.Now.Add(timing.SyncInterval)) {
			p.nextSync = alarm.Now
		}
		if alarm.IsDue(p.nextSync) && p.sync.Begin(alarm) {
			l.requestOutlines(p, timing)
		}
		l.startFetches(p, alarm, timing)
	}
}

func (l *Ledger) requestOutlines(p *peer, timing Timing) {
	request, sent, sequence := &protocol.SyncRequest{Cursor: p.cursor}, l.env.Now(), l.sequence
	node.Request(l.env, p.Collector, request, timing.SyncTimeout, func(response *protocol.SyncResponse, err error) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		now := l.env.Now()
		wasReachable := p.isReachable(now, timing)
		if err != nil && p.sync.LastError == nil {
			l.env.Logger.Warn("collector is unreachable", "collector", p.Name, "error", err)
		} else if err == nil && p.sync.LastError != nil {
			l.env.Logger.Info("collector is reachable", "collector", p.Name)
		}
		p.sync.End(l.env, err, timing.SyncInterval)
		if err != nil || request.Cursor != p.cursor {
			return
		}
		if !wasReachable {
			p.ReachableSince = now
		}
		if !wasReachable || now.Sub(p.LastContact).Abs() > timing.SyncTimeout/2 {
			p.promptSince = now
		}
		peerTime := time.UnixMilli(response.Time)
		p.ClockOffset = max(peerTime.Sub(now), 0) + min(peerTime.Sub(sent), 0)
		p.Keeper, p.RequestSequence = response.Keeper, sequence
		// All collectors poll at the same times, so each wakes once for all of its exchanges. Those times lie halfway
		// between the multiples of the interval, on which a round's deadlines fall.
		p.LastContact, p.nextSync = now, now.Round(timing.SyncInterval).Add(timing.SyncInterval/2)
		l.recordOutlines(p, response)
	})
}

func (l *Ledger) recordOutlines(p *peer, response *protocol.SyncResponse) {
	if response.Cursor.Incarnation != p.cursor.Incarnation {
		// The response is complete, and the peer may have lost what it held before.
		clear(p.outlines)
		p.pending = nil
	}
	p.cursor = response.Cursor
	for _, outline := range response.Outlines {
		if len(p.outlines) >= maxOutlineCount {
			break
		}
		p.outlines[outline.Times.ID] = outline
		if l.lacksEvidence(outline) {
			p.pending = append(p.pending, outline.Times.ID)
		}
	}
	slices.Sort(p.pending)
	p.pending = slices.Compact(p.pending)
	if !p.isSynced {
		p.isSynced, p.backlog = true, slices.Clone(p.pending)
	}
	p.backlog = slices.DeleteFunc(p.backlog, func(id protocol.RoundID) bool {
		_, isPending := slices.BinarySearch(p.pending, id)
		return !isPending
	})
}

// HandleSync answers a SyncRequest. The caller adds its keeper status, if it has one.
func (l *Ledger) HandleSync(request *protocol.SyncRequest) *protocol.SyncResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := &protocol.SyncResponse{
		Cursor: protocol.SyncCursor{Incarnation: l.incarnation, Sequence: l.sequence},
		Time:   l.env.Now().UnixMilli(),
	}
	if request.Cursor == response.Cursor {
		return response
	}
	for _, entry := range l.entries {
		if request.Cursor.Incarnation != l.incarnation || entry.sequence > request.Cursor.Sequence {
			response.Outlines = append(response.Outlines, entry.Outline)
		}
	}
	return response
}

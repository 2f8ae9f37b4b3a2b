package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxFormerRequestSize holds a SyncRequest with a membership.
	maxFormerRequestSize = 16 << 10
	// maxFormerReadCount lets three nodes each poll and fill their fetch slots once per SyncInterval.
	maxFormerReadCount = network.ReplicaCount * (1 + maxFetchesPerPeer)
)

// boundTime returns the time by which generations end. Only the collectors of the present generation can outvote a
// clock that is ahead, so an unconfirmed time counts no further than a confirmed one or the evidence has reached.
func (l *Ledger) boundTime(now time.Time) time.Time {
	if l.clock.WasConfirmed() {
		l.confirmedTime = now
	}
	if len(l.entries) == 0 {
		return now
	}
	index := len(l.entries) - 1
	for index > 0 && !l.entries[index].IsPublished() {
		index--
	}
	limit := slices.MaxFunc([]time.Time{l.confirmedTime, l.entries[index].ID.Time()}, time.Time.Compare)
	return slices.MinFunc([]time.Time{now, limit}, time.Time.Compare)
}

// listActiveGenerations returns the generations that have rounds to come or to close, which can be after the expiry. They
// begin no later than the first period for which a collector has yet to answer.
func (l *Ledger) listActiveGenerations(now time.Time) network.Generations {
	start := l.boundTime(now).Unix()
	if unsearched := protocol.NewRange(l.GetGenerations()[0].Start, start).Subtract(l.history.Searched); len(unsearched) > 0 {
		start = unsearched[0].Start
	}
	return l.listGenerationsFrom(start, 0)
}

// listUnexpiredGenerations omits the active generations whose rounds have all expired. Their collectors may be gone
// for good, so they neither vote on the time nor count as unreachable.
func (l *Ledger) listUnexpiredGenerations(now time.Time) network.Generations {
	seconds := l.boundTime(now).Unix()
	return l.listGenerationsFrom(seconds, seconds)
}

// listGenerationsFrom starts with the generation at the Unix time start, or with that of an earlier open round that
// expires at or after minExpiry.
func (l *Ledger) listGenerationsFrom(start, minExpiry int64) network.Generations {
	if index := slices.IndexFunc(l.open, func(entry *Entry) bool { return entry.Times.Expiry >= minExpiry }); index >= 0 {
		start = min(start, int64(l.open[index].ID))
	}
	generations := l.GetGenerations()
	return generations[slices.Index(generations, generations.FindByRoundStart(start)):]
}

func hasCollector(generations network.Generations, key identity.PublicKey) bool {
	return slices.ContainsFunc(generations, func(generation *network.Generation) bool { return generation.HasCollector(key) })
}

// IsCollector reports whether key is this collector's, or belongs to a generation that has a round to come or a last one
// that has not expired. Removing or re-keying a collector thus revokes its key. Only a tally makes more than reads to
// close an expired round, so it stays admitted until its rounds have outcomes.
func (l *Ledger) IsCollector(key identity.PublicKey) bool {
	// A relay's request takes no lock.
	if !l.wasCollector(key) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isAuthorized(key)
}

func (l *Ledger) wasCollector(key identity.PublicKey) bool {
	return hasCollector(l.GetGenerations(), key)
}

// isAuthorized is IsCollector for a caller that holds the mutex.
func (l *Ledger) isAuthorized(key identity.PublicKey) bool {
	generations := l.GetGenerations()
	for index, generation := range slices.Backward(generations) {
		if !generation.HasCollector(key) {
			continue
		}
		if index == len(generations)-1 || key == l.key {
			return true
		}
		end := generations[index+1].Start
		if next, _ := searchEntries(l.entries, protocol.RoundID(end)); next > 0 {
			end = max(end, l.entries[next-1].Times.Expiry)
		}
		return l.boundTime(l.env.Now()).Unix() < end || slices.ContainsFunc(l.open, func(entry *Entry) bool { return entry.Network.Tally.PublicKey == key })
	}
	return false
}

// GetFormerCollectorLimit is node.Server.GetRequestLimit for a key for which IsCollector does not hold.
func (l *Ledger) GetFormerCollectorLimit(key identity.PublicKey) int {
	if l.wasCollector(key) {
		return maxFormerRequestSize
	}
	return 0
}

// readQuota counts the requests of one former collector since the uptime start.
type readQuota struct {
	start time.Duration
	count int
}

// takeReadQuota reports whether key has made at most maxFormerReadCount requests in the present SyncInterval.
func (l *Ledger) takeReadQuota(key identity.PublicKey) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	quota := l.readQuotas[key]
	uptime := l.env.GetUptime()
	if uptime-quota.start >= l.computeTiming().SyncInterval {
		quota = readQuota{start: uptime}
	}
	quota.count++
	l.readQuotas[key] = quota
	return quota.count <= maxFormerReadCount
}

// AnswerFormerCollector answers a key for which IsCollector does not hold. A former collector may read the public
// evidence within a quota, and can change nothing. It always gets the time, which a former tally needs in order to pass
// the successor on to relays that return late.
func (l *Ledger) AnswerFormerCollector(key identity.PublicKey, request protocol.Message) protocol.Message {
	if l.wasCollector(key) {
		switch request := request.(type) {
		case *protocol.SyncRequest:
			if !l.takeReadQuota(key) {
				return &protocol.SyncResponse{Cursor: request.Cursor, Time: l.clock.Runtime.Now().UnixMilli(), IsRateLimited: true}
			}
			return l.HandleSync(&protocol.SyncRequest{Cursor: request.Cursor})
		case *protocol.FetchRequest:
			if !l.takeReadQuota(key) {
				return protocol.Refuse(protocol.Unavailable, "former collector %s has exceeded its quota of requests", key)
			}
			return l.HandleFetch(request)
		}
	}
	return protocol.Refuse(protocol.Rejected, "key %s is not that of a collector", key)
}

package ledger

import (
	"slices"
	"time"
)

// A second attempt at a task shares the links of the first. So each wait that precedes one grows with the time that the polls
// spend in the queues of those links. See journal/slow-link-rules.md.

const (
	// queueDelayFactor is the ratio of the time by which a poll or a hedge is later to PeerStatus.QueueDelay.
	queueDelayFactor = 4
	// maxSkippedPollCount keeps the samples of the peers' clocks recent.
	maxSkippedPollCount = 2
	baselinePollCount   = 32
	// The waits for one node add up to about 60 queue delays. A delay counts for at most 1 / deadlineDivisor of the time until a
	// deadline, so they take about a quarter of that time.
	deadlineDivisor = 160
)

// queueDelayMeter derives PeerStatus.QueueDelay from the durations of the answered polls of one peer.
type queueDelayMeter struct {
	// durations has the latest baselinePollCount. The least stands for the path without a load, which can change.
	durations []time.Duration
}

// recordPoll returns the delay that follows delay. It needs two slow polls in a row, because one may span a pause or a handshake,
// and it falls by at most a quarter.
func (m *queueDelayMeter) recordPoll(duration, delay time.Duration) time.Duration {
	m.durations = append(m.durations[max(len(m.durations)+1-baselinePollCount, 0):], duration)
	return max(slices.Min(m.durations[max(len(m.durations)-2, 0):])-slices.Min(m.durations), delay*3/4)
}

// computePollDelay returns the whole intervals by which the next poll of p is later on a full link.
func (p *peer) computePollDelay(timing Timing) time.Duration {
	return min(queueDelayFactor*p.QueueDelay/timing.SyncInterval, maxSkippedPollCount) * timing.SyncInterval
}

// GetQueueDelay returns Timing.QueueDelay. It takes no lock.
func (l *Ledger) GetQueueDelay() time.Duration { return time.Duration(l.queueDelay.Load()) }

// LimitQueueDelay returns the part of delay that may lengthen the waits at now, if they must end before deadline.
func LimitQueueDelay(delay time.Duration, now, deadline time.Time) time.Duration {
	return min(delay, max(deadline.Sub(now), 0)/deadlineDivisor)
}

// limitByExpiries applies LimitQueueDelay for each open round that has not expired. The caller holds the mutex.
func (l *Ledger) limitByExpiries(delay time.Duration) time.Duration {
	now := l.env.Now()
	for _, entry := range l.open {
		if expiry := entry.Times.GetExpiryTime(); delay > 0 && expiry.After(now) {
			delay = LimitQueueDelay(delay, now, expiry)
		}
	}
	return delay
}

// updateQueueDelay follows the outcome of a poll, and begins each Step. The delay of this node's own link is part of every peer's,
// so no other collector can raise the result. The caller holds the mutex.
func (l *Ledger) updateQueueDelay() {
	var siblingDelay, ownDelay time.Duration
	isFirst := true
	for _, p := range l.peers {
		if p.sync.LastError != nil {
			continue
		}
		if p.PublicKey == l.key {
			siblingDelay = max(siblingDelay, p.QueueDelay)
		}
		if isFirst || p.QueueDelay < ownDelay {
			ownDelay = p.QueueDelay
		}
		isFirst = false
	}
	l.queueDelay.Store(int64(l.limitByExpiries(max(siblingDelay, ownDelay))))
}

// AddQueueDelay returns the time between two repetitions of a request, which is interval on idle links.
func (t Timing) AddQueueDelay(interval time.Duration) time.Duration {
	return interval + queueDelayFactor*t.QueueDelay
}

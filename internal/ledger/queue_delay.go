package ledger

import "time"

// A second attempt at a task shares the links of the first. So each wait that precedes one grows with the time that the polls
// spend in the queues of those links. See journal/slow-link-rules.md.

const (
	// queueDelayFactor is the ratio of the time by which a poll or a hedge is later to PeerStatus.QueueDelay.
	queueDelayFactor = 4
	// maxSkippedPollCount keeps the samples of the peers' clocks recent.
	maxSkippedPollCount = 2
)

// queueDelayMeter derives PeerStatus.QueueDelay from the durations of the answered polls of one peer.
type queueDelayMeter struct {
	// minDuration is that of the path without a load. Both are 0 before the first answer.
	minDuration, previousDuration time.Duration
}

// recordPoll returns the delay that follows delay. It needs two slow polls in a row, because one may span a pause or a handshake,
// and it falls by at most a quarter.
func (m *queueDelayMeter) recordPoll(duration, delay time.Duration) time.Duration {
	if m.previousDuration == 0 || duration < m.minDuration {
		m.minDuration = duration
	}
	delay = max(min(duration, m.previousDuration)-m.minDuration, delay*3/4)
	m.previousDuration = max(duration, 1)
	return delay
}

// computePollDelay returns the whole intervals by which the next poll of p is later on a full link.
func (p *peer) computePollDelay(timing Timing) time.Duration {
	return min(queueDelayFactor*p.QueueDelay/timing.SyncInterval, maxSkippedPollCount) * timing.SyncInterval
}

// GetQueueDelay returns Timing.QueueDelay. It takes no lock.
func (l *Ledger) GetQueueDelay() time.Duration { return time.Duration(l.queueDelay.Load()) }

// updateQueueDelay follows the outcome of a poll. The delay of this node's own link is part of every peer's, so no other collector
// can raise the result. The caller holds the mutex.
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
	l.queueDelay.Store(int64(max(siblingDelay, ownDelay)))
}

// AddQueueDelay returns the time between two repetitions of a request, which is interval on idle links.
func (t Timing) AddQueueDelay(interval time.Duration) time.Duration {
	return interval + queueDelayFactor*t.QueueDelay
}

package tally

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Transfers that share a slow link all end late. So the closing of a round precedes what can wait: the requests of later rounds to
// the same keeper, and fetches and descriptors. See journal/closing-priority.md.

const (
	// A transfer shows progress within progressDelay. A closing that ends sooner delays no fetch or descriptor.
	progressDelay = time.Second
	// priorityTimeout is the time without progress after which a request loses its priority. It allows for several retransmissions.
	priorityTimeout = 3 * time.Second
)

// priority is rebuilt by each Step, which takes the rounds in ascending order.
type priority struct {
	// busyKeepers lists those with which a request for the closing of an earlier round is in transfer.
	busyKeepers []identity.PublicKey
	// hasSlowClosing is set if the closing of an earlier round is slow and in transfer. isLinkBusy is its value after the latest Step.
	hasSlowClosing bool
	isLinkBusy     atomic.Bool
}

func (p *priority) isKeeperBusy(key identity.PublicKey) bool {
	return slices.Contains(p.busyKeepers, key)
}

// pollYieldTime reports whether the descriptor of round id may still wait for a closing. The enrollments need half of their window.
func pollYieldTime(alarm *node.Alarm, id protocol.RoundID, schedule measurement.Schedule) bool {
	return !alarm.PollDeadline(id.Time().Add(-schedule.EnrollWindow / 2))
}

// addPriority adds the running requests of a round's closing. Those that follow a failure have none, because they could repeat for ever.
func (t *Tally) addPriority(state *closing, entry *ledger.Entry, alarm *node.Alarm) {
	if state.startedAt.IsZero() || entry.IsClosed() {
		return
	}
	for keeperIndex, keeper := range entry.Network.Keepers {
		if retry := &state.retries[keeperIndex]; !retry.IsRunning() || retry.LastError != nil {
			continue
		}
		progressAt := t.findProgressTime(t.ledger.ListNodes(keeper.PublicKey), alarm.Now)
		state.transferTime = findLatest(state.transferTime, progressAt)
		if !alarm.PollElapsed(state.sentAt[keeperIndex], progressDelay) || !alarm.PollElapsed(progressAt, priorityTimeout) {
			t.priority.busyKeepers = append(t.priority.busyKeepers, keeper.PublicKey)
		}
	}
	if alarm.PollElapsed(state.startedAt, progressDelay) && !alarm.PollElapsed(state.transferTime, priorityTimeout) {
		t.priority.hasSlowClosing = true
	}
}

// findProgressTime returns when a large message between this node and one of peers was last in transfer, or zero.
func (t *Tally) findProgressTime(peers []ledger.PeerStatus, now time.Time) (latest time.Time) {
	if t.env.GetProgressAge == nil {
		return latest
	}
	for _, peer := range peers {
		if age, isKnown := t.env.GetProgressAge(peer.Collector); isKnown {
			latest = findLatest(latest, now.Add(-age))
		}
	}
	return latest
}

// answerFetch sets ledger.PeerStatus.LinkBusyAt at a sibling, which therefore does not take over.
func (t *Tally) answerFetch(request *protocol.FetchRequest) protocol.Message {
	if t.priority.isLinkBusy.Load() {
		refusal := protocol.Refuse(protocol.Unavailable, "this node's link is busy with the closing of a round")
		refusal.RetryAfter = busyDelay
		return refusal
	}
	return t.ledger.HandleFetch(request)
}

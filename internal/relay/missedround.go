package relay

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A run that has had no descriptor of a round until its end cannot enroll, so no keeper refuses it. But it began before that end, so
// any report of the round is a copy's, and lacks this run's events. It therefore sends a conflict notice without an enrollment.

// missedRound is an open round for which the relay owes that notice.
type missedRound struct {
	id           protocol.RoundID
	retry        node.Retry
	failureCount int
	isAnswered   bool
}

// updateMissedRounds takes the answer to a request of the machine's uptime sentAt.
func (r *Relay) updateMissedRounds(l *link, status *protocol.Status, sentAt int64) {
	if status.Time == 0 {
		return
	}
	// An earlier run may have reported a round that ended before this bound of the run's start.
	latestStart := status.Time - (sentAt - r.clock.start.Uptime)
	for _, listed := range status.Rounds {
		isUnheld := r.findRound(int64(listed.Round)) == nil && int64(listed.Round) >= r.history.ReportedUntil
		isKnown := slices.ContainsFunc(l.missedRounds, func(other *missedRound) bool { return other.id == listed.Round })
		if isUnheld && latestStart/1000 < listed.End && !listed.Conflicted && !isKnown {
			l.missedRounds = append(l.missedRounds[max(len(l.missedRounds)+1-protocol.MaxHeldRoundCount, 0):], &missedRound{id: listed.Round})
		}
	}
}

// submitMissedRounds tries the nodes in turn, because only the descriptor would name those of the relay's shard.
func (r *Relay) submitMissedRounds(l *link, alarm *node.Alarm) {
	hasHadSource := r.isBatchOnly() || len(r.lastHeartbeatAt) > 0
	for _, missed := range l.missedRounds {
		if missed.isAnswered || !hasHadSource || l.Address == "" || !missed.retry.Begin(alarm) {
			continue
		}
		addresses := l.ListAddresses()
		address := addresses[(max(slices.Index(addresses, l.Address), 0)+missed.failureCount)%len(addresses)]
		request := &protocol.ConflictNotice{Round: missed.id}
		node.Request(r.env, l.tally.WithAddress(address), request, minRequestTimeout, func(_ *protocol.Confirmation, err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			missed.isAnswered = err == nil || protocol.HasRefusalCode(err, protocol.Rejected)
			missed.failureCount++
			missed.retry.End(r.env, err, cmp.Or(l.RetryLimit, stepInterval))
		})
	}
}

package relay

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A run that does not hold a round cannot enroll, so no keeper refuses it. But if it began before the round's end, or gets frames of the
// round that no earlier run has received, any report of the round is a copy's and lacks events. It then sends a conflict notice.

// maxReceiptDelay is the time before a round's end, in milliseconds, from which a sender may still have frames that a report has.
const maxReceiptDelay = 2000

// missedRound is an open round that has ended, and that the relay does not hold.
type missedRound struct {
	id protocol.RoundID
	// end is in Unix milliseconds. endUptime is a lower bound of the machine's uptime at that time.
	end, endUptime int64
	retry          node.Retry
	failureCount   int
	isAnswered     bool
}

// updateMissedRounds takes the answer to a request of the machine's uptime sentAt.
func (r *Relay) updateMissedRounds(l *link, status *protocol.Status, sentAt int64) {
	if status.Time != 0 && len(r.links) > 0 && l == r.links[0] {
		r.unfenced.statusSentAt = max(r.unfenced.statusSentAt, sentAt)
	}
	for _, listed := range status.Rounds {
		isUnheld := r.findRound(int64(listed.Round)) == nil && int64(listed.Round) >= r.history.ReportedUntil
		if status.Time == 0 || listed.End == 0 || !isUnheld || listed.Conflicted {
			continue
		}
		end := listed.End * 1000
		endUptime := sentAt + end - status.Time
		if index := slices.IndexFunc(l.missedRounds, func(other *missedRound) bool { return other.id == listed.Round }); index >= 0 {
			l.missedRounds[index].endUptime = max(l.missedRounds[index].endUptime, endUptime)
		} else {
			kept := l.missedRounds[max(len(l.missedRounds)+1-protocol.MaxHeldRoundCount, 0):]
			l.missedRounds = append(kept, &missedRound{id: listed.Round, end: end, endUptime: endUptime})
		}
	}
}

// computeReceiptDelay returns 0 for a heartbeat 0, whose sender has had no receipt in that run.
func computeReceiptDelay(h coverage.Heartbeat) int64 { return maxReceiptDelay * min(h.Sequence, 1) }

func (r *Relay) owesNotice(missed *missedRound) bool {
	return !missed.isAnswered && (r.mayHaveEventsOf(missed) || r.overlapsSpan(r.unfenced.inherited, missed))
}

// mayHaveEventsOf reports whether this run has had a source in the round, or frames from before its end.
func (r *Relay) mayHaveEventsOf(missed *missedRound) bool {
	oldest := r.oldestHeartbeat
	delay := computeReceiptDelay(oldest)
	hasStartedBefore := r.precedesEnd(r.clock.start.Uptime, r.clock.startWallLead, missed)
	switch {
	case oldest.Run == "":
		return r.isBatchOnly() && hasStartedBefore
	case oldest.Instant.Boot != r.clock.start.Boot:
		return hasStartedBefore || oldest.Date+delay < missed.end
	}
	return hasStartedBefore || r.precedesEnd(oldest.Instant.Uptime+delay, oldest.Date-oldest.Instant.Uptime, missed)
}

// precedesEnd takes an uptime of this boot, at which the wall clock minus the uptime was wallLead. What the wall clock has gained
// since may be a suspension, which the uptime lacks. After a pause of both clocks, only the date shows the time.
func (r *Relay) precedesEnd(uptime, wallLead int64, missed *missedRound) bool {
	if uptime+wallLead+maxReceiptDelay < missed.end {
		return true
	}
	if gain := r.computeWallLead() - wallLead; gain > maxReceiptDelay {
		uptime -= gain
	}
	return uptime < missed.endUptime
}

func (r *Relay) computeWallLead() int64 {
	return r.tracker.Timeline.WallTime - r.tracker.Timeline.GetNow().Uptime
}

// submitMissedRounds tries the nodes in turn, because only the descriptor would name those of the relay's shard.
func (r *Relay) submitMissedRounds(l *link, alarm *node.Alarm) {
	for _, missed := range l.missedRounds {
		if !r.owesNotice(missed) || l.Address == "" || !missed.retry.Begin(alarm) {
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

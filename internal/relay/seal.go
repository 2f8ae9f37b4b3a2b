package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// firstReadingDelay puts the first reading for a seal after the rounded uptime of a punctual last heartbeat.
	firstReadingDelay = 5 * time.Millisecond
	// minReadingInterval is the first delay between two readings for a seal. It doubles with each.
	minReadingInterval = 125 * time.Millisecond
	// finalReadingInterval follows the third reading. If that was slow too, the relay no longer expects the round to count.
	finalReadingInterval = 4 * minReadingInterval
)

// sealTiming is the progress of a complete round toward its seal in this run.
type sealTiming struct {
	// sealAt is zero until the round has ended and is complete.
	sealAt time.Time
	// sealLayer is drawn at sealAt, when no frame or batch can follow.
	sealLayer *maskedVector
	// readingInterval is zero until the tally has answered a TimeRequest, which also checks the sequence number.
	// The next is due at the uptime readingDueAt.
	readingInterval, readingDueAt time.Duration
}

// stepSeal turns a complete round's vector into its report. That normally follows a reading of the collectors' time. If the
// reading is overdue, the report is saved unverified, so that a crash in an outage of the tally does not cost it.
func (r *Relay) stepSeal(round *roundState, alarm *node.Alarm) {
	isDue := round.Phase == counting && r.pollSealTime(round, alarm)
	switch {
	case isDue && round.lacksBatch():
		if r.isVerified(round) {
			r.abandonRound(round, countsIncomplete, "%s", missingBatchProblem)
			next := r.findRound(round.Times.End)
			r.history.HasMissedBatch = next == nil || next.lacksBatch()
		}
		return
	case isDue && !r.pollSealLayer(round, alarm):
		return
	case (isDue || round.Phase == unverified) && r.isVerified(round):
		round.applyTransition(vectorSealed)
	case isDue && r.pollUnverifiedSealTime(round, alarm):
		round.applyTransition(vectorSealedEarly)
		// The schedule has the readings.
		r.saveSchedule()
	default:
		return
	}
	r.logProblem(round)
	if isDue {
		r.applySealLayer(round)
		round.report = round.SignReport(r.env.Key, round.Chain[len(round.Chain)-1], round.masked.Bytes())
		round.classifier = nil
	}
	round.isUnconfirmed = true
	// A tally that loses its disks asks for a confirmed report again, also after a crash of the relay.
	r.saveReport(round)
}

func (r *Relay) isVerified(round *roundState) bool {
	return round.readingInterval > 0 && r.tracker.IsReportable(round.Coverage)
}

// computeWallEndTime returns the wall clock at which either the corrected date or the readings reach the round's end.
func (r *Relay) computeWallEndTime(round *roundState) time.Time {
	return r.convertToWallTime(round.Times.GetEndTime(), r.clock.now.GetFurthest())
}

// pollSealTime reports whether the round has ended and is complete.
//
// The time that a source needs for its last frame depends on its events, so the relay seals only on a grid of a
// hundredth of the grace period, which hides that time from the tally.
func (r *Relay) pollSealTime(round *roundState, alarm *node.Alarm) bool {
	end := r.computeWallEndTime(round)
	if !alarm.PollDeadline(end) {
		round.sealTiming = sealTiming{}
		round.Coverage.SlowReadingsAreFinal = false
		return false
	}
	if !round.Coverage.IsComplete() || !round.Batches.unconfirmed.isEmpty() {
		round.sealAt = time.Time{}
		return false
	}
	slot := max(round.Measurement.Schedule.ReportGrace/100, time.Millisecond)
	// A backward step of the clock moves the time of the seal with it.
	if next := end.Add(alarm.Now.Sub(end).Truncate(slot) + slot + round.reportDelay); round.sealAt.IsZero() || next.Before(round.sealAt) {
		round.sealAt = next
	}
	// After an interruption of the relay, an undeclared daemon may still be connecting.
	connectedAt := alarm.Now.Add(r.clock.interruptedAt + round.computeReconnectDelay() - r.env.GetUptime())
	return alarm.PollDeadline(round.sealAt) && alarm.PollDeadline(connectedAt)
}

// pollUnverifiedSealTime requires that earlier readings vouch for the round's end, or a clock that is ahead would end it.
func (r *Relay) pollUnverifiedSealTime(round *roundState, alarm *node.Alarm) bool {
	hasEnded := r.clock.now.HasCertainlyReached(round.Coverage.End - round.Coverage.Allowance)
	return alarm.PollDeadline(round.sealAt.Add(round.computeReconnectDelay())) && hasEnded && r.tracker.FindProblem(round.Coverage) == nil
}

// pollReadingTime reports whether to read the collectors' time for the seal. The first reading precedes the other relays' reports.
// A relay whose report is delayed instead reads just before its seal, so that both requests use one socket and one upload slot.
func (r *Relay) pollReadingTime(round *roundState, alarm *node.Alarm) bool {
	dueAt := round.sealAt
	if round.readingInterval == 0 && round.reportDelay == 0 {
		dueAt = r.computeWallEndTime(round).Add(firstReadingDelay)
	}
	isDue := round.Phase == unverified || round.Phase == counting && !dueAt.IsZero() && alarm.PollDeadline(dueAt)
	return isDue && !r.isVerified(round) && alarm.PollDeadline(alarm.Now.Add(round.readingDueAt-r.env.GetUptime()))
}

// applyTimeReading takes the answer to a round's TimeRequest, and schedules the next in case that does not verify the round.
func (r *Relay) applyTimeReading(round *roundState, response *protocol.TimeResponse, sentAt int64) {
	r.recordReading(response, sentAt)
	round.readingInterval = max(2*round.readingInterval, minReadingInterval)
	round.Coverage.SlowReadingsAreFinal = round.readingInterval >= finalReadingInterval
	delay := round.readingInterval
	if !r.clock.now.HasProbablyReached(round.GetReportDeadline().UnixMilli()) {
		delay = min(delay, max(round.Measurement.Schedule.ReportGrace/10, minReadingInterval))
	}
	if timeToEnd := convertMilliseconds(round.Coverage.End - response.Time); timeToEnd > 0 {
		delay = min(delay, timeToEnd)
	}
	round.readingDueAt = r.env.GetUptime() + delay
}

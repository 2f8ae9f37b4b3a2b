package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// A counting relay raises a sequence number at the tally, which refuses a lower one. That shows a revert to a memory
// snapshot with which all clocks have advanced, once the lost execution has sent two numbers. The requests depend on no
// event. See journal/bugs/memory-snapshot-with-advancing-clocks.md.

// sendsSequence also holds once the round is abandoned, or the last request would show when a source failed.
func (round *roundState) sendsSequence() bool {
	return round.IsHeld && (round.Phase == counting || round.Phase == excluded)
}

// pollSequenceTime reports whether the relay's slot has come since the latest confirmation. A round that has time for only one
// number has none, because that would show nothing.
func (r *Relay) pollSequenceTime(round *roundState, alarm *node.Alarm) bool {
	interval := round.ComputeSequenceInterval()
	end := round.Times.GetEndTime()
	firstAt := round.ComputeFirstSequenceTime(r.env.Key.Public())
	if !firstAt.Add(interval).Before(end) || !alarm.Now.Before(end) || !alarm.PollDeadline(firstAt) {
		return false
	}
	slotAt := firstAt.Add(alarm.Now.Sub(firstAt).Truncate(interval))
	alarm.ScheduleStep(slotAt.Add(interval))
	// A confirmation in the future shows a backward step of the clock.
	return round.sequenceConfirmedAt.Before(slotAt) || round.sequenceConfirmedAt.After(alarm.Now)
}

// advanceSequence follows a confirmation only, so that a reverted relay that is cut off cannot overtake the tally's number.
// The number is final from the seal on, because an unverified report's file has it.
func (round *roundState) advanceSequence(now time.Time) {
	if round.sendsSequence() {
		round.Sequence = round.Sequence + 1
		round.sequenceConfirmedAt = now
	}
}

package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A counting relay raises a sequence number at the tally, which refuses a lower one. That shows a revert to a memory
// snapshot with which all clocks have advanced, once the lost execution has sent two numbers. The requests depend on no
// event. See journal/bugs/memory-snapshot-with-advancing-clocks.md.
const (
	// sequenceIntervalDivisor gives the interval between two numbers as a part of max_source_gap.
	sequenceIntervalDivisor = 4
	// minSequenceInterval bounds the tally's load in short rounds.
	minSequenceInterval = 30 * time.Second
)

// sendsSequence also holds once the round is given up, or the last request would show when a source failed.
func (round *roundState) sendsSequence() bool {
	return round.IsHeld && (round.Phase == counting || round.Phase == excluded)
}

// pollSequenceTime reports whether the round's next sequence number is due. The relays' keys spread their requests. A round
// that has time for only one has none, because that would show nothing.
func (r *Relay) pollSequenceTime(round *roundState, alarm *node.Alarm) bool {
	interval, end := max(round.getAllowance()/sequenceIntervalDivisor, minSequenceInterval), round.Times.GetEndTime()
	firstAt := round.ID.Time().Add(interval + time.Duration(protocol.HashRelay(r.env.Key.Public()))*time.Millisecond%interval)
	return firstAt.Add(interval).Before(end) && alarm.Now.Before(end) && alarm.PollDeadline(firstAt) && alarm.PollElapsed(round.sequenceConfirmedAt, interval)
}

// advanceSequence follows a confirmation only, so that a reverted relay that is cut off cannot overtake the tally's number.
// The number is final from the seal on, because an unverified report's file has it.
func (round *roundState) advanceSequence(now time.Time) {
	if round.sendsSequence() {
		round.Sequence, round.sequenceConfirmedAt = round.Sequence+1, now
	}
}

package results

import (
	"iter"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

const day = 24 * time.Hour

// The states of a RoundEntry that this package distinguishes.
const (
	StatePublished = "published"
	// StateNotRun is the state of a period that /v1/rounds omits. Only FillTimeline produces it.
	StateNotRun    = "not_run"
	stateScheduled = "scheduled"
	stateAborted   = "aborted"
)

const (
	reasonNoDescriptor = "no descriptor has the signatures of all collectors, so the round never started"
	reasonBeforeFirst  = "before the first round that this collector lists"
	// reasonNotMeasured follows the name of a statistic.
	reasonNotMeasured = " is not in this round's measurement"
)

// RoundEntry is one element of /v1/rounds.
type RoundEntry struct {
	ID     string    `json:"id"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	State  string    `json:"state"`
	Reason string    `json:"reason"`
	// GapReason is what the collector knows about the rounds after this one that got no descriptor.
	GapReason string `json:"gap_reason,omitempty"`
}

// NewRoundEntry returns the entry of the round with the given times.
func NewRoundEntry(times protocol.Times, state, reason string) RoundEntry {
	return RoundEntry{ID: times.ID.String(), Start: times.ID.Time(), End: times.GetEndTime(), State: state, Reason: reason}
}

// RoundID returns the ID that follows from Start.
func (e RoundEntry) RoundID() protocol.RoundID { return protocol.RoundID(e.Start.Unix()) }

// IsOpen reports whether the round has no outcome yet.
func (e RoundEntry) IsOpen() bool {
	return e.State != StatePublished && e.State != StateNotRun && e.State != stateAborted
}

// ExplainAbsence returns why a round that is not published has no result.
func (e RoundEntry) ExplainAbsence() string {
	switch {
	case e.Reason != "":
		return e.Reason
	case e.IsOpen():
		return "the round has no outcome yet"
	}
	return "the collector gives no reason"
}

// FillTimeline yields the entries that start in [from, to), and a StateNotRun entry for each round that is absent
// from entries and has started by now. An absent round has the duration of the preceding entry; before the first
// entry there is one per whole day. entries must be sorted by start, and each must end after it starts.
func FillTimeline(entries []RoundEntry, from, to, now time.Time) iter.Seq[RoundEntry] {
	return func(yield func(RoundEntry) bool) {
		fillGap := func(start, end time.Time, step time.Duration, reason string) bool {
			if stepSeconds := int64(step / time.Second); start.Before(from) {
				skippedCount := (from.Unix() - start.Unix() + stepSeconds - 1) / stepSeconds
				start = time.Unix(start.Unix()+skippedCount*stepSeconds, 0)
			}
			for ; start.Before(end) && start.Before(to) && !start.After(now); start = start.Add(step) {
				times := protocol.Times{ID: protocol.RoundID(start.Unix()), End: min(start.Add(step).Unix(), end.Unix())}
				if !yield(NewRoundEntry(times, StateNotRun, reason)) {
					return false
				}
			}
			return true
		}
		endless := now.AddDate(2, 0, 0)
		if len(entries) == 0 {
			fillGap(from.Truncate(day), endless, day, reasonBeforeFirst)
			return
		}
		if !fillGap(from.Truncate(day), entries[0].Start.Truncate(day), day, reasonBeforeFirst) {
			return
		}
		coveredUntil := entries[0].Start
		for index, entry := range entries {
			if !entry.Start.Before(to) || !entry.Start.Before(from) && !yield(entry) {
				return
			}
			if entry.End.After(coveredUntil) {
				coveredUntil = entry.End
			}
			nextStart := endless
			if index+1 < len(entries) {
				nextStart = entries[index+1].Start
			}
			reason := reasonNoDescriptor
			if entry.GapReason != "" {
				reason += "; " + entry.GapReason
			}
			if !fillGap(coveredUntil, nextStart, entry.End.Sub(entry.Start), reason) {
				return
			}
		}
	}
}

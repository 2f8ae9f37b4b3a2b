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
	StateNotRun = "not_run"
	// StateUnknown replaces StateNotRun in a period of which the collector may lack rounds.
	StateUnknown     = "unknown"
	stateScheduled   = "scheduled"
	stateAborted     = "aborted"
	stateUnconfirmed = "unconfirmed"
	// stateWithheld is the state of the row of a withheld statistic.
	stateWithheld = "withheld"
)

const (
	reasonNoDescriptor = "no descriptor has the signatures of all collectors, so the round never started"
	reasonBeforeFirst  = "before the first round that this collector lists"
	reasonUnknown      = "this collector has no record of the period, so a round may have been published"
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
	// ReportDeadline is set while the round is closing.
	ReportDeadline time.Time `json:"report_deadline,omitzero"`
	// GapReason is what the collector knows about the rounds after this one that got no descriptor.
	GapReason string `json:"gap_reason,omitempty"`
	// GapOutages divides GapReason among those rounds. v0.3.0 and earlier releases recorded none.
	GapOutages []Outage `json:"gap_outages,omitempty"`
	// FollowsUnknownPeriod is set if the list may lack rounds between the previous one and this.
	FollowsUnknownPeriod bool `json:"follows_unknown_period,omitempty"`
	// PrecedesUnknownPeriod is set on the last round, if the list may lack rounds after it.
	PrecedesUnknownPeriod bool `json:"precedes_unknown_period,omitempty"`
	// LateDisputedCount is the number of disputed relays that the result does not flag, because it was signed already.
	LateDisputedCount int `json:"late_disputed_count,omitempty"`
}

// Outage names the collectors that were down in each of the absent rounds that start in [Start, End).
type Outage struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	Reason string    `json:"reason"`
}

// formatGapCause returns a clause on the collectors that were down for the round at start, in the gap after e, or "". e may be nil.
func (e *RoundEntry) formatGapCause(start time.Time) (clause string) {
	if e == nil {
		return ""
	} else if e.GapReason != "" && len(e.GapOutages) == 0 {
		return "; " + e.GapReason
	}
	for _, outage := range e.GapOutages {
		if !start.Before(outage.Start) && start.Before(outage.End) {
			return "; " + outage.Reason + " in that period"
		} else if start.Equal(outage.End) {
			clause = "; " + outage.Reason + " in the period before, in which the descriptor was due"
		}
	}
	return clause
}

// NewRoundEntry returns the entry of the round with the given times.
func NewRoundEntry(times protocol.Times, state, reason string) RoundEntry {
	return RoundEntry{ID: times.ID.String(), Start: times.ID.Time(), End: times.GetEndTime(), State: state, Reason: reason}
}

// RoundID returns the ID that follows from Start.
func (e RoundEntry) RoundID() protocol.RoundID { return protocol.RoundID(e.Start.Unix()) }

// IsOpen reports whether the round has no outcome yet.
func (e RoundEntry) IsOpen() bool {
	return e.State != StatePublished && e.State != StateNotRun && e.State != StateUnknown && e.State != stateAborted
}

// IsInProgress reports whether the round is open and has not expired.
func (e RoundEntry) IsInProgress() bool { return e.IsOpen() && e.State != stateUnconfirmed }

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

// FillTimeline yields the entries that start in [from, to), and a StateNotRun or StateUnknown entry for each round that
// is absent from entries and has started by now. An absent round has the duration of the preceding entry; before the first
// entry there is one per whole day. entries must be sorted by start, and each must end after it starts.
func FillTimeline(entries []RoundEntry, from, to, now time.Time) iter.Seq[RoundEntry] {
	return func(yield func(RoundEntry) bool) {
		fillGap := func(start, end time.Time, step time.Duration, previous *RoundEntry, isUnknown bool) bool {
			state, reason := StateNotRun, reasonNoDescriptor
			if isUnknown {
				state, reason = StateUnknown, reasonUnknown
			} else if previous == nil {
				// A network that has lost every disk looks new.
				state, reason = StateUnknown, reasonBeforeFirst
			}
			if stepSeconds := int64(step / time.Second); start.Before(from) {
				skippedCount := (from.Unix() - start.Unix() + stepSeconds - 1) / stepSeconds
				start = time.Unix(start.Unix()+skippedCount*stepSeconds, 0)
			}
			for ; start.Before(end) && start.Before(to) && !start.After(now); start = start.Add(step) {
				times := protocol.Times{ID: protocol.RoundID(start.Unix()), End: min(start.Add(step).Unix(), end.Unix())}
				if !yield(NewRoundEntry(times, state, reason+previous.formatGapCause(start))) {
					return false
				}
			}
			return true
		}
		endless := now.AddDate(2, 0, 0)
		if len(entries) == 0 {
			fillGap(from.Truncate(day), endless, day, nil, false)
			return
		}
		if !fillGap(from.Truncate(day), entries[0].Start.Truncate(day), day, nil, entries[0].FollowsUnknownPeriod) {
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
			isUnknown := entry.PrecedesUnknownPeriod
			if index+1 < len(entries) {
				nextStart = entries[index+1].Start
				isUnknown = entries[index+1].FollowsUnknownPeriod
			}
			if !fillGap(coveredUntil, nextStart, entry.End.Sub(entry.Start), &entry, isUnknown) {
				return
			}
		}
	}
}

// FindNextRound returns the round after entry, which may never have started, or nil.
func FindNextRound(entries []RoundEntry, entry RoundEntry, now time.Time) *RoundEntry {
	for next := range FillTimeline(entries, entry.Start.Add(time.Second), now.AddDate(10, 0, 0), now) {
		return &next
	}
	return nil
}

// isInUnknownPeriod reports whether entries may lack a round that starts in [from, to).
func isInUnknownPeriod(entries []RoundEntry, from, to time.Time) bool {
	var previousEnd time.Time
	for _, entry := range entries {
		if entry.FollowsUnknownPeriod && previousEnd.Before(to) && from.Before(entry.Start) {
			return true
		}
		previousEnd = entry.End
	}
	return len(entries) > 0 && entries[len(entries)-1].PrecedesUnknownPeriod && previousEnd.Before(to)
}

package protocol

import (
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
)

// MaxRoundsAhead bounds how early a keeper signs a descriptor, and so the number and the lifetime of the keys that a
// tally can make it hold.
const MaxRoundsAhead = 4

const roundIDLayout = "20060102T150405Z"

// RoundID is the start of a round in Unix seconds.
type RoundID int64

// ParseRoundID parses the form that String returns.
func ParseRoundID(text string) (RoundID, error) {
	start, err := time.Parse(roundIDLayout, text)
	if err != nil || RoundID(start.Unix()).String() != text {
		return 0, fmt.Errorf("round ID %.40q is not a UTC time such as 20270106T000000Z", text)
	}
	return RoundID(start.Unix()), nil
}

// String returns the start time in the form 20270106T000000Z.
func (id RoundID) String() string { return id.Time().Format(roundIDLayout) }

// Time returns the start time in UTC.
func (id RoundID) Time() time.Time { return time.Unix(int64(id), 0).UTC() }

// Times identifies a round key, and places a round in time without its descriptor. All are Unix seconds.
type Times struct {
	_      struct{} `cbor:",toarray"`
	ID     RoundID
	End    int64
	Expiry int64
}

// ComputeTimes returns the times of round id under schedule. The expiry is rounded up to a whole second.
func ComputeTimes(id RoundID, schedule measurement.Schedule) Times {
	end := id.Time().Add(schedule.RoundDuration)
	expiry := end.Add(schedule.ReportGrace + schedule.PublishTimeout + time.Second - 1)
	return Times{ID: id, End: end.Unix(), Expiry: expiry.Unix()}
}

// GetEndTime returns the first instant after the round.
func (t Times) GetEndTime() time.Time { return time.Unix(t.End, 0).UTC() }

// GetExpiryTime returns the instant at which keepers erase the round's keys at the latest.
func (t Times) GetExpiryTime() time.Time { return time.Unix(t.Expiry, 0).UTC() }

// GetInclusionCutoff returns the instant until which the tally tells relays whether the result includes them. A relay without a
// status from the expiry until then has also missed the expiry of the round that was running, and revokes that one.
func (t Times) GetInclusionCutoff() time.Time { return time.Unix(2*t.Expiry-int64(t.ID), 0).UTC() }

// Overlaps reports whether other is a different round that shares time with t.
func (t Times) Overlaps(other Times) bool {
	return t.ID != other.ID && int64(t.ID) < other.End && int64(other.ID) < t.End
}

// ComputeDescriptionLead returns how long before a round's start the tally describes it. Half an enroll window before a boundary,
// neither enrollments nor reports are arriving.
func ComputeDescriptionLead(schedule measurement.Schedule) time.Duration {
	return schedule.RoundDuration + schedule.EnrollWindow/2
}

// ComputeSyncInterval returns the time between two polls among collectors. The tally drafts no descriptor in the last two such
// intervals before a round's start.
func ComputeSyncInterval(schedule measurement.Schedule) time.Duration {
	return min(max(min(schedule.ReportGrace, schedule.EnrollWindow)/10, 50*time.Millisecond), MaxSyncInterval)
}

// MaxSyncInterval bounds ComputeSyncInterval.
const MaxSyncInterval = time.Minute

package approval

import (
	"slices"
	"time"
)

// referencesPerPeriod bounds the rosters that a node stores for one limit_period, however often the maintainers sign.
const referencesPerPeriod = 16

// ListReferences returns the rosters, newest first, from which limit_period can still count. All were followed since the last
// approval of a person. It has the last one of each sixteenth of the period, and ends with the first that precedes the period.
func (l Log) ListReferences() (references Log) {
	latest := l.FindLatest()
	bucketWidth := max(int64(latest.LimitPeriod/referencesPerPeriod), 1)
	previousBucket := int64(-1)
	for _, entry := range slices.Backward(l) {
		bucket := entry.FollowedAt / bucketWidth
		if !entry.IsFollowed() {
			break
		} else if entry.Baseline != latest.Baseline || bucket == previousBucket {
			continue
		}
		previousBucket = bucket
		references = append(references, entry)
		if entry.FollowedAt <= latest.FollowedAt-int64(latest.LimitPeriod) {
			break
		}
	}
	return references
}

// FindReference returns the last of ListReferences that was followed by instant.
func (l Log) FindReference(instant time.Time) (_ Entry, isFound bool) {
	for _, entry := range l.ListReferences() {
		if max(entry.FollowedAt, entry.Time) <= instant.UnixNano() {
			return entry, true
		}
	}
	return Entry{}, false
}

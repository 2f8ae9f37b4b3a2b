package mask

import (
	"bytes"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

// TopUp describes the noise that a keeper adds to its sum. It crosses the pipe to a worker.
type TopUp struct {
	Proposal codec.Digest
}

// Sum returns the sum of the masks of the given enrollments. An enrollment that is listed twice counts once.
func (a *Accumulator) Sum(scope Scope, enrollments []codec.Digest, _ *TopUp) Sum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if missing := a.selectEntries(scope, enrollments); len(missing) > 0 {
		return Sum{Missing: missing}
	}
	return Sum{Vector: bytes.Clone(a.total.Bytes())}
}

// PrepareSum does the work of Sum in advance. A later Sum expands only the masks in which the two sets differ.
// It returns no sum, because the sums over two sets differ by the masks of single relays.
func (a *Accumulator) PrepareSum(scope Scope, enrollments []codec.Digest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectEntries(scope, enrollments)
}

// selectEntries makes total the sum over enrollments, unless some of them are missing.
func (a *Accumulator) selectEntries(scope Scope, enrollments []codec.Digest) (missing []codec.Digest) {
	a.selectScope(scope)
	if a.selection != nil && slices.Equal(a.selection, enrollments) {
		return nil
	}
	a.selectionCount++
	for _, digest := range enrollments {
		if entry := a.entries[digest]; entry != nil {
			entry.lastSelection = a.selectionCount
		} else {
			missing = append(missing, digest)
		}
	}
	if len(missing) > 0 {
		return missing
	}
	var added, removed []Seed
	for _, entry := range a.entries {
		isExcluded := entry.lastSelection != a.selectionCount
		if isExcluded && !entry.isExcluded {
			removed = append(removed, entry.seeds...)
		} else if entry.isExcluded && !isExcluded {
			added = append(added, entry.seeds...)
		}
		entry.isExcluded = isExcluded
	}
	a.applyMasks(added, a.total.Add)
	a.applyMasks(removed, a.total.Subtract)
	a.selection = slices.Clone(enrollments)
	return nil
}

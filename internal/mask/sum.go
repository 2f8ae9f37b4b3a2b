package mask

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// TopUp describes the noise that a keeper adds to a total, and the segments that it withholds. It crosses the pipe to a worker.
type TopUp struct {
	// Set is the digest of the included set.
	Set         codec.Digest
	Slice       NoiseSlice
	SliceCounts privacy.SliceCounts
	Withheld    roster.RoleSet
	// Seed is nil, except in a test network, whose oracle must draw the same noise. It replaces RoundKey.DeriveNoiseSeed.
	Seed *[32]byte
}

// DrawNoise returns the noise that seed determines, in the shape of a sum.
func (t *TopUp) DrawNoise(shape vector.Shape, seed [32]byte) vector.Vector {
	noise := vector.New(shape)
	t.Slice.Parameters.WriteTopUp(seed, t.Slice.Measurement, t.SliceCounts, noise)
	projection.HideNoiseSum(seed, t.Slice.AuditTargets, noise)
	return noise
}

// Sum returns the sum of the masks of the given enrollments, less the noise of topUp unless that is nil. Subtracting it
// from the reports thus adds the noise. An enrollment that is listed twice counts once.
func (a *Accumulator) Sum(scope Scope, enrollments []codec.Digest, topUp *TopUp) Sum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if missing := a.selectEntries(scope, enrollments); len(missing) > 0 {
		return Sum{Missing: missing}
	}
	sum := vector.New(scope.Shape)
	sum.Add(a.total)
	if topUp != nil {
		sum.Subtract(topUp.DrawNoise(scope.Shape, *cmp.Or(topUp.Seed, new(a.key.DeriveNoiseSeed(topUp.Set)))))
		measurement.WithholdSegments(sum, topUp.Withheld)
	}
	return Sum{Vector: sum.Bytes()}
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
	var added, removed []*accumulatorEntry
	for _, entry := range a.entries {
		isExcluded := entry.lastSelection != a.selectionCount
		if isExcluded && !entry.isExcluded {
			removed = append(removed, entry)
		} else if entry.isExcluded && !isExcluded {
			added = append(added, entry)
		}
		entry.isExcluded = isExcluded
	}
	a.applyMasks(added, a.total.Add)
	a.applyMasks(removed, a.total.Subtract)
	a.selection = slices.Clone(enrollments)
	return nil
}

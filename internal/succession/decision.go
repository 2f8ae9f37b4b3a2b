package succession

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

// VersionVector counts the commands that a Decision includes, by the writer of the node at which each has run. Each reset has a
// writer of its own, so that no decision includes it by accident. Its count is 1, and followedResetCount once a command has followed it.
type VersionVector map[int64]int64

const (
	// maxResetWriter is below the slots, and below the writers of earlier releases.
	maxResetWriter     = -2
	followedResetCount = 2
)

// IncludesCommands is Includes without the resets of other.
func (v VersionVector) IncludesCommands(other VersionVector) bool {
	commands := maps.Clone(other)
	maps.DeleteFunc(commands, func(writer, count int64) bool { return writer <= maxResetWriter && count < followedResetCount })
	return v.Includes(commands)
}

// Includes reports whether v has every command of other.
func (v VersionVector) Includes(other VersionVector) bool {
	for writer, count := range other {
		if v[writer] < count {
			return false
		}
	}
	return true
}

// followsResetOf reports whether v has every reset of other, and a command after a reset that no command of other has followed.
func (v VersionVector) followsResetOf(other VersionVector) (hasLaterCommand bool) {
	for writer, count := range v.join(other) {
		if writer > maxResetWriter {
			continue
		} else if v[writer] < count {
			return false
		}
		hasLaterCommand = hasLaterCommand || count >= followedResetCount && other[writer] < count
	}
	return hasLaterCommand
}

// computeWriter returns the writer of the node in slot. Each reset changes it, because a restored node would repeat the counts that
// its backup lacks.
func (v VersionVector) computeWriter(slot int) int64 {
	resetWriters := slices.DeleteFunc(slices.Sorted(maps.Keys(v)), func(writer int64) bool { return writer > maxResetWriter })
	if len(resetWriters) == 0 {
		return int64(slot)
	}
	digest := codec.HashValue([]any{slot, resetWriters})
	return int64(binary.BigEndian.Uint64(digest[:]) >> 1)
}

func (v VersionVector) join(other VersionVector) VersionVector {
	joined := VersionVector{}
	maps.Copy(joined, v)
	for writer, count := range other {
		joined[writer] = max(joined[writer], count)
	}
	return joined
}

// Decision is the outcome of a collector's network commands, which its nodes replicate. The zero value precedes every command.
type Decision struct {
	Version VersionVector `cbor:"version"`
	// Generations is the one that the latest command has installed.
	Generations network.Generations `cbor:"chain"`
	// Endorsed is the successor that the collector has endorsed last, or nil.
	Endorsed *network.Generation `cbor:"endorsed"`
	// IsWithdrawn is set from a withdrawal of Endorsed until the tally has confirmed that it came in time, and by a reset.
	IsWithdrawn bool `cbor:"withdrawn"`
	// WithdrawnDigests names the successors that a command has withdrawn, and that no later one has endorsed or installed.
	WithdrawnDigests []codec.Digest `cbor:"withdrawn_digests,omitempty"`
}

// listDigests names the installed generations, and the successor whose endorsement stands.
func (d Decision) listDigests() (digests []codec.Digest) {
	for _, generation := range d.Generations {
		digests = append(digests, generation.ComputeDigest())
	}
	if d.Endorsed != nil && !d.IsWithdrawn {
		digests = append(digests, d.Endorsed.ComputeDigest())
	}
	return digests
}

// joinDigests returns the distinct elements of lists in ascending order.
func joinDigests(lists ...[]codec.Digest) []codec.Digest {
	joined := slices.Concat(lists...)
	slices.SortFunc(joined, func(a, b codec.Digest) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(joined)
}

// Follow returns d as the outcome of a command that the node in slot has run on previous.
func (d Decision) Follow(previous Decision, slot int) Decision {
	kept := d.listDigests()
	d.WithdrawnDigests = slices.DeleteFunc(joinDigests(previous.WithdrawnDigests, previous.listDigests()), func(digest codec.Digest) bool {
		return slices.Contains(kept, digest)
	})
	d.Version = previous.Version
	return d.Advance(slot)
}

// Advance returns d with the version of a further command at the node in slot.
func (d Decision) Advance(slot int) Decision {
	d.Version = d.Version.join(nil)
	d.Version[d.Version.computeWriter(slot)]++
	for writer := range d.Version {
		if writer <= maxResetWriter {
			d.Version[writer] = followedResetCount
		}
	}
	return d
}

// Reset returns the decision that withdraws the endorsement, and every generation beyond generations. It is concurrent with each
// decision that d does not include, so Merge withdraws those too. resetID is a Unix nanosecond.
func (d Decision) Reset(resetID int64, generations network.Generations) Decision {
	d.Version = d.Version.join(nil)
	writer := min(-resetID, maxResetWriter)
	for d.Version[writer] > 0 {
		writer--
	}
	d.Version[writer] = 1
	d.Generations = generations
	d.IsWithdrawn = d.Endorsed != nil
	return d
}

// Endorses reports whether the collector's endorsement of successor stands.
func (d Decision) Endorses(successor *network.Generation) bool {
	return !d.IsWithdrawn && d.Endorsed.IsSameProposal(successor)
}

// ExtendsGenerations reports whether Endorsed, withdrawn or not, is a successor of the latest element of generations.
func (d Decision) ExtendsGenerations(generations network.Generations) bool {
	return d.Endorsed != nil && d.Endorsed.Previous == generations.GetLatest().ComputeDigest()
}

// FindPending returns the successor of generations whose endorsement stands, or nil.
func (d Decision) FindPending(generations network.Generations) *network.Generation {
	if d.IsWithdrawn || !d.ExtendsGenerations(generations) {
		return nil
	}
	return d.Endorsed
}

// Merge returns the later of two decisions. If neither includes the other, each may be a withdrawal, so the result has only
// what both have. But a command after a reset prevails over the decisions from before it, unless those withdraw its successor.
func (d Decision) Merge(other Decision) Decision {
	includesOther := d.Version.Includes(other.Version)
	isIncluded := other.Version.Includes(d.Version)
	switch {
	case len(other.Generations) == 0, includesOther && !isIncluded:
		return d
	case len(d.Generations) == 0, isIncluded && !includesOther:
		return other
	case other.Version.followsResetOf(d.Version) && !other.isWithdrawnBy(d):
		return other
	case d.Version.followsResetOf(other.Version) && !d.isWithdrawnBy(other):
		return d
	}
	// Both nodes must choose the same addresses: those of the later command, if one is.
	isLater, isEarlier := d.Version.IncludesCommands(other.Version), other.Version.IncludesCommands(d.Version)
	if isEarlier && !isLater || isEarlier == isLater && bytes.Compare(codec.Encode(d), codec.Encode(other)) < 0 {
		return other.Merge(d)
	}
	merged := Decision{
		Version:          d.Version.join(other.Version),
		Generations:      d.Generations[:d.Generations.CountCommonGenerations(other.Generations)],
		Endorsed:         cmp.Or(d.Endorsed, other.Endorsed),
		WithdrawnDigests: joinDigests(d.WithdrawnDigests, other.WithdrawnDigests),
	}
	isEndorsedByBoth := d.Endorses(merged.Endorsed) && other.Endorses(merged.Endorsed)
	merged.IsWithdrawn = merged.Endorsed != nil && !isEndorsedByBoth
	return merged
}

func (d Decision) isWithdrawnBy(other Decision) bool {
	return slices.ContainsFunc(d.listDigests(), func(digest codec.Digest) bool { return slices.Contains(other.WithdrawnDigests, digest) })
}

// Record is what a collector's node stores beside its network file.
type Record struct {
	Decision Decision `cbor:"decision"`
	// Committed is the generation list with each committed successor in the form that its endorsements cover. An edit of an address in
	// the network file invalidates those there.
	Committed network.Generations `cbor:"committed"`
	// CommittedDigests names every committed successor that the node has installed, also if another file has replaced it since.
	CommittedDigests []codec.Digest `cbor:"committed_digests,omitempty"`
	// CommandIDs identifies the commands that Decision includes, in ascending order.
	CommandIDs []int64 `cbor:"command_ids,omitempty"`
	// VersionBeforeMove is the highest membership version that the node had while a move of its collector was still to come.
	VersionBeforeMove uint64 `cbor:"version_before_move,omitzero"`
}

// AddCommits extends CommittedDigests by the committed successors of generations.
func (r *Record) AddCommits(generations network.Generations) {
	for index, generation := range generations {
		if digest := generation.ComputeDigest(); !slices.Contains(r.CommittedDigests, digest) && generations.IsCommitted(index) {
			r.CommittedDigests = append(slices.Clip(r.CommittedDigests), digest)
		}
	}
}

// Package approval orders a collector's approvals of one kind of file by causality, and derives which of them count.
// It reads no clock and no file. See journal/bugs/wrong-clock-reorders-approvals.md.
package approval

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

const (
	// MaxFileCount is the number of most recently approved files that count. It bounds memory.
	MaxFileCount = 8
	// MaxFollowedCount bounds the followed rosters whose text a node keeps, so that a signer cannot fill the disk.
	MaxFollowedCount = 2 * MaxFileCount
	// MaxImportedCount is the greatest number of files that Import takes.
	MaxImportedCount = 2 * MaxFileCount
	// MinVersion exceeds every sequence number in the file names of v0.2.0 and earlier.
	MinVersion = 1_000_000_000_000
	// minCommandVersion exceeds the version of every imported entry.
	minCommandVersion = 2 * MinVersion
)

// Origin tells how an Entry was made.
type Origin uint8

// The values of Origin.
const (
	// Imported is the file that the configuration names, or a numbered one of v0.2.0 or earlier. It precedes every
	// entry of another origin.
	Imported Origin = iota
	// Command is a person's approval.
	Command
	// Followed is a signed roster that a node has approved by itself.
	Followed
)

// Entry is one approval. It never changes.
type Entry struct {
	// Version identifies the entry. It orders only the listing of concurrent entries, and decides nothing.
	Version int64        `cbor:"version"`
	Origin  Origin       `cbor:"origin"`
	Digest  codec.Digest `cbor:"digest"`
	// Parents holds the latest commands that the entry's node knew, or the previous imported entry.
	Parents []int64 `cbor:"parents"`
	// Depth of a command or an imported entry exceeds that of its parents. A followed roster has that of its deepest one.
	Depth int `cbor:"depth"`
	// SignedAt is the date, in Unix nanoseconds, of a signed roster, or in a command the latest that its node knew.
	// One signer's dates order its rosters, so no entry names one as a parent, and they can be pruned.
	SignedAt int64 `cbor:"signed_at"`
	// Round, in a command, is the latest round that its node had applied.
	Round int64 `cbor:"round"`
}

// Log is a set of entries, in an order that lists each after those that it follows.
type Log []Entry

// Import returns the log of files, oldest first, of which only Digest and SignedAt are set. Nodes whose files start alike
// get the same entries for that prefix, whatever their sequence numbers are.
func Import(files []Entry) Log {
	var log Log
	for index, entry := range files {
		if entry.Depth = index; index > 0 {
			entry.Parents = []int64{log[index-1].Version}
		}
		entry.Version = MinVersion + int64(index)<<32 + hashToInteger(entry)
		log = append(log, entry)
	}
	return log
}

func hashToInteger(value any) int64 {
	digest := codec.HashValue(value)
	return int64(binary.BigEndian.Uint32(digest[:]))
}

// NewCommand returns an approval that follows all of the log. version is raised in steps of versionStep until it is new.
func (l Log) NewCommand(digest codec.Digest, version, versionStep int64) Entry {
	entry := l.newEntry(Command, digest)
	entry.Depth++
	if entry.Version = version; version < minCommandVersion {
		entry.Version = minCommandVersion + (version%versionStep+versionStep)%versionStep
	}
	for l.Contains(entry.Version) {
		entry.Version += versionStep
	}
	return entry
}

// NewFollowed returns the approval of a signed roster. Nodes that know the same commands and baseline get the same entry.
func (l Log) NewFollowed(digest, baseline codec.Digest, signedAt int64) Entry {
	const nanosecondsPerMicrosecond, microsecondsPerSecond = 1000, 1_000_000
	entry := l.newEntry(Followed, digest)
	entry.SignedAt = signedAt
	entry.Version = max(signedAt/nanosecondsPerMicrosecond, minCommandVersion) + hashToInteger([]any{entry, baseline})%microsecondsPerSecond
	return entry
}

func (l Log) newEntry(origin Origin, digest codec.Digest) Entry {
	entry, isParent := Entry{Origin: origin, Digest: digest}, map[int64]bool{}
	for _, known := range slices.Backward(l) {
		entry.SignedAt = max(entry.SignedAt, known.SignedAt)
		if known.Origin != Command {
			continue
		}
		if !isParent[known.Version] {
			entry.Parents, entry.Depth = append(entry.Parents, known.Version), max(entry.Depth, known.Depth)
		}
		for _, parent := range known.Parents {
			isParent[parent] = true
		}
	}
	return entry
}

// Contains reports whether the log has an entry with the given version.
func (l Log) Contains(version int64) bool {
	return slices.ContainsFunc(l, func(entry Entry) bool { return entry.Version == version })
}

// Merge returns the union of the log and entries. It keeps the recent followed rosters, and those that were recent at
// each command, since approving one of those again is a withdrawal. Nodes that merge each other's logs get the same.
func (l Log) Merge(entries ...Entry) Log {
	merged := slices.Concat(l, entries)
	slices.SortFunc(merged, compareEntries)
	merged = slices.CompactFunc(merged, func(a, b Entry) bool { return a.Version == b.Version })
	isKept, followed := merged.FindRecentFollowed(), merged.listFollowed()
	for _, entry := range merged {
		if entry.Origin == Command {
			knownCount, _ := slices.BinarySearchFunc(followed, entry.SignedAt+1, func(other Entry, signedAt int64) int { return cmp.Compare(other.SignedAt, signedAt) })
			markRecent(followed[:knownCount], isKept)
		}
	}
	return slices.DeleteFunc(merged, func(entry Entry) bool { return entry.Origin == Followed && !isKept[entry.Version] })
}

// listFollowed returns the followed rosters in the order of their dates.
func (l Log) listFollowed() []Entry {
	followed := slices.DeleteFunc(slices.Clone(l), func(entry Entry) bool { return entry.Origin != Followed })
	slices.SortStableFunc(followed, func(a, b Entry) int { return cmp.Compare(a.SignedAt, b.SignedAt) })
	return followed
}

// FindRecentFollowed returns the versions of the followed rosters that can count.
func (l Log) FindRecentFollowed() map[int64]bool {
	isRecent := map[int64]bool{}
	markRecent(l.listFollowed(), isRecent)
	return isRecent
}

// markRecent marks the last MaxFollowedCount of followed, and the last entry of as many runs of one file, so that signing a
// roster again displaces no other.
func markRecent(followed []Entry, isRecent map[int64]bool) {
	for index, runCount := len(followed)-1, 0; index >= 0 && runCount < MaxFollowedCount; index-- {
		endsRun := index == len(followed)-1 || followed[index].Digest != followed[index+1].Digest
		if endsRun {
			runCount++
		}
		if endsRun || index >= len(followed)-MaxFollowedCount {
			isRecent[followed[index].Version] = true
		}
	}
}

func compareEntries(a, b Entry) int {
	order := cmp.Or(cmp.Compare(min(a.Origin, Command), min(b.Origin, Command)), cmp.Compare(a.Depth, b.Depth), cmp.Compare(a.Origin, b.Origin))
	if order == 0 && a.Origin == Followed {
		order = cmp.Compare(a.SignedAt, b.SignedAt)
	}
	return cmp.Or(order, cmp.Compare(a.Version, b.Version))
}

// relation is the position of an entry relative to a reference entry.
type relation uint8

const (
	concurrent relation = iota
	earlier
	later
	// unrelated holds for the reference itself, and between the imported entries of two nodes whose files differ: each
	// node has numbered its own copy of the same commands.
	unrelated
)

// IsLater reports whether entry follows reference.
func (l Log) IsLater(entry, reference Entry) bool { return l.relate(reference)[entry.Version] == later }

// relate returns the relation of each entry to reference, by version.
func (l Log) relate(reference Entry) map[int64]relation {
	relations := map[int64]relation{reference.Version: unrelated}
	for _, entry := range slices.Backward(l) {
		if entry.Version == reference.Version || relations[entry.Version] == earlier {
			for _, parent := range entry.Parents {
				relations[parent] = earlier
			}
		}
	}
	isReferenceOrLater := func(version int64) bool { return version == reference.Version || relations[version] == later }
	for _, entry := range l {
		switch {
		case relations[entry.Version] != concurrent:
		case slices.ContainsFunc(entry.Parents, isReferenceOrLater) || precedesWithoutParents(reference, entry):
			relations[entry.Version] = later
		case precedesWithoutParents(entry, reference):
			relations[entry.Version] = earlier
		case entry.Origin == Imported:
			relations[entry.Version] = unrelated
		}
	}
	return relations
}

// precedesWithoutParents reports whether first precedes second although Entry.Parents does not say so.
func precedesWithoutParents(first, second Entry) bool {
	return first.Origin == Imported && second.Origin != Imported ||
		first.Origin == Followed && second.Origin == Command && first.SignedAt <= second.SignedAt ||
		first.Origin == Followed && second.Origin == Followed && first.SignedAt < second.SignedAt
}

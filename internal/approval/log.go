// Package approval holds the rules by which a collector approves measurements and rosters. It does no I/O.
//
// An approval is a compare-and-swap: it lets the collector sign its file as the version after its base, and as no other. An
// old disk therefore revives nothing. See journal/approval-compare-and-swap.md.
package approval

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

const (
	// MaxFileCount is the number of most recently approved files that count. It bounds memory.
	MaxFileCount = 8
	// maxSequenceCount bounds a Log, which a signer of followed rosters can extend.
	maxSequenceCount = 256
)

// Entry is one approval. Its first five fields identify it, and nodes merge the others by maximum.
type Entry struct {
	// Epoch is the number of resets that the approving node knew. It orders entries before Sequence does, because a
	// restored node repeats the values of Sequence that its backup lacks.
	Epoch int64 `cbor:"epoch,omitzero"`
	// Sequence exceeds that of the last entry that the approving node had.
	Sequence uint64       `cbor:"sequence"`
	Digest   codec.Digest `cbor:"digest"`
	// Baseline is zero in a person's approval. In a followed roster it is the last roster that a person had approved.
	Baseline codec.Digest `cbor:"baseline,omitzero"`
	// CommandID tells apart equal commands at two nodes. It is 0 in an entry that each node derives from the same file.
	CommandID int64 `cbor:"command_id"`
	// Time is that of the command, or the date of a followed roster, in Unix nanoseconds.
	Time int64 `cbor:"time"`
	// FollowedAt is the Unix nanosecond at which a node has followed the roster, which its signer cannot choose, unlike Time.
	// LimitPeriod is that node's limit_period.
	FollowedAt  int64         `cbor:"followed_at,omitzero"`
	LimitPeriod time.Duration `cbor:"limit_period,omitzero"`
	// Base is the number of the version that the file may replace. KnownDigest is the file that was in use at the approval.
	Base        uint64       `cbor:"base"`
	KnownDigest codec.Digest `cbor:"known_digest,omitzero"`
	// IsRepetition is set if the file was in use or had been approved before, so that the entry withdraws others.
	IsRepetition bool `cbor:"repetition"`
	// IsConcurrent is set if another node has approved another file without knowing this one, so that their order is arbitrary.
	IsConcurrent bool `cbor:"concurrent"`
	IsWithdrawn  bool `cbor:"withdrawn"`
	// IsUnconfirmed is set if the entry precedes a reset, so that its withdrawal may be lost. It then replaces no file in use, and
	// stands only if IsAdopted says that it was not pending then, or that rounds have used its file since.
	IsUnconfirmed bool `cbor:"unconfirmed,omitzero"`
	IsAdopted     bool `cbor:"adopted,omitzero"`
}

func (e Entry) isDropped() bool { return e.IsUnconfirmed && !e.IsAdopted }

func (e Entry) stands() bool { return !e.IsWithdrawn && !e.isDropped() }

// IsFollowed reports whether a node has approved the entry by itself.
func (e Entry) IsFollowed() bool { return e.Baseline != codec.Digest{} }

// withdraws reports whether e withdraws other, which it has not preceded. Only a person withdraws a person's approval.
func (e Entry) withdraws(other Entry) bool {
	mayWithdraw := other.IsFollowed() || !e.IsFollowed()
	return e.IsRepetition && e.Digest != other.Digest && mayWithdraw
}

func compareEntries(a, b Entry) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(b.Baseline[:], a.Baseline[:]),
		cmp.Compare(a.CommandID, b.CommandID), bytes.Compare(a.Digest[:], b.Digest[:]))
}

// Log holds a collector's approvals of one kind, oldest first. No method modifies its receiver.
type Log []Entry

// Contains reports whether the log has entry, in any state.
func (l Log) Contains(entry Entry) bool {
	_, isFound := slices.BinarySearchFunc(l, entry, compareEntries)
	return isFound
}

func (l Log) findLastIndex(isMatch func(Entry) bool) int {
	for index, entry := range slices.Backward(l) {
		if isMatch(entry) {
			return index
		}
	}
	return -1
}

// Append returns the log with entry, whose Sequence and Base it sets. inUse is the latest version that the node
// knows. Approving a file again withdraws the approvals since its first one.
func (l Log) Append(entry Entry, inUse Version) Log {
	firstIndex := slices.IndexFunc(l, func(other Entry) bool { return other.Digest == entry.Digest })
	// A node whose record lags can know from an entry alone that rounds use the file.
	wasInUse := slices.ContainsFunc(l, func(other Entry) bool { return other.KnownDigest == entry.Digest })
	entry.IsRepetition = firstIndex >= 0 || entry.Digest == inUse.Digest || wasInUse
	entry.Base = inUse.Number
	entry.KnownDigest = inUse.Digest
	l = slices.Clone(l)
	for index, other := range l {
		entry.Epoch, entry.Sequence = max(entry.Epoch, other.Epoch), other.Sequence+1
		mayBeLater := index > firstIndex && !l.restoresEarlierEntry(index, entry.Digest) || other.KnownDigest == entry.Digest || other.IsConcurrent && !entry.IsFollowed()
		if mayBeLater && entry.withdraws(other) {
			l[index].IsWithdrawn = true
		}
	}
	l = append(l, entry)
	return l.dropOldEntries(l)
}

// restoresEarlierEntry reports whether the entry at index repeats a dropped approval that has preceded the first one of digest, while
// each approval of digest was dropped too. It then keeps its position, so that all dropped files can be repeated in their order.
func (l Log) restoresEarlierEntry(index int, digest codec.Digest) bool {
	firstIndex := slices.IndexFunc(l, func(entry Entry) bool { return entry.Digest == digest })
	isOriginal := func(entry Entry) bool { return entry.Digest == l[index].Digest && entry.isDropped() }
	isKept := func(entry Entry) bool { return entry.Digest == digest && !entry.isDropped() }
	return firstIndex >= 0 && slices.ContainsFunc(l[:firstIndex], isOriginal) && !slices.ContainsFunc(l[:index], isKept)
}

// Replace is Append for an edit of a file whose content had the digest previous. It withdraws that content.
func (l Log) Replace(previous codec.Digest, entry Entry, inUse Version) Log {
	if entry.Digest == previous {
		return l
	}
	l = slices.Clone(l)
	if entry.Digest != l.FindLatest().Digest {
		l = l.Append(entry, inUse)
	}
	if index := l.findLastIndex(func(other Entry) bool { return other.Digest == previous }); index >= 0 {
		l[index].IsWithdrawn = true
	}
	return l
}

// dropOldEntries omits the entries that are maxSequenceCount behind one of known with the same or a later epoch.
func (l Log) dropOldEntries(known Log) Log {
	return slices.DeleteFunc(slices.Clone(l), func(entry Entry) bool {
		return slices.ContainsFunc(known, func(other Entry) bool {
			return other.Epoch >= entry.Epoch && entry.Sequence+maxSequenceCount <= other.Sequence
		})
	})
}

// Merge returns the union of two nodes' logs. Entries that only one has are concurrent with those that only the other has.
// A withdrawal prevails over a concurrent entry, and any person's approval over a concurrently followed roster.
func (l Log) Merge(other Log) Log {
	// An entry that one log has dropped is not concurrent with its later ones.
	known := slices.Concat(l, other)
	l, other = l.dropOldEntries(known), other.dropOldEntries(known)
	ownOnly := slices.DeleteFunc(slices.Clone(l), other.Contains)
	otherOnly := slices.DeleteFunc(slices.Clone(other), l.Contains)
	markRepetitions(ownOnly, otherOnly)
	markRepetitions(otherOnly, ownOnly)
	entries := slices.Concat(l, other, ownOnly.applyConcurrent(otherOnly), otherOnly.applyConcurrent(ownOnly))
	slices.SortFunc(entries, compareEntries)
	var merged Log
	for _, entry := range entries {
		if !merged.Contains(entry) {
			merged = append(merged, entry)
		}
		last := &merged[len(merged)-1]
		last.Time = max(last.Time, entry.Time)
		last.FollowedAt = max(last.FollowedAt, entry.FollowedAt)
		last.LimitPeriod = max(last.LimitPeriod, entry.LimitPeriod)
		last.Base = max(last.Base, entry.Base)
		if bytes.Compare(entry.KnownDigest[:], last.KnownDigest[:]) > 0 {
			last.KnownDigest = entry.KnownDigest
		}
		last.IsRepetition = last.IsRepetition || entry.IsRepetition
		last.IsConcurrent = last.IsConcurrent || entry.IsConcurrent
		last.IsWithdrawn = last.IsWithdrawn || entry.IsWithdrawn
		last.IsUnconfirmed = last.IsUnconfirmed || entry.IsUnconfirmed
		last.IsAdopted = last.IsAdopted || entry.IsAdopted
	}
	return merged
}

// markRepetitions marks, in place, the commands that repeat an entry of missed which no command has made. Such an entry is
// imported from an earlier release or a configured file, and so precedes the command although its node lacked it.
func markRepetitions(commands, missed Log) {
	for index, entry := range commands {
		isImported := func(other Entry) bool {
			return other.Digest == entry.Digest && other.CommandID == 0 && !other.IsFollowed()
		}
		if entry.CommandID != 0 && slices.ContainsFunc(missed, isImported) {
			commands[index].IsRepetition = true
		}
	}
}

// applyConcurrent returns the log with the effect of entries that were made without knowing it.
func (l Log) applyConcurrent(concurrent Log) (marked Log) {
	for _, entry := range l {
		for _, other := range concurrent {
			hasOutdatedBaseline := entry.IsFollowed() && !other.IsFollowed()
			entry.IsWithdrawn = entry.IsWithdrawn || other.withdraws(entry) || hasOutdatedBaseline
			entry.IsConcurrent = entry.IsConcurrent || other.Digest != entry.Digest
		}
		marked = append(marked, entry)
	}
	return marked
}

// Advance returns the log of a node that has caught up from the version previous to current, which may be the same. It is
// lower if previous was used only by a generation that has been dropped since. That file is then pending again, and no other is.
func (l Log) Advance(previous, current Version) Log {
	l = slices.Clone(l)
	adoptedIndex := l.findLastIndex(func(entry Entry) bool { return entry.Digest == current.Digest && entry.Base+1 >= current.Number })
	if adoptedIndex >= 0 {
		l[adoptedIndex].IsAdopted = l[adoptedIndex].IsUnconfirmed
	}
	// Two files have one number in the descriptors of earlier releases, and in two that were signed concurrently.
	hasSameNumber := current != previous && current.Number == previous.Number
	for index, entry := range l {
		followsAdopted := adoptedIndex >= 0 && index > adoptedIndex && entry.Base+1 >= current.Number
		knowsCurrent := entry.KnownDigest == current.Digest || entry.Base > current.Number
		if followsAdopted {
			l[index].Base = max(entry.Base, current.Number)
		} else if hasSameNumber && index != adoptedIndex && !knowsCurrent {
			l[index].IsWithdrawn = true
		}
		// A base retires an entry only while the number rises, so each number that falls needs the flag, then and later.
		wasRetired := current.Number < previous.Number && entry.Base < previous.Number && entry.Digest != previous.Digest
		isRetired := current.Number != previous.Number && index < adoptedIndex && !entry.IsConcurrent && entry.KnownDigest != current.Digest
		if (wasRetired || isRetired) && l[index].mayReplace(current) {
			l[index].IsWithdrawn = true
		}
	}
	return l
}

// ListRecent returns the latest entry of each of the last MaxFileCount files, oldest first.
func (l Log) ListRecent() (recent Log) {
	for _, entry := range slices.Backward(l) {
		isListed := slices.ContainsFunc(recent, func(later Entry) bool { return later.Digest == entry.Digest })
		if !isListed && len(recent) < MaxFileCount {
			recent = append(recent, entry)
		}
	}
	slices.Reverse(recent)
	return recent
}

// ListPending returns the approvals whose files may replace inUse, oldest first.
func (l Log) ListPending(inUse Version) Log {
	return slices.DeleteFunc(l.ListRecent(), func(entry Entry) bool { return !entry.mayReplace(inUse) })
}

func (e Entry) mayReplace(inUse Version) bool {
	return e.stands() && e.Base >= inUse.Number && e.Digest != inUse.Digest && (!e.IsUnconfirmed || inUse == Version{})
}

// MarkUnconfirmed returns the log with IsUnconfirmed in each approval before epoch, since Advance can make any of them pending.
// Those that may replace inUse are dropped.
func (l Log) MarkUnconfirmed(inUse Version, epoch int64) Log {
	l = slices.Clone(l)
	for index, entry := range l {
		if entry.stands() && entry.Epoch < epoch {
			l[index].IsUnconfirmed = true
			l[index].IsAdopted = entry.IsAdopted || !entry.mayReplace(inUse)
		}
	}
	return l
}

// FindLatest returns the last entry that is neither withdrawn nor dropped, or the zero value.
func (l Log) FindLatest() Entry {
	if index := l.findLastIndex(Entry.stands); index >= 0 {
		return l[index]
	}
	return Entry{}
}

// ComputeFollowCutoff returns the Unix nanosecond up to which signed rosters are refused. It covers each followed roster,
// whatever the clock of a later command was.
func (l Log) ComputeFollowCutoff() int64 {
	cutoff := l.FindLatest().Time
	for _, entry := range l {
		if entry.IsFollowed() && !entry.isDropped() {
			cutoff = max(cutoff, entry.Time)
		}
	}
	return cutoff
}

// MayFollow reports whether a roster with the date signedAt, in Unix nanoseconds, is later than the latest approval. A node that
// has missed earlier rosters gives one a low Sequence, so a merge can put it before them. It is then followed again.
func (l Log) MayFollow(signedAt int64) bool {
	cutoff := l.ComputeFollowCutoff()
	latest := l.FindLatest()
	return signedAt > cutoff || signedAt == cutoff && latest.IsFollowed() && latest.Time < signedAt
}

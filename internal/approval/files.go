package approval

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

// File is a measurement or roster that a log has approved.
type File struct {
	Digest codec.Digest
	// Latest holds the approvals of the file that no other one follows, in reverse order of the log.
	Latest []Entry
	// Repeated holds the versions of the commands that a later command has repeated.
	Repeated []int64
	// IsWithdrawn is set if any of Latest is withdrawn.
	IsWithdrawn bool
}

// ListFiles returns the MaxFileCount most recently approved files, oldest first.
func (l Log) ListFiles() (files []File) {
	isRecent, isVoid, isSuperseded := l.FindRecentFollowed(), map[int64]bool{}, map[int64]bool{}
	for _, entry := range l {
		isVoid[entry.Version] = entry.Origin == Followed && (!isRecent[entry.Version] || l.isConcurrentWithCommand(entry))
	}
	valid := slices.DeleteFunc(slices.Clone(l), func(entry Entry) bool { return isVoid[entry.Version] })
	for _, entry := range slices.Backward(valid) {
		index := slices.IndexFunc(files, func(file File) bool { return file.Digest == entry.Digest })
		if isSuperseded[entry.Version] || index < 0 && len(files) == MaxFileCount {
			continue
		} else if index < 0 {
			index, files = len(files), append(files, File{Digest: entry.Digest})
		}
		file, relations := &files[index], l.relate(entry)
		file.Latest, file.IsWithdrawn = append(file.Latest, entry), file.IsWithdrawn || l.isWithdrawn(entry, relations, isVoid)
		for _, other := range valid {
			if other.Digest == entry.Digest && relations[other.Version] == earlier {
				if isSuperseded[other.Version] = true; entry.Origin == Command && other.Origin == Command {
					file.Repeated = append(file.Repeated, other.Version)
				}
			}
		}
	}
	slices.Reverse(files)
	return files
}

// isConcurrentWithCommand makes a followed roster void. Its node has applied the limits of change to another baseline, or has
// missed a withdrawal.
func (l Log) isConcurrentWithCommand(entry Entry) bool {
	relations := l.relate(entry)
	return slices.ContainsFunc(l, func(other Entry) bool { return other.Origin == Command && relations[other.Version] == concurrent })
}

// isWithdrawn reports whether some order of the commands that agrees with causality puts entry between two approvals of
// another file. That holds unless the approvals of that file are all earlier, or all later.
func (l Log) isWithdrawn(entry Entry, relations map[int64]relation, isVoid map[int64]bool) bool {
	counts := map[codec.Digest][unrelated]int{}
	for _, other := range l {
		relation := relations[other.Version]
		// Only a person withdraws what a person has approved. A void roster withdraws nothing, but a repetition of it does.
		isIgnored := other.Origin == Followed && relation != earlier && (entry.Origin != Followed || isVoid[other.Version])
		if other.Digest == entry.Digest || relation == unrelated || isIgnored {
			continue
		}
		count := counts[other.Digest]
		count[relation]++
		counts[other.Digest] = count
		if total := count[earlier] + count[concurrent] + count[later]; total > 1 && count[earlier] < total && count[later] < total {
			return true
		}
	}
	return false
}

// ListRetired returns the versions of the entries that a round retires by using the file with the given digest: those
// that neither approve it nor follow an approval of it. It disregards the approvals that are retired already. If no other
// one has that digest, isApproved is unset, and it returns every version: this node has missed a later approval.
func (l Log) ListRetired(digest codec.Digest, retired map[int64]bool) (versions []int64, isApproved bool) {
	isKept := map[int64]bool{}
	for _, entry := range l {
		if entry.Digest != digest || retired[entry.Version] || isKept[entry.Version] {
			continue
		}
		isApproved, isKept[entry.Version] = true, true
		for version, relation := range l.relate(entry) {
			isKept[version] = isKept[version] || relation == later
		}
	}
	for _, entry := range l {
		if !isKept[entry.Version] {
			versions = append(versions, entry.Version)
		}
	}
	return versions, isApproved
}

// ListReplaced returns the digests of the recent files whose approvals all precede that of the file in use.
func (l Log) ListReplaced(digest codec.Digest, retired map[int64]bool) (digests []codec.Digest) {
	index := slices.IndexFunc(l, func(entry Entry) bool { return entry.Digest == digest && !retired[entry.Version] })
	if index < 0 {
		return nil
	}
	relations, isApprovedLater := l.relate(l[index]), map[codec.Digest]bool{digest: true}
	for _, entry := range l {
		isApprovedLater[entry.Digest] = isApprovedLater[entry.Digest] || relations[entry.Version] != earlier
	}
	for _, entry := range l[max(index-MaxImportedCount, 0):index] {
		if !isApprovedLater[entry.Digest] {
			digests = append(digests, entry.Digest)
		}
	}
	return digests
}

package logfile

import (
	"hash/maphash"
	"slices"
)

const (
	// maxCopyPollCount is the most polls in which a program that has read its input writes a copy.
	maxCopyPollCount = 20
	// maxComparedBytes bounds the search of an earlier file, which must not stall the follower. A longer one may hold any line.
	maxComparedBytes = 64 << 20
)

// This file decides whether a new log without numbered heartbeats is a copy of an earlier one. Equal events are common, so
// content alone cannot. A copy needs all of these:
//
//  1. Another process has read an earlier file.
//  2. The new file's first writer has closed it soon after its first write, or as that reader ended. A daemon keeps it open.
//  3. The read fell within that opening, as in a filter, or the new file repeats its predecessor's lines, as in an editor.

// listReadFiles returns the files other than file that another process has read since Open.
func (f *Follower) listReadFiles(file *openFile) []*openFile {
	return slices.DeleteFunc(slices.Clone(f.files), func(other *openFile) bool { return other == file || !other.history.isRead })
}

// mayBecomeCopy reports whether a later poll can find that the lines read so far from file are a copy.
func (f *Follower) mayBecomeCopy(file *openFile) bool {
	history, pollIndex := file.history, f.history.pollIndex
	isUndecided := history.firstClosePoll == 0 || pollIndex-history.firstClosePoll <= 1
	return isUndecided && file.firstData.pollIndex > 0 && pollIndex-file.firstData.pollIndex <= maxCopyPollCount+1 &&
		!f.chain.isNumbered && history.name == f.history.log.name && len(f.listReadFiles(file)) > 0
}

// isCopy judges file in the poll after its first writer's close and in the next, because cp closes its source last. A writer that
// fills a file in order to rotate it has renamed it by then.
func (f *Follower) isCopy(file *openFile) bool {
	history, isUnread := file.history, file.offset == 0
	// The close of a file in a directory that had no watch may have been missed.
	mayBeClosed := history.isAdopted && isUnread
	isDue := mayBeClosed || (history.firstClosePoll > 0 && (isUnread || f.history.pollIndex-history.firstClosePoll <= 1))
	if !isDue || history.isCopyReported || f.chain.isNumbered || history.name != f.history.log.name {
		return false
	}
	var predecessor *openFile
	for _, other := range f.files {
		if other != file && other.info.Size() > 0 {
			predecessor = other
		}
	}
	return slices.ContainsFunc(f.listReadFiles(file), func(original *openFile) bool {
		isQuick := history.firstClosePoll-history.firstWritePoll <= maxCopyPollCount || history.firstClosePoll-original.history.lastReadPoll <= 1
		return isQuick && (history.isFiltered || (original == predecessor && f.repeatsLines(file, original)))
	})
}

// repeatsLines reports whether most of the distinct events at the start of file are in original, or file has over half its size, as
// after an edit of every line. One event per opening is a per-line writer's, unless it is all that original has.
func (f *Follower) repeatsLines(file, original *openFile) bool {
	hashes, eventCount, originalCount := map[uint64]bool{}, 0, 0
	defer clear(hashes)
	f.scanEvents(file, ReadBytes, func(hash uint64) {
		hashes[hash] = true
		eventCount++
	})
	isPerLine, distinctCount := eventCount <= file.history.countOpenings(), len(hashes)
	switch size := original.info.Size(); {
	case eventCount == 0 || (isPerLine && size > ReadBytes):
		return false
	case !isPerLine && (size > maxComparedBytes || 2*file.info.Size() > size):
		return true
	}
	f.scanEvents(original, original.info.Size(), func(hash uint64) {
		delete(hashes, hash)
		originalCount++
	})
	return 2*len(hashes) < distinctCount && (!isPerLine || originalCount == 1)
}

// scanEvents passes the hash of each event in the first maxBytes of file.
func (f *Follower) scanEvents(file *openFile, maxBytes int64, handleHash func(uint64)) {
	splitter := Splitter{HandleLine: func(line []byte) {
		if beginsObject(line) && !isHeartbeat(line) {
			handleHash(maphash.Bytes(fingerprintSeed, line))
		}
	}}
	defer splitter.reset(false)
	for offset := int64(0); offset < maxBytes; offset += ReadBytes {
		data, _ := file.readAt(f.buffer, offset) // The read of its lines reports an error.
		splitter.Split(data)
		clear(data)
	}
	splitter.flushObject()
}

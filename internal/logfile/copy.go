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

// listReadFiles returns the files other than file that another process may have read. Nothing shows a read before Open, so that is
// assumed for a daemon's log, in which a writer that fills and closes a file is unusual.
func (f *Follower) listReadFiles(file *openFile) []*openFile {
	return slices.DeleteFunc(slices.Clone(f.files), func(other *openFile) bool {
		isRead := other.history.isRead || (other.hadLinesAtOpen && f.hasHeartbeats)
		return other == file || !isRead
	})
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

// repeatsLines reports whether at least half of the distinct pairs of events at the start of file are in original. One event per
// opening is the work of a writer that opens the log for each line, unless it is all that original has.
func (f *Follower) repeatsLines(file, original *openFile) bool {
	hashes, eventCount := map[uint64]bool{}, 0
	defer clear(hashes)
	f.scanEvents(file, ReadBytes, func(hash uint64) bool {
		hashes[hash] = true
		eventCount++
		return true
	})
	isPerLine, distinctCount, originalCount := eventCount <= file.history.countOpenings(), len(hashes), 0
	isRepeated := func() bool { return 2*len(hashes) <= distinctCount }
	isWhole := distinctCount == 0 || f.scanEvents(original, maxComparedBytes, func(hash uint64) bool {
		delete(hashes, hash)
		if originalCount++; isPerLine {
			return originalCount == 1
		}
		return !isRepeated()
	})
	return distinctCount > 0 && (isRepeated() || !isWhole) && (!isPerLine || originalCount == 1)
}

// scanEvents passes a hash of each event and its predecessor in the first maxBytes of file, until handleHash returns false. It
// reports whether it has reached the end of the file.
func (f *Follower) scanEvents(file *openFile, maxBytes int64, handleHash func(uint64) bool) (isWhole bool) {
	isStopped := false
	var pair [2]uint64
	splitter := Splitter{HandleLine: func(line []byte) {
		if !isStopped && beginsObject(line) && !isHeartbeat(line) {
			pair = [2]uint64{pair[1], maphash.Bytes(fingerprintSeed, line)}
			isStopped = !handleHash(maphash.Comparable(fingerprintSeed, pair))
		}
	}}
	defer splitter.reset(false)
	for offset := int64(0); offset < maxBytes && !isStopped; offset += ReadBytes {
		data, err := file.readAt(f.buffer, offset)
		splitter.Split(data)
		if clear(data); len(data) < ReadBytes {
			splitter.flushObject()
			return err == nil
		}
	}
	return false
}

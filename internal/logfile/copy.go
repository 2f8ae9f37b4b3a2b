package logfile

import (
	"hash/maphash"
	"math"
	"slices"
)

const (
	// maxCopyPollCount is the most polls in which a program that has read its input writes a copy.
	maxCopyPollCount = 20
	// maxComparedBytes is the end of an earlier file that is searched, which must not stall the follower.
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

// repeatsLines reports whether file repeats more of original than chance explains. Events that occur only once in original in that
// order suffice. Common ones must come in an unusual quantity: over half of original, or twice as much as it has ever got in a poll.
// With both, the events may even have been altered.
func (f *Follower) repeatsLines(file, original *openFile) bool {
	// No poll has seen the writers of an original with maxPollBytes 0.
	isBurst := original.maxPollBytes > 0 && max(file.maxPollBytes, file.info.Size()-file.offset) > 2*original.maxPollBytes
	isLarge := 2*file.info.Size() > original.info.Size()
	events, pairs := occurrenceCounts{}, occurrenceCounts{}
	defer clear(events)
	defer clear(pairs)
	f.scanEvents(file, 0, ReadBytes, func(event, pair uint64) { events[event], pairs[pair] = 0, 0 })
	if delete(pairs, 0); len(events) == 0 {
		return false
	} else if isBurst && isLarge && original.info.Size() > 4*original.maxPollBytes { // A few polls show no usual quantity.
		return true
	}
	start := max(original.info.Size()-maxComparedBytes, 0)
	f.scanEvents(original, start, original.info.Size(), func(event, pair uint64) {
		events.addOccurrence(event)
		pairs.addOccurrence(pair)
	})
	return pairs.isHalfFound(1) || ((isBurst || isLarge) && (start > 0 || events.isHalfFound(math.MaxInt)))
}

// occurrenceCounts has the hashes of a file's events, with the number of times that each is in an earlier file.
type occurrenceCounts map[uint64]int

func (c occurrenceCounts) addOccurrence(hash uint64) {
	if count, isKnown := c[hash]; isKnown {
		c[hash] = count + 1
	}
}

// isHalfFound reports whether at least half of the hashes occur from 1 to maxCount times.
func (c occurrenceCounts) isHalfFound(maxCount int) bool {
	foundCount := 0
	for _, count := range c {
		if count > 0 && count <= maxCount {
			foundCount++
		}
	}
	return foundCount > 0 && 2*foundCount >= len(c)
}

// scanEvents passes the hash of each event between two offsets of file, and that of its pair with the previous one, or 0 for the first.
func (f *Follower) scanEvents(file *openFile, start, end int64, handleHashes func(event, pair uint64)) {
	var previous uint64
	splitter := Splitter{HandleLine: func(line []byte) {
		if !beginsObject(line) || isHeartbeat(line) {
			return
		}
		event, pair := maphash.Bytes(fingerprintSeed, line), uint64(0)
		if previous != 0 {
			pair = maphash.Comparable(fingerprintSeed, [2]uint64{previous, event})
		}
		handleHashes(event, pair)
		previous = event
	}}
	defer splitter.reset(false)
	for offset := start; offset < end; offset += ReadBytes {
		data, _ := file.readAt(f.buffer, offset) // The read of its lines reports an error.
		splitter.Split(data)
		clear(data)
	}
	splitter.flushObject()
}

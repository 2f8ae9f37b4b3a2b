package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The record cache is one file with copies of the published rounds' records, so that Open need not read a file for
// each. Only a late dispute changes such a record. Aborted rounds are not cached, because a late abort vote changes
// theirs. See journal/start-up-reads.md.
const (
	recordCacheName = "published-rounds"
	// uncachedDirectory has a file for each round with a late dispute, so that a cache of any age is valid for the others.
	uncachedDirectory = "uncached"
	// The cache is rewritten once it lacks minUncachedCount records, and at least one in maxWriteAmplification.
	minUncachedCount      = 16
	maxWriteAmplification = 256
	// maxCachedCount keeps the file within the limits of the codec and the store.
	maxCachedCount = 1 << 16
)

// loadRecordCache returns no records if the file is missing or corrupt.
func (l *Ledger) loadRecordCache() map[protocol.RoundID]record {
	var records []record
	l.env.LoadOrExit(recordCacheName, &records)
	cache := make(map[protocol.RoundID]record, len(records))
	for _, cached := range records {
		cache[cached.Times.ID] = cached
	}
	for _, name := range l.env.ListFilesOrExit(uncachedDirectory) {
		id, _ := protocol.ParseRoundID(name)
		delete(cache, id)
	}
	return cache
}

// saveRecordCacheIfDue writes without mutex, so that it delays no request. A failed write leaves a valid cache or none.
func (l *Ledger) saveRecordCacheIfDue() {
	records := l.takeRecordsToCache()
	if len(records) == 0 {
		return
	}
	if err := l.env.Store.Write(recordCacheName, codec.Encode(records)); err != nil {
		l.env.Logger.Warn("cannot write the record cache", "file", recordCacheName, "error", err)
	}
}

// takeRecordsToCache returns the published records and resets uncachedCount, if a rewrite is due. None is due during
// catch-up, which would rewrite the file many times.
func (l *Ledger) takeRecordsToCache() (records []record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.uncachedCount < max(minUncachedCount, len(l.entries)/maxWriteAmplification) || !l.isReadable() {
		return nil
	}
	l.uncachedCount = 0
	for _, entry := range slices.Backward(l.entries) {
		if entry.IsPublished() && len(records) < maxCachedCount {
			records = append(records, entry.record)
		}
	}
	return records
}

// hasCacheMismatch reports whether the entry of round id stems from the cache, and its record file is corrupt or has
// another summary. Only that file says which result is stored: one that was fetched again can differ in its signatures.
func (l *Ledger) hasCacheMismatch(id protocol.RoundID) bool {
	entry := l.Get(id)
	if entry == nil || !entry.isFromCache {
		return false
	}
	var stored record
	return !l.env.LoadOrExit(formatName(RecordDirectory, id), &stored) || stored.Summary != entry.Summary
}

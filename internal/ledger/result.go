package ledger

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// AddResult durably records a result that the caller has assembled from verified parts.
func (l *Ledger) AddResult(round *protocol.Round, result *protocol.Result) error {
	return l.storeResult(round, result, result.Encode(), &protocol.Evidence{})
}

// storeResult writes the result and its summary before the record that refers to them. After a crash in between,
// the files are unreferenced and are written again. A keeper adds its receipt in the same write as the reference.
func (l *Ledger) storeResult(round *protocol.Round, result *protocol.Result, encoded []byte, evidence *protocol.Evidence) error {
	summary := codec.Encode(result.Summarize(encoded))
	// The large writes happen outside the ledger's mutex. This one keeps two results from mixing their files.
	resultMutex := &l.resultMutexes[int64(round.ID)%int64(len(l.resultMutexes))]
	resultMutex.Lock()
	defer resultMutex.Unlock()
	if current := l.Get(round.ID); current == nil || current.NeedsMasks() {
		l.env.Check(l.env.Store.Write(formatName(resultDirectory, round.ID), encoded))
		l.env.Check(l.env.Store.Write(formatName(summaryDirectory, round.ID), summary))
	}
	return l.updateEntry(round.ID, round, func(entry *Entry) error {
		if entry.IsAborted() {
			return fmt.Errorf("round %s is aborted and cannot have a result", round.ID)
		}
		if !entry.Outline.HasResult() {
			entry.record = record{Times: round.Times, Summary: codec.HashBytes(summary), Receipts: entry.Receipts}
			entry.Round, entry.Roster = nil, nil
			if index := entry.Network.FindKeeper(l.env.Key.Public()); index >= 0 {
				entry.Receipts[index] = entry.SignReceipt(l.env.Key, entry.Summary)
			}
		}
		return mergeReceipts(entry, evidence)
	})
}

// loadOutcomeFile reads the result or summary of a round whose entry has a result. If the file is corrupt or
// missing, it drops the entry, which the next Step fetches again from the other collectors.
func (l *Ledger) loadOutcomeFile(directory string, id protocol.RoundID) ([]byte, bool) {
	data, found := l.env.LoadBytes(formatName(directory, id))
	if found {
		return data, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasID := func(entry *Entry) bool { return entry.ID == id }
	l.entries, l.open = slices.DeleteFunc(l.entries, hasID), slices.DeleteFunc(slices.Clone(l.open), hasID)
	for _, peer := range l.peers {
		peer.restartSync()
	}
	l.env.Wake()
	return nil, false
}

func (l *Ledger) loadSummary(id protocol.RoundID) (*protocol.Round, *protocol.Summary) {
	body, found := l.loadOutcomeFile(summaryDirectory, id)
	if !found {
		return nil, nil
	}
	round, summary, err := protocol.ParseSummary(l.env.GetSettings().Chain, body)
	if err != nil {
		l.env.Fail(fmt.Errorf("stored summary of round %s: %w", id, err))
	}
	return round, summary
}

// LoadLatestSummary returns the summary of the latest round with a result, or nils.
func (l *Ledger) LoadLatestSummary() (*protocol.Round, *protocol.Summary) {
	l.mutex.Lock()
	var id protocol.RoundID
	for _, entry := range slices.Backward(l.entries) {
		if entry.Summary != (codec.Digest{}) {
			id = entry.ID
			break
		}
	}
	l.mutex.Unlock()
	if id == 0 {
		return nil, nil
	}
	return l.loadSummary(id)
}

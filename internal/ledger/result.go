package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// encodedResult holds the contents of a result's two files.
type encodedResult struct {
	round           *protocol.Round
	proposal        *protocol.Proposal
	result, summary []byte
}

func newEncodedResult(round *protocol.Round, result *protocol.Result, encoded []byte) *encodedResult {
	return &encodedResult{round, result.Proposal, encoded, codec.Encode(result.Summarize(encoded))}
}

func assembleResult(entry *Entry, releases []*protocol.Release) (*encodedResult, error) {
	result, err := entry.Round.AssembleResult(entry.Roster.Roster, entry.Proposal, entry.Votes, releases)
	if err != nil {
		return nil, err
	}
	return newEncodedResult(entry.Round, result, result.Encode()), nil
}

// AddResult assembles and durably records the result of an entry for which IsAssemblable holds.
// The caller has verified releases.
func (l *Ledger) AddResult(entry *Entry, releases []*protocol.Release) error {
	assembled, err := assembleResult(entry, releases)
	if err != nil {
		return err
	}
	return l.storeResult(assembled, &protocol.Evidence{})
}

// MergeReleases is Merge for the result that remote describes, given only the releases. It does nothing if the ledger
// lacks another part of the result, or has the result.
func (l *Ledger) MergeReleases(remote protocol.Inventory, releases []*protocol.Release) error {
	entry := l.Get(remote.Times.ID)
	if entry == nil || !entry.IsAssemblable() {
		return nil
	}
	if err := entry.VerifyReleases(entry.Inventory.Proposal, releases); err != nil {
		return err
	}
	assembled, err := assembleResult(entry, releases)
	if err != nil {
		return err
	}
	// A signer can give two collectors different valid signatures, and their results then differ in those bytes.
	if digest := codec.HashBytes(assembled.summary); digest != remote.Summary {
		return fmt.Errorf("round %s: the releases give summary %s, expected %s", entry.ID, digest, remote.Summary)
	}
	return l.storeResult(assembled, &protocol.Evidence{})
}

// storeResult writes the result and its summary before the record that refers to them. After a crash in between,
// the files are unreferenced and are written again. A keeper adds its receipt in the same write as the reference.
func (l *Ledger) storeResult(encoded *encodedResult, evidence *protocol.Evidence) error {
	round := encoded.round
	roundMutex := l.getRoundMutex(round.ID)
	roundMutex.Lock()
	defer roundMutex.Unlock()
	if !round.BelongsTo(l.GetChain()) {
		return fmt.Errorf("the network file has moved round %s to other collectors", round.ID)
	}
	if current := l.Get(round.ID); current == nil || current.NeedsMasks() || current.MayHaveLostResult() {
		l.env.ExitOnError(l.env.Store.Write(formatName(ResultDirectory, round.ID), encoded.result))
		l.env.ExitOnError(l.env.Store.Write(formatName(SummaryDirectory, round.ID), encoded.summary))
	}
	return l.updateLockedEntry(round.ID, round, func(entry *Entry) error {
		if entry.IsAborted() && !entry.MayHaveLostResult() {
			return fmt.Errorf("round %s is aborted and cannot have a result", round.ID)
		}
		sets := slices.Concat(entry.DraftSets, evidence.DraftSets)
		if !entry.Inventory.HasResult() {
			entry.setDraftSets(nil)
			entry.record = record{Times: round.Times, Summary: codec.HashBytes(encoded.summary), Receipts: entry.Receipts}
			entry.Round, entry.Roster = nil, nil
			if index := entry.Network.FindKeeper(l.key); index >= 0 {
				entry.Receipts[index] = entry.SignReceipt(l.env.Key, entry.Summary)
			}
		}
		return errors.Join(mergeReceipts(entry, evidence), mergeLateDisputes(entry, encoded.proposal, sets))
	})
}

// loadOutcomeFile reads the result or summary of a round whose entry has a result. If the file is corrupt or
// missing, or hasCacheMismatch holds, it drops the entry, which the next Step fetches again from the other collectors.
func (l *Ledger) loadOutcomeFile(directory string, id protocol.RoundID) ([]byte, bool) {
	data, found := l.env.LoadBytesOrExit(formatName(directory, id))
	if found && !l.hasCacheMismatch(id) {
		return data, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.findEntry(id); entry != nil {
		l.removeRanges(getPeriod(entry.Times))
	}
	l.removeEntries(func(entry *Entry) bool { return entry.ID == id })
	for _, peer := range l.peers {
		peer.restartSync()
	}
	l.env.Wake()
	return nil, false
}

// LoadLatestSummary returns the summary of the latest round with a result, or nils.
func (l *Ledger) LoadLatestSummary() (*protocol.Round, *protocol.Summary) {
	return l.LoadSummaryBefore(math.MaxInt64)
}

// LoadSummaryBefore is LoadLatestSummary for the rounds that start before end.
func (l *Ledger) LoadSummaryBefore(end protocol.RoundID) (*protocol.Round, *protocol.Summary) {
	l.mutex.Lock()
	var id protocol.RoundID
	for _, entry := range slices.Backward(l.entries) {
		if entry.Summary != (codec.Digest{}) && entry.ID < end {
			id = entry.ID
			break
		}
	}
	l.mutex.Unlock()
	if id == 0 {
		return nil, nil
	}
	body, found := l.loadOutcomeFile(SummaryDirectory, id)
	if !found {
		return nil, nil
	}
	round, summary, err := protocol.ParseSummary(l.GetChain(), body)
	if err != nil {
		l.env.Exit(fmt.Errorf("stored summary of round %s: %w", id, err))
	}
	return round, summary
}

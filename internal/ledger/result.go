package ledger

import (
	"errors"
	"fmt"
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

// AddResult assembles and durably records the result of an entry for which IsAssemblable holds, at the tally. The caller has
// verified releases. The error of done wraps ErrNotReserved if a later call may succeed.
func (l *Ledger) AddResult(entry *Entry, releases []*protocol.Release, done func(error)) {
	assembled, err := assembleResult(entry, releases)
	if err != nil {
		done(err)
		return
	}
	l.reserveResult(entry.Round, codec.HashBytes(assembled.summary), func(err error) {
		if err == nil {
			err = l.storeResult(assembled, &protocol.Evidence{})
		}
		done(err)
	})
}

// MergeReleases is Merge for the result that remote describes, given only the releases and the attestation. It does nothing if the ledger
// lacks another part of the result, or has the result.
func (l *Ledger) MergeReleases(remote protocol.Inventory, releases []*protocol.Release, attestation protocol.Signature) error {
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
	return l.storeReceivedResult(assembled, &protocol.Evidence{Attestation: attestation})
}

// storeResult writes the result and its summary before the record that refers to them. After a crash in between,
// the files are unreferenced and are written again. A keeper adds its receipt in the same write as the reference.
func (l *Ledger) storeResult(encoded *encodedResult, evidence *protocol.Evidence) error {
	round := encoded.round
	roundMutex := l.getRoundMutex(round.ID)
	roundMutex.Lock()
	defer roundMutex.Unlock()
	if !round.BelongsTo(l.GetGenerations()) {
		return fmt.Errorf("the network file has moved round %s to other collectors", round.ID)
	}
	l.unattestedResults.Delete(round.ID)
	if current := l.Get(round.ID); current == nil || current.NeedsMasks() || current.MayHaveLostResult() {
		l.env.ExitOnError(l.env.Store.Write(formatName(ResultDirectory, round.ID), encoded.result))
		l.env.ExitOnError(l.env.Store.Write(formatName(SummaryDirectory, round.ID), encoded.summary))
	}
	return l.updateLockedEntry(round.ID, round, func(entry *Entry) error {
		if entry.IsAborted() && !entry.MayHaveLostResult() {
			return fmt.Errorf("round %s is aborted and cannot have a result", round.ID)
		}
		sets := slices.Concat(entry.PendingSets, evidence.PendingSets)
		if !entry.Inventory.HasResult() {
			entry.setPendingSets(nil)
			entry.record = record{Times: round.Times, Summary: codec.HashBytes(encoded.summary), Receipts: entry.Receipts, Attestation: evidence.Attestation}
			entry.Round = nil
			entry.Roster = nil
			if index := entry.Network.FindKeeper(l.key); index >= 0 {
				entry.Receipts[index] = entry.SignReceipt(l.env.Key, entry.Summary)
			}
		}
		return errors.Join(mergeReceipts(entry, evidence), mergeLateDisputes(entry, encoded.proposal, sets))
	})
}

package ledger

import (
	"fmt"
	"math"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// loadOutcomeFile reads the result or summary of a round whose entry has a result. It rebuilds a summary from the result.
// If the result is corrupt or missing, or hasCacheMismatch holds, it drops the entry, which the next Step fetches again from the other collectors.
func (l *Ledger) loadOutcomeFile(directory string, id protocol.RoundID) ([]byte, bool) {
	data, found := l.env.LoadCopyOrExit(formatName(directory, id))
	if !found && directory == SummaryDirectory {
		data, found = l.rebuildSummary(id)
	}
	if found && !l.hasCacheMismatch(id) {
		return data, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.findEntry(id); entry != nil {
		l.removeRanges(getPeriod(entry.Times))
		// As after a restart, the node's lack of a certificate shows nothing about the time before.
		l.witnessStart, l.history.StartedAt = l.env.GetUptime(), 0
	}
	l.removeEntries(func(entry *Entry) bool { return entry.ID == id })
	for _, peer := range l.peers {
		peer.restartSync()
	}
	l.env.Wake()
	return nil, false
}

// rebuildSummary returns the summary that the round's entry names, if the stored result gives it.
func (l *Ledger) rebuildSummary(id protocol.RoundID) (summary []byte, isRebuilt bool) {
	var result protocol.Result
	encoded, found := l.env.LoadCopyOrExit(formatName(ResultDirectory, id))
	if !found || codec.Decode(encoded, &result) != nil {
		return nil, false
	}
	summary = codec.Encode(result.Summarize(encoded))
	isCurrent := func() bool {
		entry := l.Get(id)
		return entry != nil && entry.Summary == codec.HashBytes(summary)
	}
	if !isCurrent() {
		return nil, false
	}
	// The caller may hold the round's mutex.
	l.env.Go(func() {
		roundMutex := l.getRoundMutex(id)
		roundMutex.Lock()
		defer roundMutex.Unlock()
		if !isCurrent() {
			return
		}
		if err := l.env.Store.Write(formatName(SummaryDirectory, id), summary); err != nil {
			l.env.Logger.Warn("cannot replace a corrupt summary", "round", id, "error", err)
		}
	})
	return summary, true
}

// LoadLatestSummary returns the summary of the latest round with a result, or nils.
func (l *Ledger) LoadLatestSummary() (*protocol.Round, *protocol.Summary) {
	return l.LoadSummaryBefore(math.MaxInt64)
}

// LoadSummaryBefore is LoadLatestSummary for the rounds that start before end.
func (l *Ledger) LoadSummaryBefore(end protocol.RoundID) (*protocol.Round, *protocol.Summary) {
	l.mutex.Lock()
	index, _ := searchEntries(l.entries, end)
	id := protocol.RoundID(computeProgress(l.entries[:index]).Result)
	l.mutex.Unlock()
	if id == 0 {
		return nil, nil
	}
	body, found := l.loadOutcomeFile(SummaryDirectory, id)
	if !found {
		return nil, nil
	}
	round, summary, err := protocol.ParseSummary(l.GetGenerations(), body)
	if err != nil {
		l.env.Exit(fmt.Errorf("stored summary of round %s: %w", id, err))
	}
	return round, summary
}

// LoadRecentAttendance returns the latest rounds before end that have a result, latest first, with their attendance.
func (l *Ledger) LoadRecentAttendance(end protocol.RoundID) (ids []protocol.RoundID, history []privacy.Attendance) {
	for len(ids) < privacy.AttendanceRoundCount {
		round, summary := l.LoadSummaryBefore(end)
		if round == nil {
			break
		}
		end = round.ID
		ids = append(ids, round.ID)
		history = append(history, summary.Totals.GetAttendance)
	}
	return ids, history
}

// LoadAttendance returns the attendance of the given rounds, unless this node lacks the result of one.
func (l *Ledger) LoadAttendance(ids []protocol.RoundID) (history []privacy.Attendance, isComplete bool) {
	for _, id := range ids {
		round, summary := l.LoadSummaryBefore(id + 1)
		if round == nil || round.ID != id {
			return nil, false
		}
		history = append(history, summary.Totals.GetAttendance)
	}
	return history, true
}

// loadResult returns the result of a round whose entry has one, or nil if that must be fetched again.
func (l *Ledger) loadResult(id protocol.RoundID) *protocol.Result {
	data, found := l.loadOutcomeFile(ResultDirectory, id)
	if !found {
		return nil
	}
	result := new(protocol.Result)
	if err := codec.Decode(data, result); err != nil {
		l.env.Exit(fmt.Errorf("stored result of round %s: %w", id, err))
	}
	return result
}

// IncludedRelay is a relay of a result, with its index in the roster.
type IncludedRelay struct {
	Index      int
	Enrollment codec.Digest
}

// IncludedSet holds the included relays of a result with the given descriptor.
type IncludedSet struct {
	Descriptor codec.Digest
	Relays     map[identity.PublicKey]IncludedRelay
}

// LoadIncludedSet returns the set of a round whose entry has a result, or nil if that must be fetched again.
func (l *Ledger) LoadIncludedSet(id protocol.RoundID) *IncludedSet {
	result := l.loadResult(id)
	if result == nil {
		return nil
	}
	digests := result.Proposal.ListEnrollments()
	relays := make(map[identity.PublicKey]IncludedRelay, len(digests))
	for index, inclusion := range result.Proposal.Inclusions {
		if inclusion == protocol.Included {
			relays[result.Roster.Relays[index].PublicKey] = IncludedRelay{index, digests[len(relays)]}
		}
	}
	return &IncludedSet{result.Proposal.Descriptor, relays}
}

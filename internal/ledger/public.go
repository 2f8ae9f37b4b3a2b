package ledger

import (
	"errors"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// State is the public state of a round.
type State string

// The values of State. Only Published and Aborted are final.
const (
	Scheduled   State = "scheduled"
	Counting    State = "counting"
	Closing     State = "closing"
	Published   State = "published"
	Aborted     State = "aborted"
	Unconfirmed State = "unconfirmed"
)

var (
	// ErrNotPublished reports a round without a published result.
	ErrNotPublished = errors.New("round is not published")
	// ErrCatchingUp reports that this collector may still lack rounds that the others have published.
	ErrCatchingUp = errors.New("collector is catching up with the other collectors")
)

// RoundInfo is the public description of a round.
type RoundInfo struct {
	Times protocol.Times
	State State
	// Reason says why a round is aborted or unconfirmed, and names the keepers concerned.
	Reason string
}

// ListRounds returns every round that has a descriptor, oldest first.
func (l *Ledger) ListRounds() ([]RoundInfo, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isReadable() {
		return nil, ErrCatchingUp
	}
	now := l.env.Now()
	rounds := make([]RoundInfo, len(l.entries))
	for index, entry := range l.entries {
		rounds[index] = l.describeEntry(entry, now)
	}
	return rounds, nil
}

// DescribeEntry returns the public description of entry.
func (l *Ledger) DescribeEntry(entry *Entry) RoundInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.describeEntry(entry, l.env.Now())
}

// isReadable reports whether the ledger has fetched everything from so many collectors that one of them holds
// each published result: the tally and a majority of keepers hold it, and this collector may have lost its copy.
func (l *Ledger) isReadable() bool {
	generation := l.GetChain().At(l.env.Now().Unix())
	caughtUpCount := 0
	for _, p := range l.peers {
		if p.isCaughtUp(0) && generation.HasCollector(p.PublicKey) {
			caughtUpCount++
		}
	}
	return caughtUpCount > len(generation.Keepers)-generation.Majority()
}

func (l *Ledger) describeEntry(entry *Entry, now time.Time) RoundInfo {
	info := RoundInfo{Times: entry.Times}
	switch {
	case entry.IsPublished():
		info.State = Published
	case entry.IsAborted():
		info.State, info.Reason = Aborted, explainAborts(entry)
	case now.Before(entry.ID.Time()):
		info.State = Scheduled
	case now.Before(entry.Times.EndTime()):
		info.State = Counting
	case now.Before(entry.Times.ExpiryTime()):
		info.State = Closing
	default:
		info.State, info.Reason = Unconfirmed, l.explainUnconfirmed(entry)
	}
	return info
}

// findPublished returns the entry of a published round. A published result never changes, so it needs no catch-up.
func (l *Ledger) findPublished(id protocol.RoundID) (*Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.findEntry(id)
	switch {
	case entry != nil && entry.IsPublished():
		return entry, nil
	case (entry != nil && entry.IsAborted()) || l.isReadable():
		return nil, ErrNotPublished
	}
	return nil, ErrCatchingUp
}

// ReadResult returns the canonical bytes of a published result.
func (l *Ledger) ReadResult(id protocol.RoundID) ([]byte, error) {
	if _, err := l.findPublished(id); err != nil {
		return nil, err
	}
	data, found := l.loadOutcomeFile(resultDirectory, id)
	if !found {
		return nil, ErrCatchingUp
	}
	return data, nil
}

// ReadSummary returns the summary of a published result with the keepers' receipts.
func (l *Ledger) ReadSummary(id protocol.RoundID) (*protocol.AttestedSummary, error) {
	entry, err := l.findPublished(id)
	if err != nil {
		return nil, err
	}
	body, found := l.loadOutcomeFile(summaryDirectory, id)
	if !found {
		return nil, ErrCatchingUp
	}
	return &protocol.AttestedSummary{Body: body, Receipts: entry.Receipts}, nil
}

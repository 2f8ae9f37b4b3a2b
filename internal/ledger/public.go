package ledger

import (
	"errors"
	"strings"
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

func formatKeeperNames(entry *Entry, keepers protocol.KeeperSet) string {
	var names []string
	for index, keeper := range entry.Network.Keepers {
		if keepers.Has(index) {
			names = append(names, keeper.Name)
		}
	}
	return strings.Join(names, ", ")
}

func collectAbortCauses(entry *Entry) (keyLost, expired, unreachable protocol.KeeperSet) {
	for index, abort := range entry.Aborts {
		switch abort.Cause {
		case protocol.AbortKeyLost:
			keyLost.Add(index)
		case protocol.AbortExpired:
			expired.Add(index)
		}
		unreachable |= abort.Unreachable & entry.AllKeepers()
	}
	return keyLost, expired, unreachable
}

func explainAborts(entry *Entry) string {
	keyLost, expired, unreachable := collectAbortCauses(entry)
	switch {
	case keyLost != 0:
		return "round key lost by " + formatKeeperNames(entry, keyLost)
	case unreachable != 0:
		return "expired with no answer from " + formatKeeperNames(entry, unreachable)
	}
	return "expired without the vote of " + formatKeeperNames(entry, expired) + ": too few relays reported, or a collector was down for too long"
}

func (l *Ledger) explainUnconfirmed(entry *Entry) string {
	keyLost, _, _ := collectAbortCauses(entry)
	missing := entry.AllKeepers() &^ (entry.Outline.Votes | entry.Outline.Aborts)
	if entry.Outline.HasResult() {
		missing = entry.AllKeepers() &^ entry.Outline.Receipts
	}
	// Keepers wait for keeper 0 to vote, so an unreachable keeper is the likelier cause.
	if unreachable := l.listUnreachable(entry.Network); missing&unreachable != 0 {
		missing &= unreachable
	} else if missing == 0 {
		missing = unreachable
	}
	switch {
	case keyLost != 0:
		return explainAborts(entry)
	case missing != 0:
		return "expired with no answer from " + formatKeeperNames(entry, missing)
	}
	return "expired after every keeper had voted, but the tally has not assembled a result"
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

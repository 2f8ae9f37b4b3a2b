package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// RoundFiles names the files of a round that this collector has signed.
type RoundFiles struct {
	Round       protocol.RoundID
	Measurement node.Approved[*measurement.Measurement]
	// Roster has nil content unless the round is open.
	Roster node.Approved[*node.Roster]
}

// GetLatestID returns the latest round that has a descriptor, or 0.
func (l *Ledger) GetLatestID() protocol.RoundID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.entries) == 0 {
		return 0
	}
	return l.entries[len(l.entries)-1].ID
}

// ListFileHistory returns, oldest first, the last of each run of rounds after the given one that use the same files. It reads
// the summary of each published one. isComplete is unset if a summary must be fetched again.
func (l *Ledger) ListFileHistory(after protocol.RoundID) (history []RoundFiles, isComplete bool) {
	l.mutex.Lock()
	index, _ := searchEntries(l.entries, after+1)
	entries := slices.Clone(l.entries[index:])
	l.mutex.Unlock()
	for _, entry := range entries {
		if !entry.Network.HasCollector(l.env.Key.Public()) {
			continue
		}
		round := entry.Round
		if round == nil && entry.Inventory.HasResult() {
			if round, _ = l.loadSummary(entry.ID); round == nil {
				return nil, false
			}
		}
		if round == nil {
			continue
		}
		files := RoundFiles{Round: entry.ID}
		files.Measurement.Digest, files.Measurement.Content = round.MeasurementDigest, &round.Measurement
		files.Roster.Digest, files.Roster.Content = round.Roster, entry.Roster
		if last := len(history) - 1; last >= 0 && history[last].Measurement.Digest == round.MeasurementDigest && history[last].Roster.Digest == round.Roster {
			history = history[:last]
		}
		history = append(history, files)
	}
	return history, true
}

// HasHistoryAfter reports whether the ledger has fetched, since it was opened, the rounds after the given one from the tally and a
// majority of the other keepers, of any generation that can still describe a round.
func (l *Ledger) HasHistoryAfter(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasHistoryAfter(id)
}

func (l *Ledger) hasHistoryAfter(id protocol.RoundID) bool {
	chain, ownKey := l.GetChain(), l.env.Key.Public()
	generations := chain[slices.Index(chain, chain.At(l.env.Now().Unix())):]
	// A peer that lacks the history counts only once the ledger has fetched that from others, or from every collector. Those
	// of a successor suffice, since its first round is described before its start, without a collector that it replaces.
	hasFetchedHistory := l.hasFetchedHistory() || slices.ContainsFunc(generations[1:], func(successor *network.Generation) bool {
		return successor.HasCollector(ownKey) && l.hasCaughtUpWithGeneration(successor)
	})
	isCaughtUp := func(p *peer) bool { return p.isCaughtUp(id) }
	return hasFetchedHistory && slices.ContainsFunc(generations, func(generation *network.Generation) bool {
		tallyKey := generation.Tally.PublicKey
		hasTally := tallyKey == ownKey || slices.ContainsFunc(l.peersByCollector[tallyKey], isCaughtUp)
		others := slices.DeleteFunc(slices.Clone(generation.Keepers), func(keeper network.Collector) bool { return keeper.PublicKey == ownKey })
		pending := slices.DeleteFunc(slices.Clone(others), func(keeper network.Collector) bool { return l.hasEnoughNodes(keeper.PublicKey, isCaughtUp) })
		return hasTally && len(others)-len(pending) >= node.ComputeMajority(len(others))
	})
}

// MaySignFiles reports whether the node knows enough to tell that two files of approvals are not retired. Until it has applied the
// rounds that it has missed, it signs only the files of the latest round.
func (l *Ledger) MaySignFiles(approvals node.Settings, measurementDigest, rosterDigest codec.Digest) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !approvals.AwaitsHistory {
		return true
	} else if len(l.entries) == 0 {
		return l.hasHistoryAfter(0)
	}
	latest := l.entries[len(l.entries)-1].Round
	return latest != nil && latest.MeasurementDigest == measurementDigest && latest.Roster == rosterDigest && l.hasHistoryAfter(latest.ID)
}

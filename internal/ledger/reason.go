package ledger

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func formatKeeperNames(entry *Entry, keepers protocol.KeeperSet) string {
	var names []string
	for index, keeper := range entry.Network.Keepers {
		if keepers.Has(index) {
			names = append(names, keeper.Name)
		}
	}
	return strings.Join(names, ", ")
}

// ListAbsent returns the keepers that this keeper's abort vote names for an expired round: those that do not answer,
// and those that returned in its last report_grace while another collector answered throughout. If no collector
// answers, this keeper is probably the one that is cut off, and the set includes it.
func (l *Ledger) ListAbsent(entry *Entry) protocol.KeeperSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lastGraceStart := entry.Times.ExpiryTime().Add(-entry.Round.Measurement.Schedule.ReportGrace)
	isReachable := func(collector network.Collector) bool {
		return l.getPeerStatus(l.findPeer(collector.PublicKey)).IsReachable
	}
	isReachableSince := func(collector network.Collector, instant time.Time) bool {
		return isReachable(collector) && !l.findPeer(collector.PublicKey).ReachableSince.After(instant)
	}
	wasReachable := func(collector network.Collector) bool { return isReachableSince(collector, lastGraceStart) }
	// After either side's return, contact can take a request's timeout and the delay before the next request.
	timing := l.computeTiming()
	latestContact := lastGraceStart.Add(timing.SyncTimeout + timing.SyncInterval)
	collectors := entry.Network.ListCollectors()
	isIsolated, wasConnected := !slices.ContainsFunc(collectors, isReachable), slices.ContainsFunc(collectors, wasReachable)
	var absent protocol.KeeperSet
	for index, keeper := range entry.Network.Keepers {
		isOther := keeper.PublicKey != l.env.Key.Public()
		if isIsolated || isOther && (!isReachable(keeper) || wasConnected && !isReachableSince(keeper, latestContact)) {
			absent.Add(index)
		}
	}
	return absent
}

func selectAborts(entry *Entry, isSelected func(signerIndex int, abort protocol.Abort) bool) (keepers protocol.KeeperSet) {
	for index, abort := range entry.Aborts {
		if isSigned(abort.Signature) && isSelected(index, abort) {
			keepers.Add(index)
		}
	}
	return keepers
}

func selectAbortsByCause(entry *Entry, cause protocol.AbortCause) protocol.KeeperSet {
	return selectAborts(entry, func(_ int, abort protocol.Abort) bool { return abort.Cause == cause })
}

// findAbsentKeepers returns the keepers that most of the other connected keepers name as unreachable in their abort
// votes. One that has followed another's abort had voted in time. If that leaves none, it returns all that are named.
func findAbsentKeepers(entry *Entry) protocol.KeeperSet {
	var named, absent protocol.KeeperSet
	followers := selectAbortsByCause(entry, protocol.AbortFollowed)
	connected := selectAborts(entry, func(signerIndex int, abort protocol.Abort) bool { return !abort.Unreachable.Has(signerIndex) })
	for index := range entry.Network.Keepers {
		witnesses := selectAborts(entry, func(signerIndex int, abort protocol.Abort) bool {
			return signerIndex != index && abort.Unreachable.Has(index)
		})
		others := connected
		others.Remove(index)
		if witnesses != 0 {
			named.Add(index)
		}
		if 2*bits.OnesCount32(uint32(witnesses&others)) > bits.OnesCount32(uint32(others)) && !followers.Has(index) {
			absent.Add(index)
		}
	}
	return cmp.Or(absent, named)
}

func explainAborts(entry *Entry) string {
	if keyLost := selectAbortsByCause(entry, protocol.AbortKeyLost); keyLost != 0 {
		return "round key lost by " + formatKeeperNames(entry, keyLost)
	}
	if absent := findAbsentKeepers(entry); absent != 0 {
		return "expired with no answer from " + formatKeeperNames(entry, absent)
	}
	return "expired while the keepers could reach each other: too few relays reported, or a collector was down for too long"
}

func (l *Ledger) explainUnconfirmed(entry *Entry) string {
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
	case selectAbortsByCause(entry, protocol.AbortKeyLost) != 0:
		return explainAborts(entry)
	case missing != 0:
		return "expired with no answer from " + formatKeeperNames(entry, missing)
	}
	return "expired after every keeper had voted, but the tally has not assembled a result"
}

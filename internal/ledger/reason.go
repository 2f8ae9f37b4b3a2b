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

// updateRunningSince notices that this process has started or was paused: a running one takes a Step for each poll.
func (l *Ledger) updateRunningSince(now time.Time, timing Timing) {
	if now.Sub(l.lastStep) > timing.getContactDelay() {
		l.runningSince = now
	}
	// A clock that was ahead may have set runningSince.
	l.runningSince, l.lastStep = slices.MinFunc([]time.Time{l.runningSince, now}, time.Time.Compare), now
}

// ListAbsent returns the keepers that this keeper's abort vote names for a round that has just expired:
//   - If this keeper was not running in the last report_grace: itself, and those whose latest poll has failed.
//   - If it reaches no collector, or has only just reached one: all, since it cannot tell which side is cut off.
//   - Otherwise those that do not answer. If all do, and a collector answered promptly throughout the last report_grace, those
//     that returned in it. A return in time can look late after a slow start, so it explains a round only in that case.
func (l *Ledger) ListAbsent(entry *Entry) protocol.KeeperSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, timing := l.env.Now(), l.computeTiming()
	l.updateRunningSince(now, timing)
	lastGraceStart := entry.Times.ExpiryTime().Add(-entry.Round.Measurement.Schedule.ReportGrace)
	latestContact := lastGraceStart.Add(timing.getContactDelay())
	isReachableSince := func(collector network.Collector, instant time.Time) bool {
		status := l.getPeerStatus(l.findPeer(collector.PublicKey))
		return status.IsReachable && !status.ReachableSince.After(instant)
	}
	// This keeper's own short outage can make one peer unreachable and only delay the answers of another. The evidence
	// that it is connected therefore has stricter limits than reachability.
	isConnectedSince := func(instant time.Time) bool {
		return slices.ContainsFunc(entry.Network.ListCollectors(), func(collector network.Collector) bool {
			status := l.getPeerStatus(l.findPeer(collector.PublicKey))
			isAnswering := status.IsReachable && now.Sub(status.LastContact) <= timing.SyncTimeout-timing.SyncInterval
			return isAnswering && !status.promptSince.After(instant) && status.LastContact.Sub(status.promptSince) >= timing.SyncInterval
		})
	}
	unreachable, _ := l.listUnreachable(entry.Network)
	isAbsent := func(keeper network.Collector) bool {
		isSelf := keeper.PublicKey == l.env.Key.Public()
		switch {
		case l.runningSince.After(latestContact):
			return isSelf || l.getPeerStatus(l.findPeer(keeper.PublicKey)).LastError != nil
		case !isConnectedSince(now.Add(-2 * timing.SyncInterval)):
			return true
		case unreachable == 0 && isConnectedSince(lastGraceStart):
			return !isSelf && !isReachableSince(keeper, latestContact)
		}
		return !isSelf && !isReachableSince(keeper, now)
	}
	var absent protocol.KeeperSet
	for index, keeper := range entry.Network.Keepers {
		if isAbsent(keeper) {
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

// listNamedKeepers returns the union of the sets in the abort votes of signers.
func listNamedKeepers(entry *Entry, signers protocol.KeeperSet) (named protocol.KeeperSet) {
	for index, abort := range entry.Aborts {
		if signers.Has(index) {
			named |= abort.Unreachable
		}
	}
	return named
}

// findAbsentKeepers returns the keepers that the most reliable abort votes name. A signer that does not name itself was
// connected. One that names all was isolated, and one that names itself but not all was not running. A keeper that has
// followed another's abort had voted in time, so it is named only if no other is.
func findAbsentKeepers(entry *Entry) protocol.KeeperSet {
	followers := selectAbortsByCause(entry, protocol.AbortFollowed)
	connected := selectAborts(entry, func(signerIndex int, abort protocol.Abort) bool { return !abort.Unreachable.Has(signerIndex) })
	if connected == 0 {
		isolated := selectAborts(entry, func(_ int, abort protocol.Abort) bool { return abort.Unreachable == entry.AllKeepers() })
		namedByStopped := listNamedKeepers(entry, entry.Outline.Aborts&^isolated)
		named := listNamedKeepers(entry, entry.Outline.Aborts)
		return cmp.Or(namedByStopped&^followers, named&^followers, named)
	}
	var namedByMajority protocol.KeeperSet
	for index := range entry.Network.Keepers {
		others := connected
		others.Remove(index)
		witnesses := others & selectAborts(entry, func(_ int, abort protocol.Abort) bool { return abort.Unreachable.Has(index) })
		if 2*bits.OnesCount32(uint32(witnesses)) > bits.OnesCount32(uint32(others)) {
			namedByMajority.Add(index)
		}
	}
	named := listNamedKeepers(entry, connected)
	return cmp.Or(namedByMajority&^followers, listNamedKeepers(entry, connected&^named), named)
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
	// Keepers wait for keeper 0 to vote, and after a restart for each other, so an unreachable keeper is the likelier cause.
	unreachable, retired := l.listUnreachable(entry.Network)
	missing = cmp.Or(missing&(unreachable|retired), unreachable, missing, retired)
	switch {
	case selectAbortsByCause(entry, protocol.AbortKeyLost) != 0:
		return explainAborts(entry)
	case missing != 0:
		return "expired with no answer from " + formatKeeperNames(entry, missing)
	}
	return "expired after every keeper had voted, but the tally has not assembled a result"
}

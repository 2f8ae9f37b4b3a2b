package ledger

import (
	"fmt"
	"strings"

	"github.com/kalvane/kalcount/internal/protocol"
)

func formatCollectorNames(entry *Entry, collectors protocol.CollectorSet) string {
	var names []string
	for index, collector := range entry.Network.ListCollectors() {
		if collectors.Has(index) {
			names = append(names, collector.Name)
		}
	}
	return strings.Join(names, ", ")
}

func formatKeeperNames(entry *Entry, keepers protocol.KeeperSet) string {
	return formatCollectorNames(entry, keepers.ToCollectors())
}

func selectAbortsByCause(entry *Entry, cause protocol.AbortCause) (keepers protocol.KeeperSet) {
	for index, abort := range entry.Aborts {
		if isSigned(abort.Signature) && abort.Cause == cause {
			keepers.Add(index)
		}
	}
	return keepers
}

// listUnansweredFacts says which collector did not answer whom. Collectors with the same observers share a clause.
func listUnansweredFacts(entry *Entry) (facts []string) {
	observers := make([]protocol.CollectorSet, len(entry.Network.Keepers)+1)
	for observer := range observers {
		var unanswered protocol.CollectorSet
		if observer < len(entry.Observations) {
			unanswered = entry.Observations[observer].Unanswered
		}
		if observer > 0 && observer <= len(entry.Aborts) {
			unanswered |= entry.Aborts[observer-1].Unreachable.ToCollectors()
		}
		for index := range observers {
			if index != observer && unanswered.Has(index) {
				observers[index].Add(observer)
			}
		}
	}
	var listed protocol.CollectorSet
	for first, firstObservers := range observers {
		if firstObservers == 0 || listed.Has(first) {
			continue
		}
		var subjects protocol.CollectorSet
		for index := range observers {
			if observers[index] == firstObservers {
				subjects.Add(index)
			}
		}
		listed |= subjects
		facts = append(facts, formatCollectorNames(entry, subjects)+" did not answer "+formatCollectorNames(entry, firstObservers))
	}
	return facts
}

// listBlockedFacts names each keeper that has told others that too few of its nodes hold the round key, and a
// tally whose nodes reach no sibling. That adds nothing for an observer to which its nodes were down.
func listBlockedFacts(entry *Entry) (facts []string) {
	for index, collector := range entry.Network.ListCollectors() {
		var observers protocol.CollectorSet
		for observer, observation := range entry.Observations {
			if observation.Blocked.Has(index) && !observation.Unanswered.Has(index) {
				observers.Add(observer)
			}
		}
		if observers != 0 && index == 0 {
			facts = append(facts, collector.Name+" reported a partition of its nodes to "+formatCollectorNames(entry, observers))
		} else if observers != 0 {
			facts = append(facts, collector.Name+" reported too few nodes with the round key to "+formatCollectorNames(entry, observers))
		}
	}
	return facts
}

// formatReason lists the signed facts about a round that has no published result. It infers nothing. While the result or its
// receipts are being fetched, it does not call them missing.
func formatReason(entry *Entry, isFetchingResult bool) string {
	facts := []string{"expired"}
	keyLost := selectAbortsByCause(entry, protocol.AbortKeyLost)
	stateLost := selectAbortsByCause(entry, protocol.AbortStateLost)
	switch {
	case keyLost != 0:
		facts[0] = "round key lost by " + formatKeeperNames(entry, keyLost)
	case stateLost != 0:
		facts[0] = "state lost by " + formatKeeperNames(entry, stateLost)
	case selectAbortsByCause(entry, protocol.AbortUpgraded) != 0:
		facts[0] = "open at the upgrade to protocol 2"
	}
	facts = append(facts, listUnansweredFacts(entry)...)
	facts = append(facts, listBlockedFacts(entry)...)
	if participation := entry.findParticipation(); participation != nil {
		facts = append(facts, participation.String())
	}
	addSigners := func(format string, keepers protocol.KeeperSet) {
		if keepers != 0 {
			facts = append(facts, fmt.Sprintf(format, formatKeeperNames(entry, keepers)))
		}
	}
	addSigners("aborted at the expiry by %s", selectAbortsByCause(entry, protocol.AbortExpired))
	addSigners("abort followed by %s", selectAbortsByCause(entry, protocol.AbortFollowed))
	addSigners("proposal signed by %s", entry.Inventory.Votes)
	switch {
	case isFetchingResult:
	case entry.Inventory.HasResult():
		addSigners("no receipt from %s", entry.GetAllKeepers()&^entry.Inventory.Receipts)
	case entry.IsCertified():
		facts = append(facts, "no result from "+entry.Network.Tally.Name)
	case !entry.IsAborted():
		// An aborted entry has dropped its votes, and need not have every abort.
		addSigners("no vote from %s", entry.GetAllKeepers()&^(entry.Inventory.Votes|entry.Inventory.Aborts))
	}
	return strings.Join(facts, "; ")
}

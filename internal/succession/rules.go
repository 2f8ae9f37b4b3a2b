// Package succession holds the rules by which one generation of collectors follows another. It does no I/O.
//
// A successor keeps most of its predecessor's collectors, and extends only the first generation or one with a result. Any
// two branches therefore share a collector, which runs one of them, and every round needs all of its collectors.
// See journal/successor-commit-point.md.
package succession

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/network"
)

// Progress has the start times, in Unix seconds or 0, of the latest rounds for which a node holds each kind of evidence.
type Progress struct {
	// Draft is set only by a running node of the tally.
	Draft      int64 `cbor:"draft"`
	Descriptor int64 `cbor:"descriptor"`
	// Certificate is at least Result.
	Certificate int64 `cbor:"certificate"`
	Result      int64 `cbor:"result"`
}

// CheckOverlap requires that successor keeps more than half of the collectors of previous.
func CheckOverlap(previous, successor *network.Generation) error {
	collectors := previous.ListCollectors()
	keptCount := 0
	for _, collector := range collectors {
		if successor.HasCollector(collector.PublicKey) {
			keptCount++
		}
	}
	if 2*keptCount <= len(collectors) {
		return fmt.Errorf("the successor keeps %d of %d collectors, expected more than half: change them in several steps",
			keptCount, len(collectors))
	}
	return nil
}

// FindExtensiblePrefix returns the longest prefix of generations that a successor may extend.
func FindExtensiblePrefix(generations network.Generations, progress Progress) network.Generations {
	return generations[:slices.Index(generations, generations.FindByRoundStart(progress.Result))+1]
}

// ListExtensibleGenerations returns generation and its predecessors in generations that another branch may extend: one without a
// result can be replaced. A forced successor ends the list, since most collectors of its predecessor are gone.
func ListExtensibleGenerations(generations network.Generations, generation *network.Generation, progress Progress) network.Generations {
	last := slices.Index(generations, generation)
	first := last
	for first > 0 && progress.Result < generations[first].Start && CheckOverlap(generations[first-1], generations[first]) == nil {
		first--
	}
	return generations[first : last+1]
}

// NewCommittedError returns the refusal to withdraw the committed generation with the given number, counted from 1.
func NewCommittedError(number int) error {
	return fmt.Errorf("the tally has endorsed generation %d, which may have reached relays, so it cannot be withdrawn", number)
}

// CheckReplacement refuses a generation list of another network, and one that ends before a committed successor of installed.
func CheckReplacement(installed, replacement network.Generations) error {
	commonCount := installed.CountCommonGenerations(replacement)
	if commonCount == 0 {
		return errors.New("the file changes or omits generation 1, which has started: change collectors with kalcount network propose")
	}
	if commonCount == len(replacement) && installed.IsCommitted(commonCount) {
		return NewCommittedError(commonCount + 1)
	}
	return nil
}

// CheckCertificates refuses to replace installed by a generation list that assigns a certified round to other collectors.
func CheckCertificates(installed, replacement network.Generations, progress Progress) error {
	if certified := installed.FindByRoundStart(progress.Certificate); certified.ComputeDigest() != replacement.FindByRoundStart(progress.Certificate).ComputeDigest() {
		return fmt.Errorf("the file takes the round of %s from generation %d, which has started and has certified it",
			formatTime(progress.Certificate), slices.Index(installed, certified)+1)
	}
	return nil
}

// CheckStart refuses a successor whose predecessor has the round at latestRound, if that is not before the successor's start.
func CheckStart(successor *network.Generation, latestRound int64) error {
	if latestRound >= successor.Start {
		return fmt.Errorf("the successor starts at %s, but the round of %s already belongs to its predecessor: propose the change again",
			successor.FormatStart(), formatTime(latestRound))
	}
	return nil
}

func formatTime(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }

// AppendCommitted returns generations followed by the committed successors that continue it in remote, a valid list.
func AppendCommitted(generations, remote network.Generations) network.Generations {
	for generations.CountCommonGenerations(remote) == len(generations) && remote.IsCommitted(len(generations)) {
		generations = append(slices.Clone(generations), remote[len(generations)])
	}
	return generations
}

// CheckTransition checks that processes can serve two generations at once: each has one key, one role and its own address.
func CheckTransition(previous, successor *network.Generation) error {
	for oldIndex, oldCollector := range previous.ListCollectors() {
		isShared := func(address string) bool { return slices.Contains(oldCollector.ListAddresses(), address) }
		for newIndex, newCollector := range successor.ListCollectors() {
			sharedIndex := slices.IndexFunc(newCollector.ListAddresses(), isShared)
			switch hasSameKey := oldCollector.PublicKey == newCollector.PublicKey; {
			case hasSameKey && (oldIndex == 0) != (newIndex == 0):
				return fmt.Errorf("%s has the key of %s: a key keeps its role", newCollector.Name, oldCollector.Name)
			case !hasSameKey && sharedIndex >= 0:
				return fmt.Errorf("%s has a new key but the address %s, at which %s must run until its last round closes: choose another port",
					newCollector.Name, newCollector.ListAddresses()[sharedIndex], oldCollector.Name)
			}
		}
	}
	return nil
}

// CheckAddressesAreUnused refuses a collector with an address of another one, since a process serves one key.
func CheckAddressesAreUnused(collector network.Collector, collectors []network.Collector) error {
	for _, other := range collectors {
		for _, address := range other.ListAddresses() {
			isEqual := func(own string) bool { return strings.EqualFold(own, address) }
			if other.PublicKey != collector.PublicKey && slices.ContainsFunc(collector.ListAddresses(), isEqual) {
				return fmt.Errorf("%q and %q both have the address %s: give each its own host or port", collector.Name, other.Name, address)
			}
		}
	}
	return nil
}

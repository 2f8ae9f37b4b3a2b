package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Draft sets are evidence, so they outlive the tally's disks. With a result, an entry keeps only those with a late dispute: the
// conflict of a relay that the result includes and does not flag. See journal/draft-sets-as-evidence.md.

// maxPendingSetCount bounds a record. Each node of the tally signs only sets that cover all that it knows.
const maxPendingSetCount = 2 * network.MaxTallyNodeCount

// mergePendingSets adds the received sets that say something new about an entry without a result.
func mergePendingSets(entry *Entry, received []protocol.PendingSet) error {
	for _, set := range received {
		if set.Descriptor != entry.Round.Digest || entry.PendingSet.Covers(set) {
			continue
		}
		if err := addPendingSet(entry, set); err != nil {
			return err
		}
	}
	return nil
}

func addPendingSet(entry *Entry, set protocol.PendingSet) error {
	if err := entry.VerifyPendingSet(&set); err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(entry.PendingSets), set.Covers)
	if len(kept) >= maxPendingSetCount {
		return fmt.Errorf("round %s has more than %d draft sets", entry.ID, maxPendingSetCount)
	}
	entry.setPendingSets(append(kept, set))
	return nil
}

func (e *Entry) setPendingSets(sets []protocol.PendingSet) {
	e.PendingSets = sets
	e.PendingSet = protocol.CombinePendingSets(sets...)
}

// mergeLateDisputes adds the received sets that have a new late dispute. proposal is that of the entry's result.
func mergeLateDisputes(entry *Entry, proposal *protocol.Proposal, received []protocol.PendingSet) error {
	isIrrelevant := func(relayIndex int) bool {
		isListed := relayIndex >= 0 && relayIndex < len(proposal.Inclusions)
		_, isFlagged := slices.BinarySearch(proposal.Disputed, relayIndex)
		_, isKnown := slices.BinarySearch(entry.LateDisputes, relayIndex)
		return !isListed || isFlagged || isKnown || proposal.Inclusions[relayIndex] != protocol.Included
	}
	for _, set := range received {
		added := slices.DeleteFunc(slices.Clone(set.Conflicts), isIrrelevant)
		if set.Descriptor != proposal.Descriptor || len(added) == 0 {
			continue
		}
		if err := addPendingSet(entry, set); err != nil {
			return err
		}
		added = append(added, entry.LateDisputes...)
		slices.Sort(added)
		entry.LateDisputes = slices.Compact(added)
	}
	return nil
}

// mergeIntoResult is Merge for an entry that has a result.
func (l *Ledger) mergeIntoResult(evidence *protocol.Evidence) error {
	var proposal *protocol.Proposal
	if len(evidence.PendingSets) > 0 {
		result := l.loadResult(evidence.Round)
		if result == nil {
			return ErrCatchingUp
		}
		proposal = result.Proposal
	}
	return l.updateEntry(evidence.Round, nil, func(entry *Entry) error {
		if !entry.Inventory.HasResult() {
			return ErrCatchingUp
		}
		return errors.Join(mergeReceipts(entry, evidence), mergeLateDisputes(entry, proposal, evidence.PendingSets))
	})
}

// HandlePendingSet stores the set of request, and returns the answer.
func (l *Ledger) HandlePendingSet(request *protocol.PendingSetRequest) protocol.Message {
	if err := l.Merge(&protocol.Evidence{Round: request.Round, PendingSets: []protocol.PendingSet{request.Set}}); err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	}
	entry := l.Get(request.Round)
	if entry == nil || entry.NeedsMasks() && !entry.PendingSet.Covers(request.Set) {
		return protocol.Refuse(protocol.Unavailable, "this node lacks descriptor %.16s of round %s", request.Set.Descriptor, request.Round)
	}
	return &protocol.Evidence{Round: entry.ID, PendingSets: slices.DeleteFunc(slices.Clone(entry.PendingSets), request.Set.Covers)}
}

// StorePendingSet signs addition together with the known sets of round id, and stores that at this node of the tally. It calls
// done once half of the keepers have stored it too, each on two nodes or its only one, or once that has failed.
func (l *Ledger) StorePendingSet(id protocol.RoundID, addition protocol.PendingSet, done func(error)) {
	entry := l.Get(id)
	if entry == nil {
		done(ErrCatchingUp)
		return
	}
	request := &protocol.PendingSetRequest{Round: id, Set: protocol.CombinePendingSets(entry.PendingSet, addition)}
	request.Set.Descriptor = addition.Descriptor
	entry.SignPendingSet(l.env.Key, &request.Set)
	if refusal, isRefusal := l.HandlePendingSet(request).(*protocol.Refusal); isRefusal {
		done(refusal)
		return
	}
	l.requestHalfOfKeepers(entry.Network, request, done)
}

// requestHalfOfKeepers needs no majority: any half shares a keeper with the majority that a restored tally reads.
func (l *Ledger) requestHalfOfKeepers(generation *network.Generation, request *protocol.PendingSetRequest, done func(error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var errs []error
	storedCount := 0
	neededCount := (len(generation.Keepers) + 1) / 2
	// recordOutcome reports whether the outcome of one keeper decides the request.
	recordOutcome := func(err error) (isDecided bool, _ error) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if err == nil {
			storedCount++
			return storedCount == neededCount, nil
		}
		errs = append(errs, err)
		return len(errs) == len(generation.Keepers)-neededCount+1, errors.Join(errs...)
	}
	mergeAnswer := func(_ int, answer *protocol.Evidence) error {
		return l.Merge(&protocol.Evidence{Round: request.Round, PendingSets: answer.PendingSets})
	}
	timeout := l.computeTiming().SyncTimeout
	for _, keeper := range generation.Keepers {
		nodes, minCount := l.listUsableNodes(keeper.PublicKey)
		var endpoints []network.Collector
		var pollErrors []error
		for _, p := range nodes {
			// An unresponsive node would delay the next attempt until the timeout.
			if p.sync.LastError == nil {
				endpoints = append(endpoints, p.Collector)
			} else {
				pollErrors = append(pollErrors, fmt.Errorf("the poll of node %d has failed: %w", p.Slot, p.sync.LastError))
			}
		}
		node.RequestQuorum(l.env, endpoints, request, timeout, minCount, mergeAnswer, func(_ []*protocol.Evidence, err error) {
			if err != nil {
				err = fmt.Errorf("%s has not stored the set: %w", keeper.Name, errors.Join(append(pollErrors, err)...))
			}
			if isDecided, err := recordOutcome(err); isDecided {
				done(err)
			}
		})
	}
}

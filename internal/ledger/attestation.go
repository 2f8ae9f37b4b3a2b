package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// reservationDirectory holds by round the digest of the summary that this node has accepted. A file outlives the
// arrival of the result, since a read error can drop that.
const reservationDirectory = "reserved-results"

// ErrNotReserved reports that some collector has not accepted a result.
var ErrNotReserved = errors.New("a collector has not accepted the result")

// storeReceivedResult is storeResult for the result of another node. That must be attested or published.
func (l *Ledger) storeReceivedResult(encoded *encodedResult, evidence *protocol.Evidence) error {
	round, summary := encoded.round, codec.HashBytes(encoded.summary)
	err := round.VerifyAttestation(summary, evidence.Attestation)
	if err == nil {
		return l.storeResult(encoded, evidence)
	}
	receipts := make([]protocol.Signature, len(round.Network.Keepers))
	_ = addSignatures(receipts, evidence.Receipts, summary, round.VerifyReceipt) // storeResult reports an invalid one.
	if !round.IsMajority(protocol.CollectSigners(receipts)) {
		return err
	}
	unattested := *evidence
	unattested.Attestation = nil
	return l.storeResult(encoded, &unattested)
}

// adoptResultParts lets the tally assemble, and so reserve, a valid result that it may not store as it is. A keeper can have stored
// one under a release without attestations, and then gives no release.
func (l *Ledger) adoptResultParts(round *protocol.Round, result *protocol.Result) {
	if round.Network.Tally.PublicKey != l.key {
		return
	}
	// FindReleases checks the effect.
	_ = l.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Roster: result.Roster, Proposal: result.Proposal, Votes: result.Votes})
	l.unattestedResults.Store(round.ID, unattestedResult{result.Proposal.ComputeDigest(), result.Releases})
	l.env.Wake()
}

// unattestedResult holds the parts of a result that an entry lacks.
type unattestedResult struct {
	proposal codec.Digest
	releases []*protocol.Release
}

// FindReleases returns the verified releases for the proposal of entry from an unattested result, or nil.
func (l *Ledger) FindReleases(entry *Entry) []*protocol.Release {
	stored, _ := l.unattestedResults.Load(entry.ID)
	if result, isFound := stored.(unattestedResult); isFound && result.proposal == entry.Inventory.Proposal {
		return slices.Clone(result.releases)
	}
	return nil
}

// findAttestation returns nil unless another collector may need it. The tally signs every result that it has stored.
func (l *Ledger) findAttestation(entry *Entry) protocol.Signature {
	switch {
	case !entry.Inventory.HasResult():
		return nil
	case entry.Network.Tally.PublicKey == l.key:
		return entry.SignAttestation(l.env.Key, entry.Summary)
	}
	return entry.Attestation
}

// reserveResult calls done with nil once no collector accepts another result. The tally can assemble twice from a keeper's
// different releases: at two nodes, or after the loss of a disk. Any one honest collector that has kept its disks refuses the second.
func (l *Ledger) reserveResult(round *protocol.Round, summary codec.Digest, done func(error)) {
	request := &protocol.ResultReservation{Round: round.ID, Summary: summary}
	var mutex sync.Mutex
	var errs []error
	recordOutcome := func(err error) {
		mutex.Lock()
		errs = append(errs, err)
		isComplete := len(errs) == len(round.Network.Keepers)+1
		mutex.Unlock()
		if !isComplete {
			return
		}
		if err = errors.Join(errs...); err != nil {
			err = fmt.Errorf("%w: %w", ErrNotReserved, err)
		}
		done(err)
	}
	for _, keeper := range round.Network.Keepers {
		Request(l, keeper.PublicKey, request, l.GetTiming().RequestTimeout, func(_ *protocol.Confirmation, err error) { recordOutcome(err) })
	}
	l.ReserveAtMajority(request, round.TallyNodeCount, recordOutcome)
}

// ReserveAtMajority calls done with nil once a majority of the round's nodes, which are this collector's first nodeCount, have
// accepted request. This node answers alone for a round of one node.
func (l *Ledger) ReserveAtMajority(request *protocol.ResultReservation, nodeCount int, done func(error)) {
	refusal, isRefused := l.HandleResultReservation(request).(*protocol.Refusal)
	if nodeCount <= 1 && isRefused {
		done(refusal)
		return
	}
	var siblings []network.Collector
	for _, status := range l.ListNodes(l.key) {
		if status.Slot < nodeCount {
			siblings = append(siblings, status.Collector)
		}
	}
	neededCount := node.ComputeMajority(nodeCount)
	if !isRefused && (l.env.NodeIndex < nodeCount || nodeCount <= 1) {
		neededCount--
	}
	node.RequestQuorum(l.env, siblings, request, l.GetTiming().RequestTimeout, neededCount, nil, func(_ []*protocol.Confirmation, err error) { done(err) })
}

// HandleResultReservation answers a sibling. An honest keeper's signatures are deterministic, so only a dishonest one causes a refusal.
func (l *Ledger) HandleResultReservation(request *protocol.ResultReservation) protocol.Message {
	roundMutex := l.getRoundMutex(request.Round)
	roundMutex.Lock()
	defer roundMutex.Unlock()
	accepted, name := request.Summary, formatName(reservationDirectory, request.Round)
	if entry := l.Get(request.Round); entry != nil && entry.Inventory.HasResult() {
		accepted = entry.Summary
	} else if !l.env.LoadOrExit(name, &accepted) {
		l.env.SaveOrExit(name, accepted)
	}
	if accepted != request.Summary {
		return protocol.Refuse(protocol.Conflict, "node %d has accepted another result of round %s: a keeper has signed in two ways", l.env.NodeIndex, request.Round)
	}
	return new(protocol.Confirmation)
}

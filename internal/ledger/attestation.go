package ledger

import (
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// reservationDirectory holds by round the digest of the summary that this node of the tally has accepted. A file outlives the
// arrival of the result, since a read error can drop that.
const reservationDirectory = "reserved-results"

// ErrNotReserved reports that no majority of the tally's nodes has accepted a result.
var ErrNotReserved = errors.New("no majority of the tally's nodes has accepted the result")

// storeReceivedResult is storeResult for the result of another node. That must be attested or published.
func (l *Ledger) storeReceivedResult(encoded *encodedResult, evidence *protocol.Evidence) error {
	round, summary := encoded.round, codec.HashBytes(encoded.summary)
	err := round.VerifyAttestation(summary, evidence.Attestation)
	if err == nil {
		return l.storeResult(encoded, evidence)
	}
	receipts := make([]protocol.Signature, len(round.Network.Keepers))
	_ = addSignatures(receipts, evidence.Receipts, summary, round.VerifyReceipt) // storeResult reports an invalid one.
	if round.NeedsAttestation() && !round.IsMajority(protocol.CollectSigners(receipts)) {
		return err
	}
	unattested := *evidence
	unattested.Attestation = nil
	return l.storeResult(encoded, &unattested)
}

// findAttestation returns nil unless another collector may need it. The tally signs every result that it has stored.
func (l *Ledger) findAttestation(entry *Entry) protocol.Signature {
	switch {
	case !entry.NeedsAttestation() || !entry.Inventory.HasResult():
		return nil
	case entry.Network.Tally.PublicKey == l.key:
		return entry.SignAttestation(l.env.Key, entry.Summary)
	}
	return entry.Attestation
}

// reserveResult calls done with nil once a majority of the round's nodes of the tally accept no other result. Two nodes can
// assemble at once, from a keeper's different releases.
func (l *Ledger) reserveResult(round *protocol.Round, summary codec.Digest, done func(error)) {
	if !round.NeedsAttestation() || round.TallyNodeCount < network.ReplicaCount {
		done(nil)
		return
	}
	request := &protocol.ResultReservation{Round: round.ID, Summary: summary}
	var siblings []network.Collector
	for _, status := range l.ListNodes(l.key) {
		siblings = append(siblings, status.Collector)
	}
	neededCount := node.ComputeMajority(len(siblings) + 1)
	if _, isAccepted := l.HandleResultReservation(request).(*protocol.Confirmation); isAccepted {
		neededCount--
	}
	node.RequestQuorum(l.env, siblings, request, l.GetTiming().SyncTimeout, neededCount, nil, func(_ []*protocol.Confirmation, err error) {
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrNotReserved, err)
		}
		done(err)
	})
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

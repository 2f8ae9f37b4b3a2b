package ledger_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The tally sends no AdvanceRequest to a keeper that has announced a result which the tally lacks.
func TestKeeperThatDropsItsOnlyResultRetractsTheAnnouncement(t *testing.T) {
	c, round, results := newCertifiedCluster(t, 1)
	tally, keeper := c.findNode("tally/0"), c.findNode("keeper-0/0")
	hasAnnounced := func() bool {
		return tally.GetPeerInventory(c.peers.Generations[0].Keepers[0].PublicKey, roundID).HasResult()
	}
	for _, n := range c.nodes {
		n.cannotFetch = n != keeper
	}
	encoded := results[0].Encode()
	attestation := round.SignAttestation(c.peers.GetTallyKey(), codec.HashValue(results[0].Summarize(encoded)))
	assert.RequireNoError(t, keeper.Merge(&protocol.Evidence{Round: roundID, Result: encoded, Attestation: attestation}))
	if c.runFor(2 * time.Second); !hasAnnounced() {
		t.Fatal("the keeper has not announced its result")
	}
	assert.RequireNoError(t, keeper.store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
	tally.cannotFetch = false
	if c.runFor(5 * time.Second); hasAnnounced() || !keeper.Get(roundID).IsCertified() {
		t.Errorf("the tally expects a result at the keeper: %t, expected only the certificate", hasAnnounced())
	}
}

func TestDownloadOfALostResultHasItFetchedAgain(t *testing.T) {
	const id = roundID - 600
	c := newCluster(t, 1)
	c.publishRound(id)
	n := c.findNode("keeper-0/0")
	expected, err := n.ReadResult(id)
	assert.RequireNoError(t, errors.Join(err, n.store.Remove(ledger.ResultDirectory+"/"+id.String())))
	if _, _, err := n.ReadResultPart(id, 0, 100); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("the error is %v, expected ErrCatchingUp", err)
	}
	c.runFor(5 * time.Second)
	if part, totalSize, err := n.ReadResultPart(id, 100, 100); err != nil || totalSize != len(expected) || !bytes.Equal(part, expected[100:200]) {
		t.Errorf("the part has %d of %d bytes with the error %v, expected 100 of %d", len(part), totalSize, err, len(expected))
	}
}

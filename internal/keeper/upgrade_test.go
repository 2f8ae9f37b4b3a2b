package keeper_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// removeConsentMarker rewrites the round's part log as protocol 4 has stored it.
func (f *fixture) removeConsentMarker() {
	keys := f.RoundKeys[f.index]
	var records [][]byte
	_, err := keys.OpenPartLog(f.round.Times, func(_ int64, record []byte) {
		if !bytes.Equal(record, codec.Encode("v5")) {
			records = append(records, bytes.Clone(record))
		}
	})
	assert.RequireNoError(f.t, err)
	assert.RequireNoError(f.t, keys.RemovePartLog(f.round.Times))
	log, err := keys.OpenPartLog(f.round.Times, func(int64, []byte) {})
	assert.RequireNoError(f.t, err)
	_, err = log.Append(records)
	assert.RequireNoError(f.t, err)
}

func TestOnlyARoundOfProtocol4FinishesWithoutSignedConsents(t *testing.T) {
	runForKeepers(t, func(t *testing.T, f *fixture) {
		proposal := f.buildProposal()
		proposal.Proof = nil
		f.restartKeeper()
		nodetest.RequireRefusal(t, f.sendEvidence(f.buildEvidence(proposal, allKeepers)), "consent")
		f.removeConsentMarker()
		f.restartKeeper()
		release := f.sendProposal(proposal, allKeepers).Release
		if release == nil {
			t.Fatal("the keeper has not released")
		}
		assert.RequireNoError(t, f.round.VerifyRelease(f.index, proposal.ComputeDigest(), release))
	})
}

package keeper_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// colludingRelays has the 2 of 8 relays that consent to anything.
const colludingRelays = 0b11

// takeSnapshot returns a function that reverts the keeper's machine, with both of its directories, to its present state.
func (f *fixture) takeSnapshot() (revert func()) {
	state, keys := f.store.Clone(), f.RoundKeys[f.index].Clone()
	return func() {
		f.store, f.RoundKeys[f.index] = state.Clone(), keys.Clone()
		f.restartKeeper()
	}
}

// requestSum returns the keeper's release for proposal, or nil. All other collectors sign anything.
func (f *fixture) requestSum(proposal *protocol.Proposal) []byte {
	f.sendEvidence(f.buildEvidence(proposal, allKeepers))
	if response, isResponse := f.sendEvidence(f.buildEvidence(proposal, allKeepers)).(*protocol.AdvanceResponse); isResponse && response.Release != nil {
		return response.Release.MaskSum
	}
	return nil
}

// The difference of the two sums would unmask the report of relay 7.
func TestRevertedKeeperGivesNoSumOfASecondSet(t *testing.T) {
	for name, forgeProof := range map[string]func(f *fixture, first, second *protocol.Proposal){
		"no consents":          func(_ *fixture, _, second *protocol.Proposal) { second.Proof = nil },
		"colluding relays":     func(f *fixture, _, second *protocol.Proposal) { f.SignWithConsents(f.round, second, colludingRelays) },
		"one below the quorum": func(f *fixture, _, second *protocol.Proposal) { f.SignWithConsents(f.round, second, 0b11111) },
		"proof of the first":   func(_ *fixture, first, second *protocol.Proposal) { second.Proof = first.Proof },
		"consents to the first": func(f *fixture, first, second *protocol.Proposal) {
			f.round.AttachConsents(f.GetTallyKey(), second, first.Proof.Consents)
		},
		"one signature for all relays": func(f *fixture, _, second *protocol.Proposal) {
			consents := second.Proof.Consents
			consents.Signatures = slices.Repeat(consents.Signatures[:len(protocol.ConsentSignature{})], nodetest.RelayCount)
			f.round.AttachConsents(f.GetTallyKey(), second, consents)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForKeepers(t, func(t *testing.T, f *fixture) {
				revert := f.takeSnapshot()
				first, second := f.buildProposal(), f.buildProposal(7)
				forgeProof(f, first, second)
				if f.requestSum(first) == nil {
					t.Fatal("the keeper has not released the first sum")
				}
				if revert(); f.requestSum(second) != nil || f.hasVoted() {
					t.Error("the reverted keeper has voted for a second set")
				}
			})
		})
	}
}

// Two samples of the top-up would average to less noise than the result declares.
func TestRevertedKeeperGivesNoSecondSampleOfItsTopUp(t *testing.T) {
	f := newTopUpFixture(t, 1)
	revert := f.takeSnapshot()
	first := f.buildProposal(7)
	second := *first
	second.Deadline++
	second.Disputed = []int{0}
	f.round.SignProposal(f.GetTallyKey(), &second)
	firstSum := f.requestSum(first)
	if revert(); firstSum == nil || !bytes.Equal(f.requestSum(&second), firstSum) {
		t.Error("two proposals of one set have different sums, or none")
	}
}

package tally_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestTallyProposesOnlyWithEnoughRelays(t *testing.T) {
	for name, test := range map[string]struct {
		relayBits  uint8
		isProposed bool
	}{
		"all relays":         {0xff, true},
		"smallest valid set": {0x7f, true},
		"too few relays":     {0x3f, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(test.relayBits)
			if test.isProposed {
				f.requireTotal(int64(test.relayBits))
				return
			}
			f.advanceTo(f.round.Times.GetExpiryTime())
			f.requireTotal(-1)
			if len(f.proposals) != 0 {
				t.Error("the tally disclosed the masked sum of a set that is too small")
			}
		})
	}
}

// Colluding keepers know every mask, so the difference of two masked sums would be the late relay's counts.
func TestTallyMakesOneProposal(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"same run": func(*fixture) {},
		"restart":  (*fixture).restartTally,
		"higher revision": func(f *fixture) {
			revised := f.round.Descriptor
			revised.Revision++
			round := f.SignRound(f.t, revised)
			f.offerEvidence(protocol.Evidence{Round: roundID, Descriptor: &round.Signed}, protocol.Inventory{Aborts: 1})
		},
		"proposal signed by a keeper": func(f *fixture) {
			other := f.BuildProposal(f.round, f.contributions)
			f.round.SignProposal(f.GetKeeperKey(0), other)
			f.offerEvidence(protocol.Evidence{Round: roundID, Proposal: other, Votes: f.SignVotes(f.round.Scope, other.ComputeDigest(), allKeepers)},
				protocol.Inventory{Proposal: other.ComputeDigest(), Votes: allKeepers})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(0x7f)
			f.tamper = func(_ int, answer protocol.Message) protocol.Message {
				if _, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance {
					return protocol.Refuse(protocol.Rejected, "propose another set")
				}
				return answer
			}
			f.requireTotal(-1)
			interrupt(f)
			nodetest.RequireRefusal(t, f.sendFromRelay(7, f.contributions[7].Report), "is fixed")
			f.sendReports(0x01)
			f.tamper = nil
			f.requireTotal(0x7f)
			if len(f.proposals) != 1 {
				t.Errorf("the tally sent %d proposals, expected 1", len(f.proposals))
			}
		})
	}
}

func TestTallyAdoptsOnlyDescriptorsThatItSigned(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	round := f.SignRound(t, f.DraftDescriptor(t, roundID+120))
	for _, test := range []struct {
		signature protocol.Signature
		isAdopted bool
	}{{nil, false}, {round.Signed.Signatures[1], false}, {round.Signed.Signatures[0], true}} {
		round.Signed.Signatures[0] = test.signature
		f.offerEvidence(protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}, protocol.Inventory{Revision: 1, Descriptor: round.Digest})
		if isAdopted := f.tally.GetLedger().Get(round.ID) != nil; isAdopted != test.isAdopted {
			t.Fatalf("isAdopted is %t with the tally signature %x", isAdopted, test.signature)
		}
	}
}

func TestTallyDescribesOnlyWhatAllApprove(t *testing.T) {
	for name, change := range map[string]func(protocol.Message){
		"roster of the keepers": func(answer protocol.Message) {
			if response, isSync := answer.(*protocol.SyncResponse); isSync {
				response.Keeper.Rosters = []codec.Digest{protocoltest.NewRoster(9).ComputeDigest()}
			}
		},
		"measurement of the keepers": func(answer protocol.Message) {
			if response, isSync := answer.(*protocol.SyncResponse); isSync {
				response.Keeper.Measurements = []codec.Digest{{1}}
			}
		},
		"short round key": func(answer protocol.Message) {
			if response, isKey := answer.(*protocol.RoundKeyResponse); isKey {
				response.PublicKey = response.PublicKey[1:]
			}
		},
		"invalid signature": func(answer protocol.Message) {
			if response, isDescribe := answer.(*protocol.DescribeResponse); isDescribe {
				response.Signature[0]++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.tamper = func(_ int, answer protocol.Message) protocol.Message {
				change(answer)
				return answer
			}
			f.runUntilIdle()
			if len(f.tally.GetLedger().ListOpen()) > 0 {
				t.Fatal("the tally described a round")
			}
			f.tamper = nil
			f.restartTally()
			assert.RequireNoError(t, f.tally.GetLedger().Get(roundID).Round.Noise.Check(f.Measurement, f.Roster))
		})
	}
}

func TestTallyChecksRelease(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(maskSum []byte) []byte
		signer   int
		expected int64
	}{
		"unchanged":                {bytes.Clone, 2, 0xff},
		"signed by another keeper": {bytes.Clone, 1, -1},
		"changed counter":          {func(maskSum []byte) []byte { maskSum[0]++; return maskSum }, 2, -1},
		"truncated":                {func(maskSum []byte) []byte { return maskSum[8:] }, 2, -1},
		"empty":                    {func([]byte) []byte { return nil }, 2, -1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(0xff)
			f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
				if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance && response.Release != nil && keeperIndex == 2 {
					response.Release = f.round.SignRelease(f.GetKeeperKey(test.signer), response.Inventory.Proposal, test.change(response.Release.MaskSum))
				}
				return answer
			}
			f.requireTotal(test.expected)
		})
	}
}

func TestTallyStoresSumAndNoReport(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	if !f.store.Contains(f.BuildProposal(f.round, f.contributions[:7]).MaskedSum) {
		t.Fatal("the store lacks the sum of the confirmed reports")
	}
	for index, contribution := range f.contributions {
		if f.store.Contains(contribution.Report.Vector[:16]) {
			t.Errorf("the store contains the report of relay %d", index)
		}
	}
	f.restartTally()
	f.requireTotal(0x7f)
}

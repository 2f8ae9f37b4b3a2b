package keeper_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperChecksProposal(t *testing.T) {
	for name, test := range map[string]struct {
		build func(*fixture) *protocol.Proposal
		cause string
	}{
		"all relays":         {func(f *fixture) *protocol.Proposal { return f.buildProposal() }, ""},
		"smallest valid set": {func(f *fixture) *protocol.Proposal { return f.buildProposal(7) }, ""},
		"too few relays":     {func(f *fixture) *protocol.Proposal { return f.buildProposal(6, 7) }, "6 of 8 relays"},
		"truncated roster":   {func(f *fixture) *protocol.Proposal { return f.BuildProposal(f.round, f.contributions[:1]) }, "covers 1 relays"},
		"one enrollment for every relay": {func(f *fixture) *protocol.Proposal {
			return f.BuildProposal(f.round, slices.Repeat(f.contributions[:1], nodetest.RelayCount))
		}, "enrollment of relay 0 for relay 1"},
		"second enrollment of another relay": {func(f *fixture) *protocol.Proposal {
			f.contributions[1] = extendChain(f.round, f.contributions[7].Enrollment, nodetest.BuildContribution(f.t, f.round, 7, 1), 7)
			f.requireTag(f.contributions[1].Enrollment, "")
			return f.buildProposal()
		}, "enrollment of relay 7 for relay 1"},
	} {
		t.Run(name, func(t *testing.T) {
			runForKeepers(t, func(t *testing.T, f *fixture) {
				nodetest.RequireRefusal(t, f.sendEvidence(f.buildEvidence(test.build(f), allKeepers)), test.cause)
				if f.hasVoted() != (test.cause == "") || f.hasVoted() != (f.countRoundKeys() == 0) {
					t.Errorf("hasVoted is %t with %d round keys", f.hasVoted(), f.countRoundKeys())
				}
			})
		})
	}
}

func TestKeeperReleasesOneSetOnly(t *testing.T) {
	for name, interrupt := range map[string]func(f *fixture, keysBeforeVote *nodetest.RoundKeys){
		"same run": func(*fixture, *nodetest.RoundKeys) {},
		"restart":  func(f *fixture, _ *nodetest.RoundKeys) { f.restartKeeper() },
		"old disk with the key, and the vote from a peer": func(f *fixture, keysBeforeVote *nodetest.RoundKeys) {
			vote := f.keeper.GetLedger().SelectEvidence(f.keeper.GetLedger().Get(roundID), protocol.Inventory{})
			f.store = nodetest.NewStore()
			f.RoundKeys[f.index] = keysBeforeVote
			f.restartKeeper()
			assert.RequireNoError(f.t, f.keeper.GetLedger().Merge(&vote))
			for _, contribution := range f.contributions {
				f.requireTag(contribution.Enrollment, "")
			}
		},
		"crash between ballot and erasure": func(f *fixture, keysBeforeVote *nodetest.RoundKeys) {
			f.RoundKeys[f.index] = keysBeforeVote
			f.restartKeeper()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runForKeepers(t, func(t *testing.T, f *fixture) {
				first := f.buildProposal()
				second := f.buildProposal(7)
				keys := f.RoundKeys[f.index].Clone()
				expected := f.SumMasks(t, f.round, f.index, first.ListEnrollments())
				f.sendProposal(first, allKeepers)
				interrupt(f, keys)
				for _, proposal := range []*protocol.Proposal{second, first} {
					response := f.sendProposal(proposal, allKeepers)
					if response.Inventory.Proposal != first.ComputeDigest() || response.Release == nil || !bytes.Equal(response.Release.MaskSum, expected) {
						t.Fatalf("answer has proposal %s, expected %s with its release", response.Inventory.Proposal, first.ComputeDigest())
					}
					assert.RequireNoError(t, f.round.VerifyRelease(f.index, first.ComputeDigest(), response.Release))
				}
				if count := f.countRoundKeys(); count != 0 {
					t.Errorf("keeper holds %d round keys after its vote", count)
				}
			})
		})
	}
}

func TestKeeperIssuesNoRoundKeyAfterEarlyVote(t *testing.T) {
	f := newScheduledFixture(t, 0)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	f.sendProposal(f.buildProposal(), allKeepers)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "already has a vote")
}

// A keeper that has lost its state directory may have signed the descriptors of two overlapping rounds.
func TestKeeperVotesInOneOfTwoOverlappingRounds(t *testing.T) {
	for _, cause := range []string{"", "overlaps"} {
		f := newEnrolledFixture(t, 0)
		if cause != "" {
			f.sendProposal(f.buildProposal(), allKeepers)
		}
		shorter := *f.Measurement
		shorter.Schedule.RoundDuration /= 2
		f.Measurement = &shorter
		overlapping := f.SignRound(t, f.DraftDescriptor(t, roundID+30))
		f.restartKeeper()
		f.enrollRelays(overlapping)
		nodetest.RequireRefusal(t, f.sendEvidence(f.buildEvidence(f.buildProposal(), allKeepers)), cause)
	}
}

func TestKeeperVotesAfterKeeperZero(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.sendProposal(f.buildProposal(), 0b100)
	if f.hasVoted() {
		t.Fatal("keeper 1 voted without the vote of keeper 0")
	}
	f.sendProposal(f.buildProposal(), 0b001)
	if !f.hasVoted() {
		t.Fatal("keeper 1 did not vote after keeper 0")
	}
}

func TestKeeperReleasesOnlyWithCertificate(t *testing.T) {
	runForKeepers(t, func(t *testing.T, f *fixture) {
		proposal := f.buildProposal()
		forged := f.buildEvidence(proposal, allKeepers)
		forged.Votes[2] = f.round.SignVote(f.GetKeeperKey(2), f.buildProposal(7).ComputeDigest())
		for _, evidence := range []protocol.Evidence{f.buildEvidence(proposal, 0b011), forged} {
			if response := nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendEvidence(evidence)); response.Release != nil || !f.hasVoted() {
				t.Fatalf("hasVoted is %t and release is %v without the vote of keeper 2", f.hasVoted(), response.Release)
			}
		}
		f.restartKeeper()
		if f.sendProposal(proposal, allKeepers).Release == nil {
			t.Fatal("keeper did not release with the certificate")
		}
	})
}

func TestKeeperNeverBothAbortsAndReleases(t *testing.T) {
	sendAbort := func(f *fixture) {
		f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.round.Scope, 0b100)})
	}
	expire := func(f *fixture) {
		f.runtime.SetTime(f.round.Times.GetExpiryTime())
		f.synchronize()
	}
	for name, test := range map[string]struct {
		voters    protocol.KeeperSet
		interrupt func(*fixture)
		isAborted bool
	}{
		"abort before the vote":       {0, sendAbort, true},
		"abort after the vote":        {0b011, sendAbort, true},
		"abort after the certificate": {allKeepers, sendAbort, false},
		"expiry before the vote":      {0, expire, true},
		"expiry after the vote":       {0b011, expire, false},
	} {
		t.Run(name, func(t *testing.T) {
			runForKeepers(t, func(t *testing.T, f *fixture) {
				if test.voters != 0 {
					f.sendProposal(f.buildProposal(), test.voters)
				}
				test.interrupt(f)
				for range 2 {
					response := f.sendProposal(f.buildProposal(), allKeepers)
					if response.Inventory.Aborts.Has(f.index) != test.isAborted || (response.Release == nil) != test.isAborted || f.countRoundKeys() != 0 {
						t.Fatalf("aborts are %03b, release is %v, round key count is %d", response.Inventory.Aborts, response.Release, f.countRoundKeys())
					}
					f.restartKeeper()
				}
			})
		})
	}
}

func TestKeeperVotesOnlyAfterCatchUp(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	expected := f.SumMasks(t, f.round, 0, f.buildProposal(7).ListEnrollments())
	f.startKeeper(f.runtime.Now())
	nodetest.RequireRefusal(t, f.sendEvidence(f.buildEvidence(f.buildProposal(7), 0)), "catching up")
	f.synchronize()
	if release := f.sendProposal(f.buildProposal(7), allKeepers).Release; release == nil || !bytes.Equal(release.MaskSum, expected) {
		t.Error("the release after a restart differs from the sum before it")
	}
}

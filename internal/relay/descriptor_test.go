package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

func (f *fixture) announceDescriptor(signed protocol.SignedDescriptor) (isAdopted bool) {
	f.tally.announce(signed)
	f.advanceBy(timeStep)
	f.advanceBy(timeStep)
	return slices.ContainsFunc(f.tally.latestPoll.Rounds, func(held protocol.HeldRound) bool { return held.Descriptor == codec.HashBytes(signed.Body) })
}

func TestRelayRequiresEverySignature(t *testing.T) {
	f := newFixture(t, batchOnly)
	f.sendBatch(0)
	valid := f.rounds[0].Signed
	for index := range valid.Signatures {
		for _, replacement := range [][]protocol.Signature{nil, {nil}, {valid.Signatures[(index+1)%len(valid.Signatures)]}, {f.rounds[1].Signed.Signatures[index]}} {
			signatures := slices.Replace(slices.Clone(valid.Signatures), index, index+1, replacement...)
			if f.announceDescriptor(protocol.SignedDescriptor{Body: valid.Body, Signatures: signatures}) || len(f.tally.enrollments) > 0 {
				t.Fatalf("the relay adopted a descriptor with %x for signature %d", replacement, index)
			}
		}
	}
	if !f.announceDescriptor(valid) || len(f.tally.enrollments) != 1 {
		t.Fatal("the relay did not enroll for a descriptor with every signature")
	}
}

func TestRelayChecksSignedDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*protocol.Descriptor)
		isAdopted bool
	}{
		"unchanged":         {func(*protocol.Descriptor) {}, true},
		"zero variance":     {func(d *protocol.Descriptor) { d.Noise.SliceVariances[0] = noise.Variance{} }, false},
		"no flips":          {func(d *protocol.Descriptor) { d.Noise.FlipThresholds = nil }, false},
		"missing round key": {func(d *protocol.Descriptor) { d.RoundKeys = d.RoundKeys[1:] }, false},
		"ended round":       {func(d *protocol.Descriptor) { d.Round = roundID - 120 }, false},
		"shorter round":     {func(d *protocol.Descriptor) { d.Measurement.Schedule.RoundDuration /= 2 }, true},
		"overlapping round": {func(d *protocol.Descriptor) { d.Measurement.Schedule.RoundDuration /= 2; d.Round -= 30 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, batchOnly)
			f.announceDescriptor(f.rounds[0].Signed)
			descriptor := f.DraftDescriptor(t, roundID+60)
			test.change(&descriptor)
			if isAdopted := f.announceDescriptor(f.SignDescriptor(descriptor)); isAdopted != test.isAdopted {
				t.Errorf("isAdopted is %t, expected %t", isAdopted, test.isAdopted)
			}
		})
	}
}

func TestRelayAddsNoise(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.options.Masker = nodetest.Masker{}
	f.startRelay()
	f.sendBatch(0)
	f.advanceTo(65)
	if !slices.ContainsFunc(f.readReport(0).GetSketch(), func(word uint64) bool { return word != 0 }) {
		t.Error("the report of a round without events has no flipped sketch bit")
	}
}

func TestRelayRequiresEveryEndorsement(t *testing.T) {
	f := newFixture(t, batchOnly)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	successor, signed := f.Generations[1], f.SignDescriptor(f.DraftDescriptor(t, roundID+60))
	for index := range successor.Endorsements {
		partial := *successor
		partial.Endorsements = slices.Clone(successor.Endorsements)
		partial.Endorsements[index] = nil
		f.tally.news.Successors = []*network.Generation{nil, &partial}
		if f.announceDescriptor(signed) || f.tally.latestPoll.Network != f.Generations[0].ComputeDigest() {
			t.Fatalf("the relay followed a successor without endorsement %d", index)
		}
	}
	f.tally.news.Successors = f.Generations[1:]
	f.announceDescriptor(f.rounds[0].Signed)
	f.tally.news.Successors = nil
	f.startRelay()
	if !f.announceDescriptor(signed) {
		t.Fatal("the relay did not follow a successor with every endorsement")
	}
}

// The tally holds the relay's next poll until its status changes, which may be after the round has started.
func TestRelayAdoptsRefusedDescriptorOnceItsNetworkIsInstalled(t *testing.T) {
	f := newFixture(t, batchOnly)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	if f.announceDescriptor(f.SignDescriptor(f.DraftDescriptor(t, roundID+60))) {
		t.Fatal("the relay adopted a descriptor of collectors that it does not know")
	}
	f.requireHealth("latest descriptor was refused", node.NoDescriptor, node.NoDescriptor)
	f.settings = &node.Settings{Generations: f.Generations}
	f.advanceTo(-9)
	f.requireHealth((roundID + 60).String(), node.NoSource)
}

func TestRelayFollowsSuccessorWhoseDescriptorHasTheSameBody(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	moved := f.SignRound(t, f.rounds[1].Descriptor)
	if moved.Digest != f.rounds[1].Digest {
		t.Fatal("the descriptors have different bodies")
	}
	f.rounds[1] = moved
	f.tally.news.Successors = f.Generations[1:]
	f.announceDescriptor(moved.Signed)
	f.requireCounts(60, 60)
}

func TestRestartBeforeTheSuccessorsDescriptorKeepsTheGenerations(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(58)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	f.tally.news.Successors = f.Generations[1:]
	f.announceDescriptor(f.rounds[0].Signed)
	if len(f.tally.chains[roundID+60]) == 0 {
		t.Fatal("the relay has not enrolled under the predecessor's descriptor")
	}
	f.restartCleanly()
	f.rounds[1] = f.SignRound(t, f.rounds[1].Descriptor)
	f.announceDescriptor(f.rounds[1].Signed)
	f.requireCounts(60, 60)
}

func TestRelayLimitsHeldRounds(t *testing.T) {
	f := newFixture(t, batchOnly)
	descriptor := f.rounds[0].Descriptor
	var descriptors []protocol.SignedDescriptor
	for range protocol.MaxHeldRoundCount + 1 {
		descriptors = append(descriptors, f.SignDescriptor(descriptor))
		descriptor.Round = descriptor.Round + 60
	}
	f.tally.announce(descriptors...)
	f.advanceTo(-9)
	if count := len(f.tally.latestPoll.Rounds); count != protocol.MaxHeldRoundCount {
		t.Errorf("the relay holds %d rounds, expected %d", count, protocol.MaxHeldRoundCount)
	}
}

// FuzzStatus delivers a mutated status twice in a round. The relay must report the exact count or none.
func FuzzStatus(f *testing.F) {
	base := newDescribedFixture(f, batchOnly)
	base.AddGeneration("test", roundID+120, nodetest.KeeperCount)
	nodetest.AddMutationSeeds(f, func(program []byte) { f.Add(len(program) > 0 && program[1]%2 == 0, program) })
	f.Fuzz(func(t *testing.T, isSignedAgain bool, program []byte) {
		honest := base.cloneFixture(t)
		status := nodetest.CopyMessage(&protocol.Status{
			Token: 2, Successors: base.Generations[1:], Descriptors: []protocol.SignedDescriptor{base.rounds[0].Signed},
			Roles: []roster.RoleSet{nodetest.GetRelayRoles(0)}, Rounds: []protocol.RoundStatus{{Round: roundID, NeedsEnrollment: true}},
			Memberships: listMembership(base.GetTallyKey().Public(), base.GetTallyKey(), base.Generations[0].Tally.ListAddresses()...),
		}).(*protocol.Status)
		if isSignedAgain {
			var descriptor protocol.Descriptor
			assert.RequireNoError(t, codec.Decode(base.rounds[1].Signed.Body, &descriptor))
			nodetest.Mutate(&descriptor, program)
			if descriptor.Round == roundID {
				return
			}
			status.Descriptors[0] = base.SignDescriptor(descriptor)
		} else {
			nodetest.Mutate(status, program)
		}
		honest.tally.news = *status
		honest.advanceBy(timeStep)
		honest.advanceBy(20 * time.Second)
		honest.sendBatch(3)
		honest.advanceBy(50 * time.Second)
		honest.advanceTo(65)
		honest.tally.news.Token++
		honest.advanceTo(66)
		honest.relay.GetHealth()
		if plain := honest.readReport(0); plain.IsAllocated() && plain.GetCounters()[0] != 3 {
			t.Fatalf("the relay reported %d streams, expected 3", plain.GetCounters()[0])
		}
		honest.restartCleanly()
	})
}

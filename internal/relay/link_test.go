package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (f *fixture) offerDescriptor(signed protocol.SignedDescriptor) (isAdopted bool) {
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{signed}})
	return slices.ContainsFunc(f.latestPoll.Rounds, func(held protocol.HeldRound) bool { return held.Descriptor == codec.HashBytes(signed.Body) })
}

func TestRelayRequiresEverySignature(t *testing.T) {
	f := newFixture(t)
	valid := f.rounds[0].Signed
	for index := range valid.Signatures {
		for _, replacement := range [][]protocol.Signature{nil, {nil}, {valid.Signatures[(index+1)%len(valid.Signatures)]}, {f.rounds[1].Signed.Signatures[index]}} {
			signatures := slices.Replace(slices.Clone(valid.Signatures), index, index+1, replacement...)
			if f.offerDescriptor(protocol.SignedDescriptor{Body: valid.Body, Signatures: signatures}) || len(f.enrollments) > 0 {
				t.Fatalf("the relay adopted a descriptor with %x for signature %d", replacement, index)
			}
		}
	}
	if !f.offerDescriptor(valid) || len(f.enrollments) != 1 {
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
			f := newFixture(t)
			f.offerDescriptor(f.rounds[0].Signed)
			descriptor := f.DraftDescriptor(t, roundID+60)
			test.change(&descriptor)
			if isAdopted := f.offerDescriptor(f.SignDescriptor(descriptor)); isAdopted != test.isAdopted {
				t.Errorf("isAdopted is %t, expected %t", isAdopted, test.isAdopted)
			}
		})
	}
}

func TestRelayAddsNoise(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.options.Masker, f.enrollments = nodetest.Masker{}, nil
	f.restartRelay()
	f.connectSource(prologue + goodbye)
	f.advanceTo(65)
	if !slices.ContainsFunc(f.readReport(0).Sketch(), func(word uint64) bool { return word != 0 }) {
		t.Error("the report of a round without events has no flipped sketch bit")
	}
}

// A second report of the same events would carry independent noise, which the collectors could average out.
func TestRelayDoesNotCountRoundAgainForRevision(t *testing.T) {
	for _, offset := range []int64{30, 62} {
		f := newDescribedFixture(t, 0)
		f.connectSource(prologue + formatTicks(0, 29, 1) + goodbye)
		f.advanceTo(offset)
		revised := f.rounds[0].Descriptor
		revised.Revision++
		round := f.SignRound(t, revised)
		f.sendStatus(&protocol.Status{Rounds: []protocol.RoundStatus{{Round: roundID, Closed: offset > 60}}, Descriptors: []protocol.SignedDescriptor{round.Signed}})
		f.connectSource(formatHello("b", -11) + formatTicks(-10, -1, 0) + formatTicks(0, 29, 1) + goodbye)
		f.advanceTo(70)
		if slices.ContainsFunc(f.enrollments, func(e protocol.Enrollment) bool { return e.Header.Descriptor == round.Digest }) {
			t.Errorf("the relay enrolled for a revision at tick %d", offset)
		}
	}
}

func TestRelayRequiresEveryEndorsement(t *testing.T) {
	f := newFixture(t)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	successor, signed := f.Chain[1], f.SignDescriptor(f.DraftDescriptor(t, roundID+60))
	for index := range successor.Endorsements {
		partial := *successor
		partial.Endorsements = slices.Clone(successor.Endorsements)
		partial.Endorsements[index] = nil
		f.sendStatus(&protocol.Status{Successors: []*network.Generation{nil, &partial}})
		if f.latestPoll.Network != f.Chain[0].Digest() || f.offerDescriptor(signed) {
			t.Fatalf("the relay followed a successor without endorsement %d", index)
		}
	}
	f.sendStatus(&protocol.Status{Successors: f.Chain[1:]})
	f.restartRelay()
	if !f.offerDescriptor(signed) {
		t.Fatal("the relay did not follow a successor with every endorsement")
	}
}

// FuzzStatus delivers a mutated status twice in a round. The relay must report the exact count or none.
func FuzzStatus(f *testing.F) {
	base := newDescribedFixture(f, 0)
	base.AddGeneration("test", roundID+120, nodetest.KeeperCount)
	nodetest.AddMutationSeeds(f, func(program []byte) { f.Add(len(program) > 0 && program[1]%2 == 0, program) })
	f.Fuzz(func(t *testing.T, isSignedAgain bool, program []byte) {
		honest := base.cloneFixture(t)
		status := nodetest.CopyMessage(&protocol.Status{
			Token: 1, Incarnation: 1, Successors: base.Chain[1:], Descriptors: []protocol.SignedDescriptor{base.rounds[0].Signed},
			Rounds: []protocol.RoundStatus{{Round: roundID, Enrollments: []codec.Digest{{1}}}},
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
		honest.sendStatus(status)
		honest.connectSource(prologue + formatTicks(0, 59, 3) + formatTicks(60, 60, 1) + goodbye)
		honest.advanceBy(70 * time.Second)
		honest.advanceTo(65)
		honest.sendStatus(status)
		honest.relay.GetHealth()
		if plain := honest.readReport(0); plain.IsAllocated() && plain.Counters()[0] != 3 {
			t.Fatalf("the relay reported %d streams, expected 3", plain.Counters()[0])
		}
		honest.restartCleanly()
	})
}

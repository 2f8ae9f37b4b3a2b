package keeper_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperChecksPart(t *testing.T) {
	const colluderIndex = 7
	colluder := nodetest.GetRelayKey(colluderIndex)
	for name, test := range map[string]struct {
		// change edits a valid enrollment of the colluding relay, which then signs it.
		change func(*fixture, *protocol.Enrollment)
		cause  string
	}{
		"unchanged": {func(*fixture, *protocol.Enrollment) {}, ""},
		"forged for another relay": {func(f *fixture, e *protocol.Enrollment) {
			*e = nodetest.BuildContribution(f.t, f.round, 0, 1).Enrollment
		}, "signature"},
		"unlisted relay": {func(_ *fixture, e *protocol.Enrollment) {
			e.Header.Relay = nodetest.GetRelayKey(nodetest.RelayCount).Public()
		}, "not in the roster"},
		"layer of another relay": {func(f *fixture, e *protocol.Enrollment) {
			*e = f.contributions[0].Enrollment
			e.Header.Relay = colluder.Public()
			e.Header.Roles = nodetest.GetRelayRoles(colluderIndex)
		}, "key confirmation"},
		"layer of another round": {func(f *fixture, e *protocol.Enrollment) {
			other := f.round.Descriptor
			other.Round += 60
			*e = nodetest.BuildContribution(f.t, f.SignRound(f.t, other), colluderIndex, 1).Enrollment
			e.Header.Descriptor = f.round.Digest
		}, "key confirmation"},
		"repeated layer": {func(_ *fixture, e *protocol.Enrollment) {
			e.AddLayer(e.Encapsulations)
		}, "layer 1: key confirmation"},
		"another descriptor":      {func(_ *fixture, e *protocol.Enrollment) { e.Header.Descriptor[0]++ }, "is for descriptor"},
		"unsigned encapsulations": {func(_ *fixture, e *protocol.Enrollment) { clear(e.Encapsulations) }, "signed digests"},
		"no layer":                {func(_ *fixture, e *protocol.Enrollment) { e.Header.Layers = nil }, "0 layers"},
		"layer limit": {func(f *fixture, e *protocol.Enrollment) {
			*e = nodetest.BuildContribution(f.t, f.round, colluderIndex, protocol.MaxLayerCount).Enrollment
		}, ""},
		"above the layer limit": {func(f *fixture, e *protocol.Enrollment) {
			*e = nodetest.BuildContribution(f.t, f.round, colluderIndex, protocol.MaxLayerCount+1).Enrollment
		}, "limit 32"},
		"roles of another relay": {func(_ *fixture, e *protocol.Enrollment) { e.Header.Roles = nodetest.GetRelayRoles(0) }, "the roster has"},
		"too many ancestors": {func(_ *fixture, e *protocol.Enrollment) {
			e.Header.Ancestors = make([]codec.Digest, protocol.MaxEnrollmentCount)
		}, "64 ancestors"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.round = f.describeRound(roundID)
			f.contributions = nodetest.BuildContributions(t, f.round)
			for _, honest := range f.contributions[:colluderIndex] {
				f.requireTag(honest.Enrollment, "")
			}
			contribution := nodetest.BuildContribution(t, f.round, colluderIndex, 1)
			test.change(f, &contribution.Enrollment)
			contribution.Report.Enrollment = f.round.SignEnrollment(colluder, &contribution.Enrollment)
			f.requireTag(contribution.Enrollment, test.cause)
			f.restartKeeper()
			f.contributions[colluderIndex] = contribution
			f.sendEvidence(f.buildEvidence(f.buildProposal(), allKeepers))
			if f.hasVoted() != (test.cause == "") {
				t.Errorf("hasVoted is %t for a set with this enrollment", f.hasVoted())
			}
		})
	}
}

func TestKeeperHoldsOnlyTheFirstChain(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	first := f.contributions[0].Enrollment
	second := extendChain(f.round, first, nodetest.BuildContribution(t, f.round, 0, 1), 0).Enrollment
	third := extendChain(f.round, second, nodetest.BuildContribution(t, f.round, 0, 1), 0).Enrollment
	fork := extendChain(f.round, first, nodetest.BuildContribution(t, f.round, 0, 1), 0).Enrollment
	otherRoot := nodetest.BuildContribution(t, f.round, 0, 1).Enrollment
	for range 2 {
		for _, held := range []protocol.Enrollment{third, first, second} {
			f.requireTag(held, "")
		}
		for _, refused := range []protocol.Enrollment{fork, otherRoot} {
			if tag := nodetest.RequireAnswer[protocol.PartsResponse](t, f.sendRequest(f.buildPartsRequest(refused))).Tags[0]; !tag.IsConflict || tag.Refusal == "" {
				t.Errorf("tag of another chain is %+v, expected a conflict", tag)
			}
		}
		f.restartKeeper()
	}
}

// A keeper with an old disk can hold another chain than that of a confirmed report.
func TestVoteChecksNoChain(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.contributions[0] = nodetest.BuildContribution(t, f.round, 0, 1)
	if missing := f.sendProposal(f.buildProposal(), allKeepers).Missing; len(missing) != 1 {
		t.Fatalf("keeper misses %d enrollments, expected 1", len(missing))
	}
	f.requireTag(f.contributions[0].Enrollment, "another chain")
	if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
		t.Error("keeper did not release for an enrollment of another chain")
	}
}

// extendChain makes next, a contribution of the relay with the given index, the successor of previous.
func extendChain(round *protocol.Round, previous protocol.Enrollment, next *nodetest.Contribution, relayIndex int) *nodetest.Contribution {
	next.Enrollment.Header.Ancestors = protocol.NewEnrollmentChain(&previous.Header, previous.Header.ComputeDigest())
	next.Report.Enrollment = round.SignEnrollment(nodetest.GetRelayKey(relayIndex), &next.Enrollment)
	return next
}

// Both revisions have the same round key, so only the descriptor digest separates their masks.
func TestKeeperDoesNotMixRevisions(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	revised := f.round.Descriptor
	revised.Revision++
	f.round = f.SignRound(t, revised)
	f.sendEvidence(protocol.Evidence{Round: roundID, Descriptor: &f.round.Signed})
	if missing := f.sendProposal(f.buildProposal(), allKeepers).Missing; len(missing) != nodetest.RelayCount || f.hasVoted() {
		t.Fatalf("keeper misses %d enrollments of the superseded descriptor, expected all", len(missing))
	}
	f.requireTag(nodetest.BuildContribution(t, f.round, 0, 1).Enrollment, "another chain")
	for index, previous := range f.contributions {
		f.contributions[index] = extendChain(f.round, previous.Enrollment, nodetest.BuildContribution(t, f.round, index, 1), index)
		f.requireTag(f.contributions[index].Enrollment, "")
	}
	if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
		t.Fatal("keeper did not release for the enrollments of the current descriptor")
	}
}

func TestKeeperRefusesOnlyInvalidPartsOfBatch(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	request := &protocol.PartsRequest{Round: f.round.ID, Descriptor: f.round.Digest}
	for _, contribution := range f.contributions {
		request.Parts = append(request.Parts, contribution.Enrollment.ExtractPart(f.index))
	}
	clear(request.Parts[1].Encapsulations)
	request.Parts[3].Signature = request.Parts[4].Signature
	causes := map[int]string{1: "signed digests", 3: "signature"}
	tags := nodetest.RequireAnswer[protocol.PartsResponse](t, f.sendRequest(request)).Tags
	for index := range request.Parts {
		if refusal := tags[index].Refusal; (refusal == "") != (causes[index] == "") || !strings.Contains(refusal, causes[index]) {
			t.Errorf("part %d has refusal %q, expected %q", index, refusal, causes[index])
		}
	}
}

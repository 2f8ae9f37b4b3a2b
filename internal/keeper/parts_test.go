package keeper_test

import (
	"slices"
	"strings"
	"testing"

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
		}, "key confirmation"},
		"layer of another round": {func(f *fixture, e *protocol.Enrollment) {
			other := f.round.Descriptor
			other.Round += 60
			*e = nodetest.BuildContribution(f.t, f.SignRound(f.t, other), colluderIndex, 1).Enrollment
			e.Header.Descriptor = f.round.Digest
		}, "key confirmation"},
		"repeated layer": {func(_ *fixture, e *protocol.Enrollment) {
			e.Header.Layers, e.Encapsulations = slices.Repeat(e.Header.Layers, 2), slices.Repeat(e.Encapsulations, 2)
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
		"outdated checkpoint": {func(_ *fixture, e *protocol.Enrollment) {
			e.Header.Lineage = protocol.Lineage{Epoch: 1, Downtimes: []protocol.Downtime{{From: -1, To: 1}}}
		}, "outdated checkpoint"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t, 1)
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

func TestKeeperLimitsEnrollmentsPerRelay(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	enrollment := f.contributions[0].Enrollment
	for _, cause := range append(make([]string, protocol.MaxEnrollmentCount-1), "limit of 64", "limit of 64") {
		enrollment.Header.Lineage.Epoch++
		f.round.SignEnrollment(nodetest.GetRelayKey(0), &enrollment)
		f.requireTag(enrollment, cause)
		if cause != "" {
			f.restartKeeper()
		}
	}
	f.requireTag(f.contributions[0].Enrollment, "")
	f.requireTag(nodetest.BuildContribution(t, f.round, 1, 1).Enrollment, "")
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
	f.enrollRelays(f.round)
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

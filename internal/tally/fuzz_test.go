package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// cloneFixture returns a tally that has restarted from a copy of the store of f.
func (f *fixture) cloneFixture(t *testing.T) *fixture {
	clone := *f
	peers := *f.Peers
	clone.t = t
	clone.Peers = &peers
	clone.store = f.store.Clone()
	clone.proposals = map[codec.Digest]*protocol.Proposal{}
	clone.restartTally()
	return &clone
}

// FuzzHandle sends a mutated request of relay 7. The round must still publish with the other relays.
func FuzzHandle(f *testing.F) {
	const requestCount = 3
	base := newEnrolledFixture(f)
	base.sendReports(0x7f)
	nodetest.AddMutationSeeds(f, func(program []byte) {
		for selector := range byte(requestCount) {
			f.Add(selector, true, program)
		}
	})
	f.Fuzz(func(t *testing.T, selector byte, isSignedAgain bool, program []byte) {
		honest := base.cloneFixture(t)
		key := nodetest.GetRelayKey(7)
		request := nodetest.CopyMessage([requestCount]protocol.Message{
			&protocol.EnrollRequest{Round: roundID, Enrollment: base.contributions[7].Enrollment},
			base.contributions[7].Report,
			&protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: base.round.Digest}}, Network: base.Generations[0].ComputeDigest()},
		}[selector%requestCount])
		nodetest.Mutate(request, program)
		if enroll, isEnroll := request.(*protocol.EnrollRequest); isEnroll && isSignedAgain {
			base.round.SignEnrollment(key, &enroll.Enrollment)
		} else if report, isReport := request.(*protocol.Report); isReport && isSignedAgain {
			report.Signature = base.round.SignReport(key, report.Enrollment, report.Vector).Signature
		}
		_, isReport := request.(*protocol.Report)
		if _, isConfirmed := honest.sendFromRelay(7, request).(*protocol.Confirmation); isConfirmed && isReport {
			honest.requireTotal(0xff)
		} else {
			honest.requireTotal(0x7f)
		}
	})
}

// FuzzKeeperAnswers mutates a run of the keepers' answers. The tally must make at most one proposal, and publish
// the exact total or none.
func FuzzKeeperAnswers(f *testing.F) {
	base := newEnrolledFixture(f)
	base.sendReports(0x7f)
	nodetest.AddMutationSeeds(f, func(program []byte) { f.Add(uint8(0), uint8(4*len(program)), program) })
	f.Fuzz(func(t *testing.T, skipCount, mutationCount uint8, program []byte) {
		honest := base.cloneFixture(t)
		answerIndex := 0
		honest.tamper = func(_ int, answer protocol.Message) protocol.Message {
			answerIndex++
			if answerIndex > int(skipCount%64) && answerIndex <= int(skipCount%64+mutationCount%64) {
				nodetest.Mutate(answer, program)
			}
			return answer
		}
		honest.sendEnrollment(7, nodetest.BuildContribution(t, base.round, 7, 1).Enrollment)
		if total := honest.closeRound(); total != 0x7f && total != -1 || len(honest.proposals) > 1 {
			t.Fatalf("the tally published %#b after %d proposals", total, len(honest.proposals))
		}
		honest.tally.GetHealth()
	})
}

package tally_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestTallyChecksEnrollment(t *testing.T) {
	var f *fixture
	key := nodetest.GetRelayKey(7)
	for name, test := range map[string]struct {
		layerCount int
		change     func(*protocol.Enrollment)
		cause      string
	}{
		"layer limit":           {protocol.MaxLayerCount, func(*protocol.Enrollment) {}, ""},
		"above the layer limit": {protocol.MaxLayerCount + 1, func(*protocol.Enrollment) {}, "limit 32"},
		"of another relay":      {1, func(e *protocol.Enrollment) { *e = f.contributions[0].Enrollment }, "another relay"},
		"truncated":             {1, func(e *protocol.Enrollment) { e.Encapsulations = e.Encapsulations[1:] }, "bytes of encapsulations"},
		"copied layer": {1, func(e *protocol.Enrollment) {
			*e = f.contributions[0].Enrollment
			e.Header.Relay = key.Public()
			e.Header.Roles = nodetest.GetRelayRoles(7)
		}, "key confirmation"},
		"other roles": {1, func(e *protocol.Enrollment) { e.Header.Roles = e.Header.Roles.Union("bridge") }, "the roster has"},
	} {
		t.Run(name, func(t *testing.T) {
			f = newDescribedFixture(t)
			enrollment := nodetest.BuildContribution(t, f.round, 7, test.layerCount).Enrollment
			test.change(&enrollment)
			f.round.SignEnrollment(key, &enrollment)
			nodetest.RequireRefusal(t, f.sendEnrollment(7, enrollment), test.cause)
		})
	}
}

func TestTallyLimitsEnrollmentsPerRelay(t *testing.T) {
	f := newEnrolledFixture(t)
	enrollment := f.contributions[0].Enrollment
	chain := []codec.Digest{enrollment.Header.ComputeDigest()}
	for index, cause := range append(make([]string, protocol.MaxEnrollmentCount-1), "limit of 64", "limit of 64") {
		enrollment.Header.Ancestors = []codec.Digest{{byte(index)}}
		if cause == "" {
			enrollment.Header.Ancestors = slices.Clone(chain)
		}
		chain = append(chain, enrollment.Header.ComputeDigest())
		f.round.SignEnrollment(nodetest.GetRelayKey(0), &enrollment)
		nodetest.RequireRefusal(t, f.sendEnrollment(0, enrollment), cause)
		if cause != "" {
			f.restartTally()
		}
	}
	f.sendReports(0xff)
	f.requireTotal(0xff)
}

func TestTallyChecksReport(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*fixture, *protocol.Report)
		signer int
		cause  string
	}{
		"unchanged":                   {func(*fixture, *protocol.Report) {}, 7, ""},
		"signed by another relay":     {func(*fixture, *protocol.Report) {}, 6, "signature"},
		"flipped counter bit":         {func(_ *fixture, r *protocol.Report) { r.Vector[7] ^= 0x80 }, 7, "checksum"},
		"flipped sketch bit":          {func(_ *fixture, r *protocol.Report) { r.Vector[len(r.Vector)-9] ^= 1 }, 7, "checksum"},
		"empty vector":                {func(_ *fixture, r *protocol.Report) { r.Vector = nil }, 7, "0 bytes"},
		"unknown enrollment":          {func(_ *fixture, r *protocol.Report) { r.Enrollment[0]++ }, 7, "not confirmed"},
		"enrollment of another relay": {func(f *fixture, r *protocol.Report) { *r = *f.contributions[0].Report }, 7, "not confirmed"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t)
			report := f.contributions[7].Report
			test.change(f, report)
			nodetest.RequireRefusal(t, f.sendFromRelay(7, f.round.SignReport(nodetest.GetRelayKey(test.signer), report.Enrollment, report.Vector)), test.cause)
			f.sendReports(0x7f)
			if test.cause == "" {
				f.requireTotal(0xff)
			} else {
				f.requireTotal(0x7f)
			}
		})
	}
}

func TestTallyCountsConcurrentResubmissionsOnce(t *testing.T) {
	const submissionCount = 50
	f := newEnrolledFixture(t)
	second := nodetest.BuildContribution(t, f.round, 0, 1)
	second.Enrollment.Header.Ancestors = []codec.Digest{f.contributions[0].Report.Enrollment}
	second.Report = f.round.SignReport(nodetest.GetRelayKey(0), f.round.SignEnrollment(nodetest.GetRelayKey(0), &second.Enrollment), second.Report.Vector)
	nodetest.RequireRefusal(t, f.sendEnrollment(0, second.Enrollment), "")
	var confirmationCount atomic.Int32
	var group sync.WaitGroup
	for range submissionCount {
		group.Go(func() {
			f.tally.Handle(nodetest.GetRelayKey(0).Public(), nodetest.CopyMessage(f.contributions[0].Report), func(answer protocol.Message) {
				if _, isConfirmation := answer.(*protocol.Confirmation); isConfirmation {
					confirmationCount.Add(1)
				}
			})
		})
	}
	f.runUntilIdle()
	group.Wait()
	f.runUntilIdle()
	if confirmationCount.Load() != submissionCount {
		t.Errorf("%d submissions were confirmed, expected %d", confirmationCount.Load(), submissionCount)
	}
	f.restartTally()
	nodetest.RequireRefusal(t, f.sendFromRelay(0, second.Report), "another report")
	f.sendReports(0xff)
	f.requireTotal(0xff)
}

func TestTallyAuthorizesRequests(t *testing.T) {
	f := newEnrolledFixture(t)
	relay := nodetest.GetRelayKey(0).Public()
	keeper := f.GetKeeperKey(0).Public()
	unlisted := nodetest.GetRelayKey(nodetest.RelayCount).Public()
	for request, causes := range map[protocol.Message]struct{ relay, keeper string }{
		&protocol.EnrollRequest{Round: roundID, Enrollment: f.contributions[0].Enrollment}: {"", "does not list"},
		f.contributions[0].Report:    {"", "does not list"},
		new(protocol.StatusRequest):  {"", ""},
		new(protocol.SyncRequest):    {"does not handle", ""},
		new(protocol.FetchRequest):   {"does not handle", ""},
		new(protocol.AdvanceRequest): {"does not handle", "does not handle"},
	} {
		nodetest.RequireRefusal(t, f.sendFrom(relay, request), causes.relay)
		nodetest.RequireRefusal(t, f.sendFrom(keeper, request), causes.keeper)
		nodetest.RequireRefusal(t, f.sendFrom(unlisted, request), "does not")
	}
	largest := &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildContribution(t, f.round, 0, protocol.MaxLayerCount).Enrollment}
	if limit, size := f.tally.GetRequestLimit(relay), len(protocol.EncodeMessage(largest)); limit < size || f.tally.GetRequestLimit(unlisted) != 0 {
		t.Errorf("request limit is %d for a listed relay and %d for an unlisted one, expected at least %d and 0", limit, f.tally.GetRequestLimit(unlisted), size)
	}
}

func TestTallyLimitsHeldStatusRequests(t *testing.T) {
	f := newEnrolledFixture(t)
	token := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, new(protocol.StatusRequest))).Token
	var answers []protocol.Message
	for range 5 {
		f.tally.Handle(nodetest.GetRelayKey(0).Public(), &protocol.StatusRequest{Token: token}, func(answer protocol.Message) { answers = append(answers, answer) })
	}
	if len(answers) != 1 {
		t.Fatalf("the tally answered %d of 5 requests, expected only the oldest", len(answers))
	}
	nodetest.RequireRefusal(t, answers[0], "open status requests")
}

// The tally builds a status under its main lock, so a large one delays every other relay.
func TestTallyBoundsStatusSize(t *testing.T) {
	f := newEnrolledFixture(t)
	enrollment := f.contributions[0].Enrollment
	for range protocol.MaxEnrollmentCount - 1 {
		enrollment.Header.Ancestors = protocol.NewEnrollmentChain(&enrollment.Header, enrollment.Header.ComputeDigest())
		f.round.SignEnrollment(nodetest.GetRelayKey(0), &enrollment)
		nodetest.RequireRefusal(t, f.sendEnrollment(0, enrollment), "")
	}
	request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID}}}
	nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, request))
	limit := f.tally.GetRequestLimit(enrollment.Header.Relay)
	request.Rounds = slices.Repeat(request.Rounds, limit/64)
	if size := len(protocol.EncodeMessage(f.sendFromRelay(0, request))); size > limit {
		t.Errorf("a request of %d bytes got an answer of %d bytes, expected at most %d", len(protocol.EncodeMessage(request)), size, limit)
	}
}

func TestTallyRestoresIncludedAndInvalidReportsOverTwoRestarts(t *testing.T) {
	f := newEnrolledFixture(t)
	report := f.contributions[7].Report
	report.Vector[0] ^= 1
	nodetest.RequireRefusal(t, f.sendFromRelay(7, report), "signature")
	for _, relayBits := range []uint8{0x0f, 0x70} {
		f.sendReports(relayBits)
		f.restartTally()
	}
	f.requireTotal(0x7f)
	for _, proposal := range f.proposals {
		if state := proposal.Inclusions[7]; state != protocol.InvalidReport {
			t.Errorf("relay 7 has state %v, expected %v", state, protocol.InvalidReport)
		}
	}
}

package audit

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// keeperFixture is the recorder of keeper 0, just after its ballot.
type keeperFixture struct {
	*protocoltest.Publication
	t        *testing.T
	builder  *protocoltest.Builder
	env      *node.Environment
	runtime  *nodetest.Runtime
	recorder *Recorder
	// shares and padKey share the memory of the recorder's.
	shares [][]uint64
	padKey []byte
	// unresponsiveCollector names a collector that does not answer.
	unresponsiveCollector string
	// clockError is how far this node's wall clock is ahead of the other collectors'.
	clockError time.Duration
}

func newKeeperFixture(t *testing.T) *keeperFixture {
	nodetest.SeedRandom(t)
	builder := protocoltest.NewBuilder("test", 2, 128)
	f := &keeperFixture{Publication: builder.BuildPublication(t, roundID, protocoltest.Outcome{}), t: t, builder: builder, padKey: bytes.Repeat([]byte{1}, 32)}
	peers := &nodetest.Peers{Builder: builder}
	f.env, f.runtime = nodetest.NewEnvironment(peers.GetKeeperKey(0), nodetest.NewStore(), peers.BuildSettings(), f.Round.GetReportDeadline())
	f.restartNode(2)
	assert.RequireNoError(t, f.recorder.ledger.Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.Round.Signed}))
	for _, enrollment := range f.Result.Proposal.ListEnrollments() {
		f.shares = append(f.shares, slices.Repeat([]uint64{1}, 200))
		f.recorder.AddShare(f.Round, protocol.AuditShare{Enrollment: enrollment, Words: f.shares[len(f.shares)-1]})
	}
	f.recorder.UnlockShares(f.Round, f.Result.Proposal.ComputeDigest(), f.padKey)
	return f
}

func (f *keeperFixture) restartNode(retainedRounds int) {
	f.env.AuditRetainedRounds = retainedRounds
	f.recorder = NewRecorder(ledger.Open(f.env))
}

func (f *keeperFixture) Step() time.Time {
	alarm := node.NewAlarm(f.recorder.env.Now(), time.Minute)
	f.recorder.ledger.Step(alarm)
	f.recorder.Step(alarm)
	return alarm.Next
}

func (f *keeperFixture) advanceTo(now time.Time) {
	f.runtime.SetTime(now)
	f.runtime.RunUntilIdle(f, func(peer network.Collector, request protocol.Message) protocol.Message {
		if peer.Name == f.unresponsiveCollector {
			return nil
		} else if _, isPoll := request.(*protocol.SyncRequest); isPoll {
			return &protocol.SyncResponse{Time: now.Add(-f.clockError).UnixMilli()}
		}
		return &protocol.AuditResponse{Nonce: f.Round.DeriveAuditNonce(f.builder.Keys[peer.PublicKey])}
	})
}

func (f *keeperFixture) sendRequest(peer identity.PublicKey, request *protocol.AuditRequest) (answer protocol.Message) {
	f.recorder.Handle(peer, request, func(response protocol.Message) { answer = response })
	return answer
}

func (f *keeperFixture) publishResult() {
	assert.RequireNoError(f.t, f.recorder.ledger.Merge(&protocol.Evidence{Round: roundID, Result: f.Encoded, Receipts: f.Summary.Receipts}))
	f.advanceTo(f.runtime.Now())
}

func (f *keeperFixture) expectState(expectsShares, expectsRecord bool) {
	f.t.Helper()
	hasShares := slices.Max(slices.Concat(f.shares...)) > 0 || slices.Max(f.padKey) > 0
	_, err := f.env.Store.Read(FormatRecordName(roundID))
	if hasShares != expectsShares || (err == nil) != expectsRecord {
		f.t.Errorf("shares in memory: %t, record on disk: %t, expected %t and %t", hasShares, err == nil, expectsShares, expectsRecord)
	}
}

func TestRecordReplacesTheSharesAndExpires(t *testing.T) {
	f := newKeeperFixture(t)
	f.advanceTo(f.runtime.Now())
	f.expectState(true, false)
	f.publishResult()
	f.expectState(false, true)
	f.restartNode(2)
	expiry := f.Round.Times.GetEndTime().Add(48 * time.Hour)
	f.advanceTo(expiry.Add(-time.Second))
	f.expectState(false, true)
	f.advanceTo(expiry)
	f.expectState(false, false)
}

func TestStartWithTheClockAheadErasesNoRecord(t *testing.T) {
	f := newKeeperFixture(t)
	f.publishResult()
	f.clockError = 30 * 24 * time.Hour
	f.runtime.StepWallClock(f.clockError)
	f.restartNode(2)
	f.advanceTo(f.runtime.Now())
	f.expectState(false, true)
}

func TestStartWithTheClockAheadErasesNoShare(t *testing.T) {
	f := newKeeperFixture(t)
	f.clockError = 30 * 24 * time.Hour
	f.runtime.StepWallClock(f.clockError)
	f.restartNode(2)
	share := slices.Repeat([]uint64{1}, 200)
	f.recorder.AddShare(f.Round, protocol.AuditShare{Words: share})
	f.advanceTo(f.runtime.Now())
	if share[0] == 0 {
		t.Error("the share is erased before the expiry")
	}
	f.advanceTo(f.Round.Times.GetExpiryTime().Add(f.clockError + time.Second))
	if share[0] != 0 {
		t.Error("the share outlasts the expiry")
	}
}

func TestSharesExpireAlthoughNoCollectorConfirmsTheTime(t *testing.T) {
	f := newKeeperFixture(t)
	f.restartNode(2)
	share := slices.Repeat([]uint64{1}, 200)
	f.recorder.AddShare(f.Round, protocol.AuditShare{Words: share})
	f.runtime.SetTime(f.Round.Times.GetExpiryTime())
	f.runtime.RunUntilIdle(f, func(network.Collector, protocol.Message) protocol.Message { return nil })
	if share[0] != 0 {
		t.Error("the share outlasts the expiry")
	}
}

func TestRecordExpiresAlthoughNoCollectorConfirmsTheTime(t *testing.T) {
	f := newKeeperFixture(t)
	f.publishResult()
	f.restartNode(2)
	f.runtime.SetTime(f.runtime.Now().Add(49 * time.Hour))
	f.runtime.RunUntilIdle(f, func(network.Collector, protocol.Message) protocol.Message { return nil })
	f.expectState(false, false)
}

func TestLostResultErasesNeitherSharesNorRecord(t *testing.T) {
	f := newKeeperFixture(t)
	loseResult := func() {
		assert.RequireNoError(t, f.env.Store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
		_, err := f.recorder.ledger.ReadResult(roundID)
		assert.ExpectError(t, err, "catching up")
		f.advanceTo(f.runtime.Now().Add(2 * time.Second))
	}
	f.unresponsiveCollector = "keeper-1"
	f.publishResult()
	loseResult()
	f.expectState(true, false)
	f.unresponsiveCollector = ""
	f.publishResult()
	loseResult()
	f.expectState(false, true)
}

func TestLongRetentionDoesNotOverflow(t *testing.T) {
	times := protocol.Times{ID: roundID, End: int64(roundID) + 200*86_400}
	if expiry := computeRecordExpiry(times, 1000); expiry.Year() < 2500 {
		t.Errorf("the record expires at %s, expected over 500 years later", expiry)
	}
}

func TestRetentionOfZeroErasesRecordsAndWithholdsTheNonce(t *testing.T) {
	f := newKeeperFixture(t)
	f.publishResult()
	f.restartNode(0)
	f.advanceTo(f.runtime.Now())
	f.expectState(false, false)
	answer := f.sendRequest(f.Round.Network.Tally.PublicKey, &protocol.AuditRequest{Round: roundID})
	assert.ExpectError(t, answer.(*protocol.Refusal), "audit_retained_rounds is 0")
}

func TestKeeperErasesItsSharesOneGracePeriodAfterItsBallot(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		f := newKeeperFixture(t)
		f.unresponsiveCollector = "keeper-1"
		deadline := f.runtime.Now().Add(f.Round.Measurement.Schedule.ReportGrace)
		f.advanceTo(deadline.Add(-time.Second))
		if isPublished {
			f.publishResult()
		}
		f.expectState(true, false)
		f.advanceTo(deadline)
		f.expectState(false, false)
	}
}

func TestOtherCollectorsGetOnlyTheNonceAndOnlyAfterTheResult(t *testing.T) {
	f := newKeeperFixture(t)
	request := &protocol.AuditRequest{Round: roundID, KnownRelays: []byte{0}}
	assert.ExpectError(t, f.sendRequest(f.Round.Network.Tally.PublicKey, request).(*protocol.Refusal), "lacks the result")
	f.publishResult()
	for _, collector := range []network.Collector{f.Round.Network.Tally, f.Round.Network.Keepers[1]} {
		response := nodetest.RequireAnswer[protocol.AuditResponse](t, f.sendRequest(collector.PublicKey, request))
		if codec.HashValue(response.Nonce) != f.Round.Audit.NonceHashes[1] || len(response.Record)+len(response.Shares) > 0 {
			t.Errorf("%s gets %+v, expected only the committed nonce", collector.Name, response)
		}
	}
}

// A backup has the identity key, but no run's secret.
func TestOwnIdentityKeyWithoutASiblingsRunGetsNoRecord(t *testing.T) {
	f := newKeeperFixture(t)
	f.publishResult()
	var answer protocol.Message
	request := &protocol.AuditRequest{Round: roundID, Sender: protocol.NodeRun{Slot: 1, ID: 1}}
	f.recorder.Handle(f.env.Key.Public(), request, func(response protocol.Message) { answer = response })
	f.runtime.SetTime(f.runtime.Now().Add(time.Second))
	f.recorder.ledger.Step(node.NewAlarm(f.runtime.Now(), time.Minute))
	f.advanceTo(f.runtime.Now())
	nodetest.RequireRefusal(t, answer, "knows no other node in slot 1")

	request.Sender = f.recorder.ledger.GetRun()
	if response := nodetest.RequireAnswer[protocol.AuditResponse](t, f.sendRequest(f.env.Key.Public(), request)); len(response.Record) == 0 {
		t.Error("an admitted run gets no record")
	}
}

func TestKeeperRefusesADraftWithAWeakerAudit(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 128)
	key := builder.Keys[builder.Generations[0].Keepers[1].PublicKey]
	assert.RequireNoError(t, builder.BuildRound(t, roundID).CheckAudit(builder.Roster, key))
	for _, test := range []struct {
		change   func(*protocol.AuditParameters)
		expected string
	}{
		{func(audit *protocol.AuditParameters) { audit.Sigmas[0]-- }, "sigmas do not follow"},
		{func(audit *protocol.AuditParameters) { audit.Distincts[0] = true }, "sigmas do not follow"},
		{func(audit *protocol.AuditParameters) { audit.NonceHashes[2] = audit.NonceHashes[0] }, "this keeper's nonce"},
	} {
		descriptor := builder.BuildRound(t, roundID).Descriptor
		test.change(descriptor.Audit)
		assert.ExpectError(t, builder.SignDescriptorOfRound(t, descriptor).CheckAudit(builder.Roster, key), test.expected)
	}
}

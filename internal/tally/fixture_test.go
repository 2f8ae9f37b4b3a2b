package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

const (
	roundID                       = nodetest.RoundID
	allKeepers protocol.KeeperSet = 0b111
)

// fixture is an honest tally. The test plays all keepers and relays.
type fixture struct {
	*nodetest.Peers
	t        testing.TB
	settings *node.Settings
	store    *nodetest.Store
	env      *node.Environment
	runtime  *nodetest.Runtime
	tally    *tally.Tally
	// onRequest may answer in the place of a keeper, or return nil. It may be nil itself.
	onRequest func(keeperIndex int, request protocol.Message) protocol.Message
	// tamper may edit or replace the answer of a keeper that follows the protocol. It may be nil.
	tamper func(keeperIndex int, answer protocol.Message) protocol.Message
	// isInboundBlocked stops the keepers' polls of the tally.
	isInboundBlocked bool

	round         *protocol.Round
	contributions []*nodetest.Contribution
	// proposals holds every proposal that the tally has sent, by digest.
	proposals     map[codec.Digest]*protocol.Proposal
	proposalCache *[nodetest.KeeperCount]protocol.ProposalCache
	// consents is indexed by relay. unresponsiveRelays has a bit for each relay that the fixture does not ask for its consent.
	consents           [nodetest.RelayCount]protocol.Commitment
	unresponsiveRelays uint8
}

// newFixture returns a tally that is about to describe roundID.
func newFixture(t testing.TB) *fixture {
	f := &fixture{Peers: nodetest.NewSeededPeers(t), t: t, store: nodetest.NewStore(), proposals: map[codec.Digest]*protocol.Proposal{}}
	f.settings = f.BuildSettings()
	f.proposalCache = new([nodetest.KeeperCount]protocol.ProposalCache)
	f.startTally(roundID.Time().Add(-time.Minute))
	return f
}

// newEnrolledFixture returns a tally that has confirmed the enrollment of every relay, at the end of the round.
func newEnrolledFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.enrollAllRelays()
	return f
}

// newDescribedFixture returns a tally at which no relay has enrolled.
func newDescribedFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.describeFirstRound()
	return f
}

func (f *fixture) describeFirstRound() {
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	f.contributions = nodetest.BuildContributions(f.t, f.round)
}

func (f *fixture) enrollAllRelays() {
	f.describeFirstRound()
	for index, contribution := range f.contributions {
		nodetest.RequireAnswer[protocol.Confirmation](f.t, f.sendEnrollment(index, contribution.Enrollment))
	}
	f.advanceTo(f.round.Times.GetEndTime())
}

func (f *fixture) startTally(now time.Time) {
	f.env, f.runtime = nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, now)
	f.env.GetSettings = func() *node.Settings { return f.settings }
	f.tally = tally.New(f.env)
}

func (f *fixture) restartTally() {
	f.startTally(f.runtime.Now())
	f.runUntilIdle()
}

func (f *fixture) runUntilIdle() {
	f.pollAsKeeper(f.tally)
	f.runtime.RunUntilIdle(f.tally, f.answerCall)
	if f.consentAsRelays(func(int) []*tally.Tally { return []*tally.Tally{f.tally} }) {
		f.runUntilIdle()
	}
}

// pollAsKeeper shows a node of the tally that requests reach it.
func (f *fixture) pollAsKeeper(polled *tally.Tally) {
	if !f.isInboundBlocked {
		polled.Handle(f.GetKeeperKey(0).Public(), new(protocol.SyncRequest), func(protocol.Message) {})
	}
}

func (f *fixture) answerCall(keeper network.Collector, request protocol.Message) protocol.Message {
	keeperIndex := f.Generations[0].FindKeeper(keeper.PublicKey)
	if f.onRequest != nil {
		if answer := f.onRequest(keeperIndex, request); answer != nil {
			return answer
		}
	}
	answer := nodetest.CopyMessage(f.answerAsKeeper(keeperIndex, request))
	if f.tamper != nil {
		return f.tamper(keeperIndex, answer)
	}
	return answer
}

// advanceTo moves the clock in steps that are too short to count as an outage.
func (f *fixture) advanceTo(end time.Time) {
	for f.runtime.Now().Before(end) {
		f.runtime.SetTime(f.runtime.Now().Add(min(4*time.Second, end.Sub(f.runtime.Now()))))
		f.runUntilIdle()
	}
}

// answerAsKeeper signs whatever the tally asks for, so that every refusal in a test is the tally's own.
func (f *fixture) answerAsKeeper(keeperIndex int, request protocol.Message) protocol.Message {
	switch request := request.(type) {
	case *protocol.SyncRequest:
		status := protocol.KeeperStatus{Measurements: node.ListDigests(f.settings.Measurements), Rosters: node.ListDigests(f.settings.Rosters), IsKeyListComplete: true}
		infos, _ := f.RoundKeys[keeperIndex].List()
		for _, info := range infos {
			status.RoundKeys = append(status.RoundKeys, codec.HashBytes(info.PublicKey))
		}
		return &protocol.SyncResponse{Keeper: status, Time: f.runtime.Now().UnixMilli()}
	case *protocol.RoundKeyRequest:
		return &protocol.RoundKeyResponse{PublicKey: f.GetRoundKey(f.t, keeperIndex, request.Round)}
	case *protocol.DescribeRequest:
		round, err := protocol.ParseDescriptor(f.Generations, request.Draft)
		assert.RequireNoError(f.t, err)
		return &protocol.DescribeResponse{Signature: round.SignDescriptor(f.GetKeeperKey(keeperIndex))}
	case *protocol.PartsRequest:
		return &protocol.PartsResponse{Tags: f.AddParts(f.t, f.round, keeperIndex, request.Parts...)}
	case *protocol.AdvanceRequest:
		return f.answerAdvance(keeperIndex, request)
	case *protocol.ResultReservation:
		return new(protocol.Confirmation)
	}
	return new(protocol.Evidence)
}

func (f *fixture) answerAdvance(keeperIndex int, request *protocol.AdvanceRequest) *protocol.AdvanceResponse {
	inventory := request.Inventory
	key := f.GetKeeperKey(keeperIndex)
	scope := protocol.NewScope(f.Generations, inventory.Times.ID)
	response := &protocol.AdvanceResponse{Inventory: inventory, Evidence: protocol.Evidence{Round: scope.ID}}
	if proposal := f.proposalCache[keeperIndex].CompleteRequest(*request).Evidence.Proposal; proposal != nil {
		f.proposals[proposal.ComputeDigest()] = proposal
	}
	switch {
	case inventory.HasResult():
		response.Evidence.Receipts = make([]protocol.Signature, nodetest.KeeperCount)
		response.Evidence.Receipts[keeperIndex] = scope.SignReceipt(key, inventory.Summary)
	case inventory.Votes == allKeepers:
		response.Release = scope.SignRelease(key, inventory.Proposal, f.SumMasks(f.t, f.round, keeperIndex, f.proposals[inventory.Proposal].ListEnrollments()))
	case inventory.HasProposal() && request.NeedsRelease:
		response.Evidence.Votes = f.SignVotes(scope, inventory.Proposal, 1<<keeperIndex)
	}
	return response
}

// sendFrom returns the answer that the tally has given by the time it is idle, or nil.
func (f *fixture) sendFrom(peer identity.PublicKey, request protocol.Message) (answer protocol.Message) {
	f.tally.Handle(peer, nodetest.CopyMessage(request), func(message protocol.Message) { answer = nodetest.CopyMessage(message) })
	f.runUntilIdle()
	return answer
}

func (f *fixture) sendFromRelay(relayIndex int, request protocol.Message) protocol.Message {
	return f.sendFrom(nodetest.GetRelayKey(relayIndex).Public(), request)
}

func (f *fixture) sendEnrollment(relayIndex int, enrollment protocol.Enrollment) protocol.Message {
	return f.sendFromRelay(relayIndex, &protocol.EnrollRequest{Round: roundID, Enrollment: enrollment, WaitsForAll: true})
}

// sendReports sends the reports of the relays whose bits are set. Their total equals relayBits.
func (f *fixture) sendReports(relayBits uint8) {
	f.t.Helper()
	for index, contribution := range f.contributions {
		if relayBits>>index&1 != 0 {
			nodetest.RequireAnswer[protocol.Confirmation](f.t, f.sendFromRelay(index, contribution.Report))
		}
	}
}

// offerEvidence makes the keepers announce evidence in an inventory and return it to the tally's fetch.
func (f *fixture) offerEvidence(evidence protocol.Evidence, inventory protocol.Inventory) {
	f.t.Helper()
	previous := f.tamper
	isFetched := false
	inventory.Times.ID = evidence.Round
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch answer := answer.(type) {
		case *protocol.SyncResponse:
			answer.Inventories = []protocol.Inventory{inventory}
		case *protocol.Evidence:
			*answer = evidence
			isFetched = true
		case *protocol.AdvanceResponse:
			return nil
		}
		return answer
	}
	f.advanceTo(f.runtime.Now().Add(time.Second))
	f.tamper = previous
	if !isFetched {
		f.t.Fatal("the tally did not fetch the evidence")
	}
}

// closeRound runs past the deadline and returns the published total of the first counter, or -1 if there is none.
func (f *fixture) closeRound() int64 {
	f.advanceTo(f.runtime.Now().Add(2*f.Measurement.Schedule.ReportGrace + time.Second))
	if result := f.readResult(); result != nil {
		return result.Totals.Counters[0]
	}
	return -1
}

// readResult returns nil unless the round is published.
func (f *fixture) readResult() *protocol.Result {
	data, err := f.tally.GetLedger().ReadResult(roundID)
	if err != nil {
		return nil
	}
	_, result, err := protocol.VerifyResult(f.Generations, data)
	assert.RequireNoError(f.t, err)
	return result
}

func (f *fixture) requireTotal(expected int64) {
	f.t.Helper()
	if total := f.closeRound(); total != expected {
		f.t.Fatalf("published total is %#b, expected %#b (-1 stands for no result)", total, expected)
	}
}

package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	roundID = nodetest.RoundID
	// With 4 keepers, following one abort vote does not yet make a majority.
	keeperCount                    = 4
	allKeepers  protocol.KeeperSet = 1<<keeperCount - 1
	allRelays                      = 1<<nodetest.RelayCount - 1
)

// fixture is one honest keeper. The test plays all other collectors.
type fixture struct {
	*nodetest.Peers
	t        testing.TB
	index    int
	settings *node.Settings
	store    *nodetest.Store
	env      *node.Environment
	runtime  *nodetest.Runtime
	keeper   *keeper.Keeper
	// peerClockOffset is how far the other collectors' clocks are ahead of the keeper's wall clock.
	peerClockOffset time.Duration
	rawClock        node.RawClock

	round         *protocol.Round
	contributions []*nodetest.Contribution
}

func newFixture(t testing.TB, keeperIndex int) *fixture {
	nodetest.SeedRandom(t)
	f := &fixture{Peers: nodetest.NewPeersWithKeepers(t, keeperCount), t: t, index: keeperIndex, store: nodetest.NewStore()}
	f.settings = f.BuildSettings()
	f.startKeeper(roundID.Time().Add(-time.Minute))
	f.synchronize()
	return f
}

// newEnrolledFixture returns a keeper that holds the part of every relay, at the report deadline.
func newEnrolledFixture(t testing.TB, keeperIndex int) *fixture {
	f := newScheduledFixture(t, keeperIndex)
	f.runtime.SetTime(f.round.GetReportDeadline())
	return f
}

// newScheduledFixture is newEnrolledFixture before the round's start.
func newScheduledFixture(t testing.TB, keeperIndex int) *fixture {
	f := newFixture(t, keeperIndex)
	f.enrollRelays(f.describeRound(roundID))
	return f
}

// enrollRelays makes round the fixture's round, and sends the keeper its descriptor and every relay's part.
func (f *fixture) enrollRelays(round *protocol.Round) {
	f.round = round
	f.contributions = nodetest.BuildContributions(f.t, round)
	f.sendEvidence(protocol.Evidence{Round: round.ID, Descriptor: &round.Signed})
	for _, contribution := range f.contributions {
		f.requireTag(contribution.Enrollment, "")
	}
}

func (f *fixture) startKeeper(now time.Time) {
	f.env, f.runtime = nodetest.NewEnvironment(f.GetKeeperKey(f.index), f.store, f.settings, now)
	f.env.GetSettings = func() *node.Settings { return f.settings }
	f.env.RawClock = f.rawClock
	f.RoundKeys[f.index] = f.RoundKeys[f.index].Clone()
	f.keeper = keeper.New(f.env, f.RoundKeys[f.index])
}

// synchronize lets the keeper catch up with peers that deny all knowledge of any round.
func (f *fixture) synchronize() {
	f.runtime.RunUntilIdle(f.keeper, func(network.Collector, protocol.Message) protocol.Message {
		return &protocol.SyncResponse{Time: f.runtime.Now().Add(f.peerClockOffset).UnixMilli()}
	})
}

func (f *fixture) restartKeeper() {
	f.startKeeper(f.runtime.Now())
	f.synchronize()
}

func (f *fixture) sendFrom(peer identity.PublicKey, request protocol.Message) (answer protocol.Message) {
	f.keeper.Handle(peer, nodetest.CopyMessage(request), func(message protocol.Message) { answer = nodetest.CopyMessage(message) })
	return answer
}

func (f *fixture) sendRequest(request protocol.Message) protocol.Message {
	return f.sendFrom(f.Generations[0].Tally.PublicKey, request)
}

func (f *fixture) requestRoundKey(id protocol.RoundID) protocol.Message {
	return f.sendRequest(&protocol.RoundKeyRequest{Round: id, Measurement: f.Measurement.ComputeDigest()})
}

func (f *fixture) buildDescribeRequest(descriptor protocol.Descriptor) *protocol.DescribeRequest {
	draft := f.SignDescriptor(descriptor)
	draft.Signatures = draft.Signatures[:1]
	return &protocol.DescribeRequest{Draft: draft}
}

// describeRound has the keeper sign and adopt a descriptor for the fixture's Measurement and Roster.
func (f *fixture) describeRound(id protocol.RoundID) *protocol.Round {
	f.t.Helper()
	nodetest.RequireRefusal(f.t, f.requestRoundKey(id), "")
	descriptor := f.DraftDescriptor(f.t, id)
	nodetest.RequireRefusal(f.t, f.sendRequest(f.buildDescribeRequest(descriptor)), "")
	round := f.SignRound(f.t, descriptor)
	nodetest.RequireRefusal(f.t, f.sendEvidence(protocol.Evidence{Round: id, Descriptor: &round.Signed}), "")
	return round
}

func (f *fixture) buildPartsRequest(enrollment protocol.Enrollment) *protocol.PartsRequest {
	return &protocol.PartsRequest{Round: f.round.ID, Descriptor: f.round.Digest, Parts: []protocol.Enrollment{enrollment.ExtractPart(f.index)}}
}

// requireTag sends the keeper's part of enrollment. An empty cause requires that the keeper accepts it.
func (f *fixture) requireTag(enrollment protocol.Enrollment, cause string) {
	f.t.Helper()
	response := nodetest.RequireAnswer[protocol.PartsResponse](f.t, f.sendRequest(f.buildPartsRequest(enrollment)))
	var answer protocol.Message = response
	if tag := response.Tags[0]; tag.Refusal != "" {
		answer = &protocol.Refusal{Reason: tag.Refusal}
	}
	nodetest.RequireRefusal(f.t, answer, cause)
}

func buildAdvanceRequest(evidence protocol.Evidence) *protocol.AdvanceRequest {
	return &protocol.AdvanceRequest{Inventory: protocol.Inventory{Times: protocol.Times{ID: evidence.Round}}, Evidence: evidence, NeedsRelease: true}
}

func (f *fixture) sendEvidence(evidence protocol.Evidence) protocol.Message {
	return f.sendRequest(buildAdvanceRequest(evidence))
}

// buildProposal returns a proposal of all relays but the excluded ones.
func (f *fixture) buildProposal(excludedIndexes ...int) *protocol.Proposal {
	included := slices.Clone(f.contributions)
	for _, index := range excludedIndexes {
		included[index] = nil
	}
	return f.BuildProposal(f.round, included)
}

// buildEvidence returns proposal with the votes of voters, except for the honest keeper's own.
func (f *fixture) buildEvidence(proposal *protocol.Proposal, voters protocol.KeeperSet) protocol.Evidence {
	return protocol.Evidence{Round: f.round.ID, Proposal: proposal, Votes: f.SignVotes(f.round.Scope, proposal.ComputeDigest(), voters&^(1<<f.index))}
}

// sendProposal sends two requests, because keeper 0 adopts the votes of others only once it has cast its own.
func (f *fixture) sendProposal(proposal *protocol.Proposal, voters protocol.KeeperSet) *protocol.AdvanceResponse {
	f.t.Helper()
	nodetest.RequireRefusal(f.t, f.sendEvidence(f.buildEvidence(proposal, voters)), "")
	return nodetest.RequireAnswer[protocol.AdvanceResponse](f.t, f.sendEvidence(f.buildEvidence(proposal, voters)))
}

func (f *fixture) hasVoted() bool {
	return f.keeper.GetLedger().Get(roundID).Inventory.Votes.Has(f.index)
}

func (f *fixture) countRoundKeys() int {
	infos, _ := f.RoundKeys[f.index].List()
	return len(infos)
}

// runForKeepers runs test with an enrolled keeper 0, which votes first, and with keeper 1, which follows it.
func runForKeepers(t *testing.T, test func(*testing.T, *fixture)) {
	for index, name := range []string{"first", "follower"} {
		t.Run(name, func(t *testing.T) { test(t, newEnrolledFixture(t, index)) })
	}
}

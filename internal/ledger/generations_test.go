package ledger_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// reassignment has evidence of roundID by the first generation, and a successor that starts with that round.
type reassignment struct {
	peers               *nodetest.Peers
	evidence            map[string]protocol.Evidence
	previous, successor *node.Settings
	installed           *node.Settings
	store               *nodetest.Store
}

func newReassignment(t *testing.T) *reassignment {
	peers := nodetest.NewSeededPeers(t)
	r := &reassignment{peers: peers, evidence: buildEvidence(t, peers), previous: peers.BuildSettings(), store: nodetest.NewStore()}
	peers.AddGeneration(peers.Generations[0].Name, roundID, 4)
	r.installed, r.successor = r.previous, peers.BuildSettings()
	return r
}

func (r *reassignment) openCollector() *collector {
	env, runtime := nodetest.NewEnvironment(r.peers.GetTallyKey(), r.store, nil, roundID.Time())
	env.GetSettings = func() *node.Settings { return r.installed }
	return &collector{ledger.Open(env), runtime}
}

func (r *reassignment) install(c *collector, settings *node.Settings) {
	r.installed = settings
	c.Step()
}

func (r *reassignment) requireRefusalAtStart(t *testing.T) {
	defer func() {
		err, _ := recover().(error)
		assert.RequireError(t, err, "assigns round "+roundID.String()+" to other collectors")
	}()
	r.openCollector()
}

func hasSettingsProblem(c *collector) bool {
	problems := c.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
	return slices.ContainsFunc(problems, func(problem node.Problem) bool { return problem.Kind == node.SettingsInvalid })
}

func TestSuccessorTakesOverRoundWithoutCertificate(t *testing.T) {
	for _, names := range [][]string{{"revision"}, {"first by 0"}, {"descriptor", "abort by 0", "abort by 1"}} {
		r := newReassignment(t)
		running := r.openCollector()
		assert.RequireNoError(t, running.mergeAll(r.evidence, names...))
		r.install(running, r.successor)
		for name, c := range map[string]*collector{"running": running, "restarted": r.openCollector()} {
			if len(c.GetGenerations()) != 2 || c.Get(roundID) != nil || hasSettingsProblem(c) {
				t.Errorf("%q: the %s ledger has %d generations and entry %v, expected 2 and none", names, name, len(c.GetGenerations()), c.Get(roundID))
			}
		}
		assert.RequireError(t, running.mergeAll(r.evidence, "result"), "4 signatures for 5 collectors")
		published := r.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
		assert.RequireNoError(t, running.Merge(&protocol.Evidence{Round: roundID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
		if !r.openCollector().Get(roundID).IsPublished() {
			t.Errorf("%q: the successor's round is not published", names)
		}
	}
}

// A second proposal for the same descriptor would reveal the difference of two masked sums.
func TestWithdrawnSuccessorRestoresTheProposal(t *testing.T) {
	r := newReassignment(t)
	c := r.openCollector()
	assert.RequireNoError(t, c.mergeAll(r.evidence, "descriptor"))
	c.Propose(roundID, r.evidence["first by 0"].Proposal)
	expected := c.Get(roundID).Inventory
	r.install(c, r.successor)
	r.install(c, r.previous)
	if entry := c.Get(roundID); entry == nil || entry.Inventory != expected || !expected.HasProposal() {
		t.Errorf("entry is %+v, expected inventory %+v with a proposal", entry, expected)
	}
}

func TestSuccessorOverCertifiedRoundIsRefused(t *testing.T) {
	for _, names := range [][]string{{"second certified"}, {"result", "receipts"}} {
		r := newReassignment(t)
		c := r.openCollector()
		assert.RequireNoError(t, c.mergeAll(r.evidence, names...))
		expected := c.Get(roundID).Inventory
		r.install(c, r.successor)
		if len(c.GetGenerations()) != 1 || len(c.GetApprovals().Generations) != 1 || c.Get(roundID).Inventory != expected || !hasSettingsProblem(c) {
			t.Errorf("%q: the ledger has %d generations, expected 1, its entry and the problem %s", names, len(c.GetGenerations()), node.SettingsInvalid)
		}
		r.requireRefusalAtStart(t)
		r.install(c, r.previous)
		if hasSettingsProblem(c) || r.openCollector().Get(roundID).Inventory != expected {
			t.Errorf("%q: the previous file does not restore the collector", names)
		}
	}
}

func TestRoundOfSuccessorIsFetchedAfterLateInstallation(t *testing.T) {
	r := newReassignment(t)
	// The ledger keeps its cursor only for a peer that is in both generations.
	r.peers.Generations[1].Keepers[0] = r.peers.Generations[0].Keepers[0]
	source, late := openCollector(r.peers, nodetest.NewStore()), r.openCollector()
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: roundID, Descriptor: &r.peers.BuildRound(t, roundID).Signed}))
	for _, settings := range []*node.Settings{r.previous, r.successor} {
		r.installed = settings
		late.runtime.SetTime(late.runtime.Now().Add(2 * late.GetTiming().SyncInterval))
		late.pullFrom(t, source, "keeper-0")
		if hasRound, expected := late.Get(roundID) != nil, settings == r.successor; hasRound != expected {
			t.Errorf("with %d generations the ledger has the round: %t, expected %t", len(settings.Generations), hasRound, expected)
		}
	}
}

// The record of the successor's round has the same name as the one that holds the proposal.
func TestProposalSurvivesDescriptorOfWithdrawnSuccessor(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		r := newReassignment(t)
		c := r.openCollector()
		install := func(settings *node.Settings) {
			r.installed = settings
			if isRestarted {
				c = r.openCollector()
			}
			c.Step()
		}
		assert.RequireNoError(t, c.mergeAll(r.evidence, "descriptor"))
		c.Propose(roundID, r.evidence["first by 0"].Proposal)
		expected := c.Get(roundID).Inventory
		install(r.successor)
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &r.peers.BuildRound(t, roundID).Signed}))
		install(r.previous)
		if entry := r.openCollector().Get(roundID); entry == nil || entry.Inventory != expected || c.Get(roundID) == nil {
			t.Errorf("isRestarted %t: the entry is missing or lacks the inventory with proposal %s", isRestarted, expected.Proposal)
		}
	}
}

// A tally stores a result before any keeper has signed a receipt.
func TestSuccessorOverResultWithoutReceiptIsRefusedAtStart(t *testing.T) {
	r := newReassignment(t)
	assert.RequireNoError(t, r.openCollector().Merge(&protocol.Evidence{Round: roundID, Result: r.evidence["result"].Result, Attestation: r.evidence["result"].Attestation}))
	r.installed = r.successor
	r.requireRefusalAtStart(t)
	r.installed = r.previous
	if !r.openCollector().Get(roundID).Inventory.HasResult() {
		t.Error("the previous file does not restore the result")
	}
}

// The ledger drops the entry of a result whose file is missing until it has fetched the result again.
func TestSuccessorOverResultWithMissingFileIsRefused(t *testing.T) {
	r := newReassignment(t)
	c := r.openCollector()
	assert.RequireNoError(t, c.mergeAll(r.evidence, "result", "receipts"))
	assert.RequireNoError(t, r.store.Remove("results/"+roundID.String()))
	_, err := c.ReadResult(roundID)
	assert.RequireError(t, err, "catching up")
	r.install(c, r.successor)
	if len(c.GetGenerations()) != 1 || !hasSettingsProblem(c) {
		t.Errorf("the ledger has %d generations, expected 1 and the problem %s", len(c.GetGenerations()), node.SettingsInvalid)
	}
}

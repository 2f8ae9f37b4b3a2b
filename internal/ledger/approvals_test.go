package ledger_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestFileInUseIsThatOfTheLatestRound(t *testing.T) {
	previous, next := node.ApproveRoster(protocoltest.NewRoster(20)), node.ApproveRoster(protocoltest.NewRoster(21))
	for name, test := range map[string]struct {
		// The rounds with the given indexes arrive in order. Round 0 uses the previous roster, and round 1 the next.
		roundIndexes []int
		retired      []codec.Digest
		installed    []node.Approved[*node.Roster]
		expected     []codec.Digest
	}{
		"node has missed the approval and its withdrawal": {[]int{0, 1}, nil, []node.Approved[*node.Roster]{previous}, []codec.Digest{next.Digest, previous.Digest}},
		"earlier round arrives after a late withdrawal":   {[]int{1, 0}, nil, []node.Approved[*node.Roster]{next, previous}, []codec.Digest{next.Digest, previous.Digest}},
		"withheld descriptor has a retired file":          {[]int{0, 1}, []codec.Digest{next.Digest}, []node.Approved[*node.Roster]{previous}, []codec.Digest{previous.Digest}},
	} {
		t.Run(name, func(t *testing.T) {
			peers := nodetest.NewPeers(t)
			settings := peers.BuildSettings()
			settings.Rosters, settings.Retired = test.installed, test.retired
			env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), settings, roundID.Time())
			l := ledger.Open(env)
			for _, index := range test.roundIndexes {
				peers.Roster = []*node.Roster{previous.Content, next.Content}[index].Roster
				round := peers.BuildRound(t, roundID+protocol.RoundID(60*index))
				assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Roster: peers.Roster}))
			}
			for _, opened := range []*ledger.Ledger{l, ledger.Open(env)} {
				if actual := opened.DescribeApprovals().Rosters; !slices.Equal(actual, test.expected) {
					t.Errorf("approved rosters are %.4s, expected %.4s", actual, test.expected)
				}
			}
		})
	}
}

func TestWipedLedgerKeepsTheInstalledFileInUse(t *testing.T) {
	peers := nodetest.NewPeers(t)
	settings, inUse := peers.BuildSettings(), node.ApproveRoster(protocoltest.NewRoster(21))
	settings.Rosters, settings.FirstRosterRound = []node.Approved[*node.Roster]{inUse}, roundID+60
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), settings, roundID.Time())
	l, earlier := ledger.Open(env), peers.BuildRound(t, roundID)
	assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: earlier.ID, Descriptor: &earlier.Signed, Roster: peers.Roster}))
	if actual := l.DescribeApprovals().Rosters; !slices.Equal(actual, []codec.Digest{inUse.Digest}) {
		t.Errorf("approved rosters are %.4s after an earlier round has arrived, expected only %.4s", actual, inUse.Digest)
	}
}

func TestEarlierRevisedRoundDoesNotCompleteALateWithdrawal(t *testing.T) {
	peers := nodetest.NewPeers(t)
	previous, next := node.ApproveRoster(peers.Roster), node.ApproveRoster(protocoltest.NewRoster(21))
	descriptor := peers.BuildRound(t, roundID).Descriptor
	descriptor.Revision = 2
	revised := peers.SignRound(t, descriptor)
	peers.Roster = next.Content.Roster
	latest := peers.BuildRound(t, roundID+60)
	settings := peers.BuildSettings()
	settings.Rosters = []node.Approved[*node.Roster]{next, previous}
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), settings, roundID.Time())
	l := ledger.Open(env)
	for _, round := range []*protocol.Round{latest, revised} {
		assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	}
	if _, inUse := l.GetFilesInUse(); inUse.Digest != next.Digest {
		t.Errorf("the roster in use is %.4s, expected %.4s, that of the latest round", inUse.Digest, next.Digest)
	}
}

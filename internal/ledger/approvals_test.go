package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// usageFixture is the ledger of a tally whose rosters are named by their number of relays.
type usageFixture struct {
	*nodetest.Peers
	t        *testing.T
	settings *node.Settings
	env      *node.Environment
}

func newUsageFixture(t *testing.T, approvedSizes ...int) *usageFixture {
	f := &usageFixture{Peers: nodetest.NewSeededPeers(t), t: t}
	f.settings = f.BuildSettings()
	f.settings.Rosters = nil
	for _, size := range approvedSizes {
		f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(protocoltest.NewRoster(size)))
	}
	f.env, _ = nodetest.NewEnvironment(f.GetTallyKey(), nodetest.NewStore(), f.settings, roundID.Time())
	return f
}

// describedRoster is the roster of the round with the given index.
type describedRoster struct {
	index, size int
	version     uint64
}

func (f *usageFixture) buildEvidence(described describedRoster) *protocol.Evidence {
	f.Roster = protocoltest.NewRoster(described.size)
	f.RosterVersion = described.version
	round := f.BuildRound(f.t, roundID+protocol.RoundID(60*described.index))
	return &protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Roster: f.Roster}
}

// expectSignable compares the signable rosters, each as SIZE@VERSION.
func expectSignable(t *testing.T, l *ledger.Ledger, expected string) {
	t.Helper()
	var actual []string
	for _, approved := range l.GetApprovals().Rosters {
		actual = append(actual, fmt.Sprint(len(approved.Content.Relays), "@", approved.Version))
	}
	if strings.Join(actual, " ") != expected {
		t.Errorf("the signable rosters are %q, expected %q", actual, expected)
	}
}

func TestFileInUseHasTheHighestVersion(t *testing.T) {
	for name, test := range map[string]struct {
		approvedSizes []int
		// described is in the order of arrival.
		described []describedRoster
		expected  string
	}{
		"later approval moves to the new base":    {[]int{20, 21, 22}, []describedRoster{{0, 20, 0}, {1, 21, 1}}, "21@1 22@2"},
		"node has missed the approval":            {[]int{20, 22}, []describedRoster{{0, 20, 0}, {1, 21, 1}}, "21@1"},
		"node has missed a version":               {[]int{20, 21, 22}, []describedRoster{{0, 20, 0}, {1, 21, 2}}, "21@2"},
		"earlier round follows a late withdrawal": {[]int{21, 20}, []describedRoster{{1, 21, 1}, {0, 20, 0}}, "21@1 20@2"},
		"withheld descriptor has a retired file":  {[]int{20, 21}, []describedRoster{{0, 21, 1}, {1, 20, 0}}, "21@1"},
		"rollback":                                {[]int{20, 21}, []describedRoster{{0, 21, 1}, {1, 20, 2}}, "20@2"},
		"later round decides within one version":  {[]int{20, 21, 22}, []describedRoster{{1, 21, 0}, {0, 20, 0}}, "21@0 22@1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUsageFixture(t, test.approvedSizes...)
			l := ledger.Open(f.env)
			for _, described := range test.described {
				assert.RequireNoError(t, l.Merge(f.buildEvidence(described)))
			}
			expectSignable(t, l, test.expected)
			expectSignable(t, ledger.Open(f.env), test.expected)
		})
	}
}

func TestWipedLedgerKeepsTheInstalledFileInUse(t *testing.T) {
	f := newUsageFixture(t, 21)
	f.settings.Witnesses = append(f.settings.Witnesses, *f.buildEvidence(describedRoster{1, 21, 1}).Descriptor)
	l := ledger.Open(f.env)
	for _, index := range []int{0, 2} {
		assert.RequireNoError(t, l.Merge(f.buildEvidence(describedRoster{index, 20, 0})))
	}
	expectSignable(t, l, "21@1")
}

func TestVersionOfASupersededDescriptorReachesTheOtherCollectors(t *testing.T) {
	f := newUsageFixture(t)
	source := openCollector(f.Peers, nodetest.NewStore())
	other := openCollector(f.Peers, nodetest.NewStore())
	revised := f.BuildRound(t, roundID).Descriptor
	revised.Revision = 2
	assert.RequireNoError(t, source.Merge(f.buildEvidence(describedRoster{0, 21, 1})))
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.SignRound(t, revised).Signed}))
	request := &protocol.SyncRequest{Cursor: source.HandleSync(new(protocol.SyncRequest)).Cursor}
	for _, kind := range approval.Kinds {
		request.Files = append(request.Files, other.GetUsage(kind).Version)
	}
	f.settings.Witnesses = source.HandleSync(request).Witnesses
	if actual := ledger.Open(f.env).GetUsage(approval.Roster); actual.Number != 1 {
		t.Errorf("the witnesses give the roster version %d, expected 1", actual.Number)
	}
}

func TestNodeThatAwaitsItsSiblingsSignsOnlyTheFilesInUse(t *testing.T) {
	f := newUsageFixture(t, 20, 21)
	l := ledger.Open(f.env)
	assert.RequireNoError(t, l.Merge(f.buildEvidence(describedRoster{0, 20, 0})))
	approvals := l.GetApprovals()
	for _, approvals.AwaitsSiblings = range []bool{true, false} {
		for index, relays := range approvals.Rosters {
			if maySign := l.MaySignFiles(approvals, 0, approvals.Measurements[0].Digest, relays.Digest); maySign != (index == 0 || !approvals.AwaitsSiblings) {
				t.Errorf("signing roster %d is %t while AwaitsSiblings is %t", index, maySign, approvals.AwaitsSiblings)
			}
		}
	}
}

// A backup of v0.1.0 tells its files in use only by its rounds.
func TestRoundOfFormatVersion1PutsItsFilesInUse(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	opened := openCollector(peers, nodetest.NewStore())
	descriptor := peers.DraftDescriptor(t, roundID)
	protocoltest.ConvertToVersion1(&descriptor)
	round := peers.SignRound(t, descriptor)
	assert.RequireNoError(t, opened.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	if usage := opened.GetUsage(approval.Roster); usage.Digest != round.Roster {
		t.Errorf("the roster in use is %.8s, expected %.8s", usage.Digest, round.Roster)
	}
}

// The only round with the roster in use is aborted, so its evidence lacks the roster.
func TestRestoredKeeperFetchesTheRosterInUse(t *testing.T) {
	c := newCluster(t, 1)
	restoredSettings := c.peers.BuildSettings()
	c.peers.Roster = protocoltest.NewRoster(nodetest.RelayCount + 1)
	c.peers.RosterVersion = 1
	round := c.peers.BuildRound(t, roundID-600)
	aborts := []protocol.Abort{{Cause: protocol.AbortExpired}, {Cause: protocol.AbortExpired}}
	for index := range aborts {
		round.SignAbort(c.peers.GetKeeperKey(index), &aborts[index])
	}
	holder := c.startNode(c.peers.Generations[0].Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
	assert.RequireNoError(t, holder.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Aborts: aborts}))
	holder.keeperStatus = holder.BuildApprovalStatus()
	restored := c.startNode(c.peers.Generations[0].Keepers[2], 0, restoredSettings, nodetest.NewStore())
	c.runFor(5 * time.Second)
	expectSignable(t, restored.Ledger, fmt.Sprint(nodetest.RelayCount+1, "@1"))
}

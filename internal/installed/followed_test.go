package installed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// signer dates each roster an hour after the previous one.
type signer struct {
	t   *testing.T
	now time.Time
}

func newFollowingNode(t *testing.T) *config.Config {
	cfg := configtest.EnableFollowing(t, configtest.NewNode(t, config.Keeper, 1), "signed.csv", 1)
	useRoster(t, cfg, 12)
	return cfg
}

func (s *signer) publishRoster(size int, followers ...*config.Config) {
	s.now = s.now.Add(time.Hour)
	for _, cfg := range followers {
		_, err := follow.ApproveSigned(cfg, []byte(configtest.SignRoster(s.t, size, s.now)), s.now, nil)
		assert.RequireNoError(s.t, err)
	}
}

func TestWithdrawalOutlastsTheFollowedRosterThatItRepeats(t *testing.T) {
	for _, name := range []string{"pruned", "pruned before a followed roster", "void", "withdrawn at a node that has missed both"} {
		t.Run(name, func(t *testing.T) {
			cfg := newFollowingNode(t)
			stopped := newFollowingNode(t)
			s := &signer{t, time.Now()}
			s.publishRoster(13, cfg)
			if name == "pruned before a followed roster" {
				s.publishRoster(14, cfg)
			} else {
				approveRoster(t, cfg, 14, time.Now())
			}
			if name == "withdrawn at a node that has missed both" {
				// A command reads a majority first.
				installedtest.CopyFromSibling(t, stopped, cfg)
				approveRoster(t, stopped, 13, time.Now())
			} else if approveRoster(t, cfg, 13, time.Now()); name == "void" {
				approveRoster(t, stopped, 15, time.Now())
			}
			installedtest.CopyFromSibling(t, cfg, stopped)
			for index := range 2*approval.MaxFileCount + 2 {
				if sizes := listRosterSizes(t, cfg); slices.Contains(sizes, 14) {
					t.Fatalf("approved rosters are %v, expected no 14", sizes)
				}
				s.publishRoster(16+index%2, cfg)
			}
		})
	}
}

func TestNodeThatHasMissedARosterOrARollbackKeepsTheNextOne(t *testing.T) {
	for _, missedSizes := range [][]int{{13}, {13, 12}} {
		for _, hasOutdatedBase := range []bool{true, false} {
			running := newFollowingNode(t)
			stopped := newFollowingNode(t)
			s := &signer{t, time.Now()}
			for _, size := range missedSizes {
				s.publishRoster(size, running)
				useRoster(t, running, size)
			}
			s.publishRoster(14, running)
			if hasOutdatedBase {
				s.publishRoster(14, stopped)
			} else {
				base := installedtest.LoadApprovals(t, running, approval.Roster).InUse
				_, err := follow.ApproveSigned(stopped, []byte(configtest.SignRoster(t, 14, s.now)), s.now, func() approval.Version { return base })
				assert.RequireNoError(t, err)
			}
			useRoster(t, stopped, missedSizes...)
			inUse := missedSizes[len(missedSizes)-1]
			if hasOutdatedBase {
				expectRosters(t, stopped, inUse)
				installedtest.CopyFromSibling(t, stopped, running)
			}
			expectRosters(t, stopped, inUse, 14)
		}
	}
}

// No round is open, so the ledger has only the digest of the roster in use.
func TestRosterInUseCountsOnceASiblingSuppliesIt(t *testing.T) {
	running := newFollowingNode(t)
	stopped := newFollowingNode(t)
	inUse := parseRoster(t, 13)
	approveRoster(t, running, 13, time.Now())
	useRoster(t, running, 13)
	installedtest.RecordUsage(t, stopped, approval.Roster, approval.Version{Number: 1, Digest: inUse.ComputeDigest()}, nil)
	expectRosters(t, stopped)
	installedtest.CopyFromSibling(t, stopped, running)
	expectRosters(t, stopped, 13)
}

func TestRepeatedSignaturesDisplaceNoOtherRoster(t *testing.T) {
	cfg := newFollowingNode(t)
	s := &signer{t, time.Now()}
	s.publishRoster(13, cfg)
	for range 2 * 2 * approval.MaxFileCount {
		s.publishRoster(14, cfg)
	}
	expectRosters(t, cfg, 12, 13, 14)
	approveRoster(t, cfg, 13, time.Now())
	expectRosters(t, cfg, 12, 13)
}

func TestSiblingSuppliesTheRosterInUseAfterManyLaterApprovals(t *testing.T) {
	running := newFollowingNode(t)
	stopped := newFollowingNode(t)
	inUse := parseRoster(t, 13)
	approveRoster(t, running, 13, time.Now())
	useRoster(t, running, 13)
	for index := range approval.MaxFileCount {
		approveRoster(t, running, 14+index, time.Now())
	}
	installedtest.RecordUsage(t, stopped, approval.Roster, approval.Version{Number: 1, Digest: inUse.ComputeDigest()}, nil)
	installedtest.CopyFromSibling(t, stopped, running)
	expectRosters(t, stopped, listRosterSizes(t, running)...)
}

func TestApprovalAtAStoppedNodeCountsAfterTheCatchUp(t *testing.T) {
	for name, test := range map[string]struct{ approved, used, expected []int }{
		"repetition up to the file in use": {[]int{13, 14}, []int{13, 14}, []int{14}},
		"repetition and a new approval":    {[]int{13, 14, 15}, []int{13, 14}, []int{14, 15}},
		"new approval":                     {[]int{15}, []int{13, 16, 14}, []int{14, 15}},
		"rollback":                         {[]int{13}, []int{13, 14}, []int{14, 13}},
		"withdrawal":                       {[]int{14, 15, 14}, []int{13, 14}, []int{14}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := newFollowingNode(t)
			base := approval.Version{Number: uint64(len(test.used)), Digest: parseRoster(t, 14).ComputeDigest()}
			for _, size := range test.approved {
				installedtest.ApproveOnBase(t, cfg, configtest.FormatRoster(size), base)
			}
			useRoster(t, cfg, test.used...)
			expectRosters(t, cfg, test.expected...)
		})
	}
}

func TestSignedRosterInUseIsAcceptedAfterARepeatedApproval(t *testing.T) {
	inUse := parseRoster(t, 14)
	for _, text := range [][]byte{[]byte(configtest.FormatRoster(14)), nil} {
		cfg := newFollowingNode(t)
		s := &signer{t, time.Now().AddDate(0, 0, -1)}
		approveRoster(t, cfg, 12, time.Now())
		installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Number: 1, Digest: inUse.ComputeDigest()}, text)
		s.publishRoster(14, cfg)
		expectRosters(t, cfg, 14)
	}
}

package config_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// signer dates each roster an hour after the previous one.
type signer struct {
	t   *testing.T
	now time.Time
}

func newFollowingNode(t *testing.T) *config.Config {
	cfg := configtest.EnableFollowing(t, configtest.NewNode(t, config.Keeper, 1), "signed.csv", 1)
	assert.RequireNoError(t, cfg.RecordUsage(config.RosterKind, parseRoster(t, 12), 60))
	return cfg
}

func (s *signer) publishRoster(size int, followers ...*config.Config) {
	s.now = s.now.Add(time.Hour)
	for _, cfg := range followers {
		_, err := admin.FollowRoster(cfg, []byte(configtest.SignRoster(s.t, size, s.now)), s.now)
		assert.RequireNoError(s.t, err)
	}
}

func TestWithdrawalOutlastsTheFollowedRosterThatItRepeats(t *testing.T) {
	for _, name := range []string{"pruned", "pruned before a followed roster", "void", "withdrawn at a node that has missed both"} {
		t.Run(name, func(t *testing.T) {
			cfg, stopped, s := newFollowingNode(t), newFollowingNode(t), &signer{t, time.Now()}
			s.publishRoster(13, cfg)
			if name == "pruned before a followed roster" {
				s.publishRoster(14, cfg)
			} else {
				approveRoster(t, cfg, 14, time.Now())
			}
			if name == "withdrawn at a node that has missed both" {
				approveRoster(t, stopped, 13, time.Now())
			} else if approveRoster(t, cfg, 13, time.Now()); name == "void" {
				approveRoster(t, stopped, 15, time.Now())
			}
			mergeApprovals(t, cfg, stopped)
			for index := range approval.MaxFollowedCount + 2 {
				if sizes := listRosterSizes(t, cfg); slices.Contains(sizes, 14) {
					t.Fatalf("approved rosters are %v, expected no 14", sizes)
				}
				s.publishRoster(16+index%2, cfg)
			}
		})
	}
}

func TestNodeThatHasMissedARosterKeepsTheNextOne(t *testing.T) {
	for _, isFollowedAfterTheStart := range []bool{true, false} {
		running, stopped, s := newFollowingNode(t), newFollowingNode(t), &signer{t, time.Now()}
		s.publishRoster(13, running)
		inUse := parseRoster(t, 13)
		assert.RequireNoError(t, running.RecordUsage(config.RosterKind, inUse, 120))
		s.publishRoster(14, running, stopped)
		log, err := stopped.LoadApprovalLog(config.RosterKind)
		assert.RequireNoError(t, err)
		startVersions := log.ListVersions()
		if isFollowedAfterTheStart {
			startVersions = startVersions[:1]
		}
		assert.RequireNoError(t, stopped.ReplayUsage(config.RosterKind, []config.Usage{{Round: 180, Digest: inUse.ComputeDigest(), Content: inUse}}, startVersions))
		if !isFollowedAfterTheStart {
			expectRosters(t, stopped, 13)
			mergeApprovals(t, stopped, running)
		}
		expectRosters(t, stopped, 13, 14)
	}
}

// No round is open, so the ledger has only the digest of the roster in use.
func TestRosterInUseCountsOnceASiblingSuppliesIt(t *testing.T) {
	running, stopped, inUse := newFollowingNode(t), newFollowingNode(t), parseRoster(t, 13)
	approveRoster(t, running, 13, time.Now())
	assert.RequireNoError(t, running.RecordUsage(config.RosterKind, inUse, 120))
	missed := []config.Usage{{Round: 60, Digest: parseRoster(t, 12).ComputeDigest()}, {Round: 180, Digest: inUse.ComputeDigest()}}
	assert.RequireNoError(t, stopped.ReplayUsage(config.RosterKind, missed, nil))
	expectRosters(t, stopped)
	mergeApprovals(t, stopped, running)
	expectRosters(t, stopped, 13)
}

func TestNodeThatHasMissedARollbackKeepsTheNextRoster(t *testing.T) {
	for _, isFollowedAfterTheStart := range []bool{true, false} {
		running, stopped, s, inUse := newFollowingNode(t), newFollowingNode(t), &signer{t, time.Now()}, parseRoster(t, 12)
		s.publishRoster(13, running, stopped)
		for _, cfg := range []*config.Config{running, stopped} {
			assert.RequireNoError(t, cfg.RecordUsage(config.RosterKind, parseRoster(t, 13), 120))
		}
		s.publishRoster(12, running)
		assert.RequireNoError(t, running.RecordUsage(config.RosterKind, inUse, 180))
		s.publishRoster(14, running, stopped)
		log, err := stopped.LoadApprovalLog(config.RosterKind)
		assert.RequireNoError(t, err)
		startVersions := log.ListVersions()
		if isFollowedAfterTheStart {
			startVersions = startVersions[:2]
		}
		missed := []config.Usage{{Round: 240, Digest: inUse.ComputeDigest(), Content: inUse, RoundDuration: time.Minute}}
		assert.RequireNoError(t, stopped.ReplayUsage(config.RosterKind, missed, startVersions))
		mergeApprovals(t, stopped, running)
		assert.RequireNoError(t, stopped.RecordUsage(config.RosterKind, inUse, 300))
		expectRosters(t, stopped, 12, 14)
	}
}

func TestRepeatedSignaturesDisplaceNoOtherRoster(t *testing.T) {
	cfg, s := newFollowingNode(t), &signer{t, time.Now()}
	s.publishRoster(13, cfg)
	for range 2 * approval.MaxFollowedCount {
		s.publishRoster(14, cfg)
	}
	expectRosters(t, cfg, 12, 13, 14)
	approveRoster(t, cfg, 13, time.Now())
	expectRosters(t, cfg, 12, 13)
}

func TestSiblingSuppliesTheRosterInUseAfterManyLaterApprovals(t *testing.T) {
	running, stopped, inUse := newFollowingNode(t), newFollowingNode(t), parseRoster(t, 13)
	approveRoster(t, running, 13, time.Now())
	assert.RequireNoError(t, running.RecordUsage(config.RosterKind, inUse, 120))
	for index := range config.MaxApprovedCount {
		approveRoster(t, running, 14+index, time.Now())
	}
	assert.RequireNoError(t, stopped.ReplayUsage(config.RosterKind, []config.Usage{{Round: 180, Digest: inUse.ComputeDigest()}}, nil))
	mergeApprovals(t, stopped, running)
	expectRosters(t, stopped, listRosterSizes(t, running)...)
}

// The rounds have used the rosters in used, of which the last was followed.
func TestApprovalRepeatedAfterARestoreRevivesNoRosterThatAFollowedOneHasRetired(t *testing.T) {
	for name, test := range map[string]struct{ approved, used, expected []int }{
		"approval":                        {[]int{13}, []int{12, 13, 14}, []int{14}},
		"withdrawal":                      {[]int{13, 15, 13}, []int{13, 14}, []int{14}},
		"withdrawal to the backup's file": {[]int{15, 12}, []int{14}, []int{14}},
		"two followed rosters":            {[]int{13}, []int{13, 16, 14}, []int{14}},
		"approval that no round has used": {[]int{13, 15}, []int{13, 14}, []int{14, 15}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := newFollowingNode(t)
			assert.RequireNoError(t, cfg.RecordRestore())
			for _, size := range test.approved {
				approveRoster(t, cfg, size, time.Now())
			}
			var missed []config.Usage
			for index, size := range test.used {
				content := parseRoster(t, size)
				missed = append(missed, config.Usage{Round: protocol.RoundID(120 + 60*index), Digest: content.ComputeDigest(), Content: content})
			}
			assert.RequireNoError(t, cfg.ReplayUsage(config.RosterKind, missed, nil))
			expectRosters(t, cfg, test.expected...)
			approveRoster(t, cfg, 13, time.Now())
			expectRosters(t, cfg, 14, 13)
		})
	}
}

func TestSignedRosterInUseIsAcceptedAfterARepeatedApproval(t *testing.T) {
	inUse := parseRoster(t, 14)
	for _, content := range []config.Content{inUse, nil} {
		cfg, s := newFollowingNode(t), &signer{t, time.Now().AddDate(0, 0, -1)}
		assert.RequireNoError(t, cfg.RecordRestore())
		approveRoster(t, cfg, 12, time.Now())
		assert.RequireNoError(t, cfg.ReplayUsage(config.RosterKind, []config.Usage{{Round: 120, Digest: inUse.ComputeDigest(), Content: content}}, nil))
		s.publishRoster(14, cfg)
		expectRosters(t, cfg, 14)
	}
}

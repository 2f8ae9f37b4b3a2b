package installed_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/roster"
)

// The rosters of these tests are named by their number of relays. The first approval has 12.

func parseRoster(t *testing.T, size int) *roster.Roster {
	relays, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(size)))
	assert.RequireNoError(t, err)
	return relays
}

func listRosterSizes(t *testing.T, cfg *config.Config) (sizes []int) {
	assert.RequireNoError(t, migrate.ImportInstalledFiles(cfg))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	for _, approved := range settings.Rosters {
		sizes = append(sizes, len(approved.Content.Relays))
	}
	return sizes
}

func expectRosters(t *testing.T, cfg *config.Config, expectedSizes ...int) {
	t.Helper()
	if sizes := listRosterSizes(t, cfg); !slices.Equal(sizes, expectedSizes) {
		t.Errorf("approved rosters are %v, expected %v", sizes, expectedSizes)
	}
}

func approveAtStoppedNode(t *testing.T, cfg *config.Config, size int, now time.Time) {
	installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(size), now)
}

// assignBases is the poll of a running node whose version has not changed.
func assignBases(t *testing.T, cfg *config.Config) {
	installedtest.RecordUsage(t, cfg, approval.Roster, installedtest.LoadApprovals(t, cfg, approval.Roster).InUse, nil)
}

func approveRoster(t *testing.T, cfg *config.Config, size int, now time.Time) {
	approveAtStoppedNode(t, cfg, size, now)
	assignBases(t, cfg)
}

// useRoster applies at once the rounds that have used the given rosters.
func useRoster(t *testing.T, cfg *config.Config, sizes ...int) {
	version := installedtest.LoadApprovals(t, cfg, approval.Roster).InUse
	for _, size := range sizes {
		digest := parseRoster(t, size).ComputeDigest()
		version = approval.Version{Number: version.ComputeNextNumber(digest), Digest: digest}
	}
	installedtest.RecordUsage(t, cfg, approval.Roster, version, []byte(configtest.FormatRoster(sizes[len(sizes)-1])))
}

func TestApprovalsInForce(t *testing.T) {
	for name, test := range map[string]struct {
		// A positive step approves a roster, and a negative one is a descriptor that uses it.
		steps, expected []int
	}{
		"withdrawal by a file that is not in use":  {[]int{-12, 13, 14, 13}, []int{12, 13}},
		"withdrawal outlasts later approvals":      {[]int{13, 14, 13, 15, 16, 17, 18, 19, 20}, []int{13, 15, 16, 17, 18, 19, 20}},
		"withdrawn file is approved again":         {[]int{-12, 13, 12, 13}, []int{12, 13}},
		"file is withdrawn a second time":          {[]int{-12, 13, 14, 13, 14}, []int{12, 14}},
		"late withdrawal":                          {[]int{13, -13, 12}, []int{13, 12}},
		"withdrawal crosses a descriptor":          {[]int{13, -13, 14, 13, -14}, []int{14, 13}},
		"file in use outlasts the window":          {[]int{-12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29}, []int{12, 22, 23, 24, 25, 26, 27, 28, 29}},
		"file in use was never approved here":      {[]int{13, -13, -14}, []int{14}},
		"approval precedes an unknown file in use": {[]int{13, -14}, []int{14}},
		"repetitions count as one approval":        {slices.Concat([]int{13, 14}, slices.Repeat([]int{15}, 20), []int{14}, slices.Repeat([]int{16}, 20)), []int{12, 13, 14, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Keeper, 1)
			for _, step := range test.steps {
				if step > 0 {
					approveRoster(t, cfg, step, time.Now())
				} else {
					useRoster(t, cfg, -step)
				}
			}
			expectRosters(t, cfg, test.expected...)
		})
	}
}

func TestLogOfAnEarlierReleaseKeepsItsWithdrawalsAndOrder(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	for index, size := range []int{13, 14, 13} {
		configtest.WriteFile(t, fmt.Sprintf("%s/%06d-roster.csv", cfg.ApprovedDirectory, index+1), configtest.FormatRoster(size))
	}
	const revision = 1_700_000_000_000
	configtest.WriteFile(t, cfg.ApprovedDirectory+"/.revision-roster.csv", fmt.Sprintln(revision))
	expectRosters(t, cfg, 12, 13)
	sibling := configtest.NewNode(t, config.Keeper, 1)
	for index, size := range []int{13, 14} {
		configtest.WriteFile(t, fmt.Sprintf("%s/%06d-roster.csv", sibling.ApprovedDirectory, index+1), configtest.FormatRoster(size))
	}
	installedtest.CopyFromSibling(t, sibling, cfg)
	approveRoster(t, sibling, 15, time.Now())
	installedtest.CopyFromSibling(t, cfg, sibling)
	expectRosters(t, cfg, 12, 13, 15)
}

func TestRosterFollowedFromAnOutdatedBaselineIsVoid(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := configtest.EnableFollowing(t, configtest.NewNode(t, config.Keeper, 1), "signed.csv", 1)
	approveRoster(t, cfg, 13, time.Now())
	(&signer{t, time.Now()}).publishRoster(14, sibling)
	expectRosters(t, sibling, 12, 14)
	installedtest.CopyFromSibling(t, cfg, sibling)
	expectRosters(t, cfg, 12, 13)
}

func TestFingerprintChangesWithAFileOfEqualSizeAndTime(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	instant := time.Unix(1, 0)
	next := configtest.WriteFile(t, t.TempDir()+"/next.toml", strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", "epsilon = 0.1", 1))
	for _, path := range []string{cfg.Measurement, next} {
		assert.RequireNoError(t, os.Chtimes(path, instant, instant))
	}
	fingerprint := installed.Open(cfg).ComputeFingerprint()
	assert.RequireNoError(t, os.Rename(next, cfg.Measurement))
	if installed.Open(cfg).ComputeFingerprint() == fingerprint {
		t.Error("the fingerprint is unchanged")
	}
}

func TestEditOfTheConfiguredFileIsAnApprovalThatWithdrawsItsPreviousContent(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	useRoster(t, cfg, 12)
	for _, size := range []int{13, 14} {
		configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(size))
		assert.RequireNoError(t, installed.Open(cfg).ImportEdit(approval.Roster, (*installed.ApprovedFiles).IsValid))
		expectRosters(t, cfg, 12, size)
	}
	assignBases(t, cfg)
	useRoster(t, cfg, 14, 15)
	configtest.WriteFile(t, cfg.Roster, strings.ReplaceAll(configtest.FormatRoster(14), "\n", "\r\n"))
	expectRosters(t, cfg, 15)
}

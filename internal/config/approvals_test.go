package config_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// The rosters of these tests are named by their number of relays. The first approval has 12.

func parseRoster(t *testing.T, size int) *roster.Roster {
	relays, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(size)))
	assert.RequireNoError(t, err)
	return relays
}

func listRosterSizes(t *testing.T, cfg *config.Config) (sizes []int) {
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

func approveRoster(t *testing.T, cfg *config.Config, size int, now time.Time) {
	_, err := cfg.AddApprovedAt(config.RosterKind, []byte(configtest.FormatRoster(size)), now)
	assert.RequireNoError(t, err)
}

func mergeApprovals(t *testing.T, target, source *config.Config) (isChanged bool) {
	fetch := func(request *protocol.FileRequest) ([]byte, error) { return admin.ReadApprovalFile(source, request) }
	isChanged, err := admin.CopyApprovals(target, config.RosterKind, fetch, target.WithLock)
	assert.RequireNoError(t, err)
	return isChanged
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
					_, err := cfg.AddApproved(config.RosterKind, []byte(configtest.FormatRoster(step)))
					assert.RequireNoError(t, err)
				} else {
					assert.RequireNoError(t, cfg.RecordUsage(config.RosterKind, parseRoster(t, -step), 60))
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
	configtest.WriteFile(t, cfg.GetRevisionPath(config.RosterKind), fmt.Sprintln(revision))
	expectRosters(t, cfg, 12, 13)
	sibling := configtest.NewNode(t, config.Keeper, 1)
	for index, size := range []int{13, 14} {
		configtest.WriteFile(t, fmt.Sprintf("%s/%06d-roster.csv", sibling.ApprovedDirectory, index+1), configtest.FormatRoster(size))
	}
	approveRoster(t, sibling, 15, time.Now())
	mergeApprovals(t, cfg, sibling)
	expectRosters(t, cfg, 12, 13, 15)
}

func TestFileInUseWithAnEarlierReleasesDigestRetiresOnlyEarlierApprovals(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	for _, epsilon := range []string{"0.31", "0.32"} {
		_, err := cfg.AddApproved(config.MeasurementKind, []byte(strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", "epsilon = "+epsilon, 1)))
		assert.RequireNoError(t, err)
	}
	before, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	stored := *before.Measurements[1].Content
	stored.Statistics = append(slices.Clone(stored.Statistics[:len(stored.Statistics)-1]), measurement.NewRejectedEventsStatistic(7))
	assert.RequireNoError(t, cfg.InitializeUsage(config.MeasurementKind, config.Usage{Digest: stored.ComputeDigest(), Content: &stored}))
	after, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	if len(after.Measurements) != 3 || after.Measurements[0].Digest != stored.ComputeDigest() || after.Measurements[1].Digest != before.Measurements[1].Digest {
		t.Errorf("%d measurements are approved, expected the one in use, its file, and the later one", len(after.Measurements))
	}
}

func TestRosterFollowedFromAnOutdatedBaselineIsVoid(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling, signedAt := configtest.NewNode(t, config.Keeper, 1), time.Now().Add(time.Hour)
	approveRoster(t, cfg, 13, time.Now())
	record := roster.FollowRecord{SignedAt: signedAt, Baseline: parseRoster(t, 12).ComputeDigest()}
	log, err := sibling.LoadApprovalLog(config.RosterKind)
	assert.RequireNoError(t, err)
	entry := log.Entries.NewFollowed(parseRoster(t, 14).ComputeDigest(), record.Baseline, signedAt.UnixNano())
	assert.RequireNoError(t, sibling.WithLock(func() error {
		return log.AddEntry(entry, record.Annotate([]byte(configtest.SignRoster(t, 14, signedAt))))
	}))
	expectRosters(t, sibling, 12, 14)
	mergeApprovals(t, cfg, sibling)
	expectRosters(t, cfg, 12, 13)
}

func TestFingerprintChangesWithAFileOfEqualSizeAndTime(t *testing.T) {
	cfg, instant := configtest.NewNode(t, config.Keeper, 1), time.Unix(1, 0)
	next := configtest.WriteFile(t, t.TempDir()+"/next.toml", strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", "epsilon = 0.1", 1))
	for _, path := range []string{cfg.Measurement, next} {
		assert.RequireNoError(t, os.Chtimes(path, instant, instant))
	}
	fingerprint := cfg.FingerprintSettings()
	assert.RequireNoError(t, os.Rename(next, cfg.Measurement))
	if cfg.FingerprintSettings() == fingerprint {
		t.Error("the fingerprint is unchanged")
	}
}

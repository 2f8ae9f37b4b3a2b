package admin

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestApproveShowsChangesAndAppendsOnce(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	approve := func(name, text string, isDryRun bool, expected ...string) {
		t.Helper()
		var output strings.Builder
		assert.RequireNoError(t, Approve(t.Context(), &output, cfg, configtest.WriteFile(t, filepath.Join(t.TempDir(), name), text), ApproveOptions{IsDryRun: isDryRun}))
		assert.ExpectText(t, output.String(), expected...)
	}
	rosterText := strings.NewReplacer("operator-3,guard exit", "operator-4,guard", "relay-5,", "relay-55,").Replace(configtest.FormatRoster(13))
	approve("roster.csv", rosterText, true, "+ relay-12:", "- relay-5:", `~ relay-3: roles "guard exit" -> "guard"`,
		"2 added, 1 removed, 1 changed", "the largest runs 2", "dry run")
	approve("roster.csv", rosterText, false, "-roster.csv. Rounds use it")
	approve("roster.csv", strings.ReplaceAll(rosterText, "\n", "\r\n"), false, "latest approval already")

	measurementText := strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", "epsilon = 0.4", 1) +
		"\n[[statistic]]\nname = 'lookups'\nevent = 'lookup'\nuser_bound = 7\n"
	approve("new.TOML", measurementText, false, "~ privacy: epsilon 0.3 -> 0.4", `+ statistic lookups:`, "user_bound=7", "-measurement.toml. Rounds use it")

	smallPath := configtest.WriteFile(t, filepath.Join(t.TempDir(), "small.csv"), configtest.FormatRoster(2))
	assert.ExpectError(t, Approve(t.Context(), io.Discard, cfg, smallPath, ApproveOptions{}), "too small")
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	if len(settings.Rosters) != 2 || len(settings.Measurements) != 2 {
		t.Errorf("%d rosters and %d measurements are approved, expected 2 and 2", len(settings.Rosters), len(settings.Measurements))
	}
}

func TestApproveComparesWithTheFileInUseIfThePreviousApprovalIsRetired(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	text := []byte(strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", "epsilon = 0.1", 1))
	inUse, err := measurement.Parse("in use", text)
	assert.RequireNoError(t, err)
	installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Number: 1, Digest: inUse.ComputeDigest()}, text)
	var output strings.Builder
	assert.RequireNoError(t, Approve(t.Context(), &output, cfg, cfg.Measurement, ApproveOptions{IsDryRun: true}))
	assert.ExpectText(t, output.String(), "epsilon 0.1 -> 0.3")
}

func TestComparisonNamesNewlyRequiredFields(t *testing.T) {
	after, err := measurement.Parse("new.toml", []byte(measurement.DefaultTOML+`
[[statistic]]
name = "cells"
event = "exit_circuit"
sum = ["cells"]
user_bound = 1
[[statistic]]
name = "bytes_read_by_country"
event = "exit_stream"
sum = ["bytes_read"]
user_bound = 1
group_by = "country"
values = ["de"]
[[statistic]]
name = "lookup_bytes"
event = "lookup"
sum = ["bytes"]
user_bound = 1
`))
	assert.RequireNoError(t, err)
	var output strings.Builder
	assert.RequireNoError(t, difference.CompareMeasurements(difference.Writer{Writer: &output}, measurement.NewDefault(), after))
	assert.ExpectText(t, output.String(), `"cells" of "exit_circuit" events stays near zero`, `"country" of "exit_stream" events`,
		`on "lookup" events`, `"bytes" of "lookup" events`)
	if count := strings.Count(output.String(), "stays near zero"); count != 4 {
		t.Errorf("%d types and fields are named as newly required, expected 4:\n%s", count, output.String())
	}
}

func TestApproveWarnsOfTotalsThatDifferByOneRelay(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	var output strings.Builder
	approve := func(name, text string) {
		assert.RequireNoError(t, Approve(t.Context(), &output, cfg, configtest.WriteFile(t, filepath.Join(t.TempDir(), name), text), ApproveOptions{}))
	}
	approve("new.toml", measurement.DefaultTOML+"[[statistic]]\nname = 'all_streams'\nevent = 'exit_stream'\nuser_bound = 1\n")
	if strings.Contains(output.String(), "withholds") {
		t.Errorf("approve warns although every relay is an exit:\n%s", output.String())
	}
	approve("roster.csv", strings.Replace(configtest.FormatRoster(12), "guard exit", "guard", 1))
	assert.ExpectText(t, output.String(), "Warning: even if every relay reports, a round withholds the statistics of: exit.")
}

func TestApproveRefusesTotalThatCouldWrap(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	approve := func(keys string) error {
		text := measurement.DefaultTOML + "[[statistic]]\nname = 'open_time'\nevent = 'exit_stream'\nsum = ['nanoseconds']\n" + keys
		return Approve(t.Context(), io.Discard, cfg, configtest.WriteFile(t, filepath.Join(t.TempDir(), "new.toml"), text), ApproveOptions{IsDryRun: true})
	}
	assert.ExpectError(t, approve("user_bound = 86400e9"), `"open_time": 106752 users at user_bound 86400000000000 could overflow`)
	assert.ExpectError(t, approve("user_bound = 86400e9\nexpected_total = 2e19"), "expected_total")
	assert.RequireNoError(t, approve("user_bound = 86400e9\nexpected_total = 1e18"))
	assert.RequireNoError(t, approve("user_bound = 86400e6"))
}

func TestCorrectedMeasurementSupersedesOneThatOnlyAnEarlierReleaseAccepted(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	directory := t.TempDir()
	configtest.WriteFile(t, cfg.Measurement, measurement.DefaultTOML+`
[[statistic]]
name = "p2p"
event = "exit_stream"
user_bound = 1
group_by = "port"
classes = { p2p = ["6881:6999"] }
`)
	_, err := installed.LoadSettings(cfg)
	assert.ExpectError(t, err, "6881:6999")
	var output strings.Builder
	assert.RequireNoError(t, Approve(t.Context(), &output, cfg, configtest.WriteFile(t, directory+"/corrected.toml", measurement.DefaultTOML), ApproveOptions{}))
	assert.ExpectText(t, output.String(), "cannot be compared", "Approved as")
	assert.RequireNoError(t, backup.Create(cfg, directory+"/backup.tar.gz"))
	restored, err := backup.Restore(directory+"/backup.tar.gz", directory+"/restored")
	assert.RequireNoError(t, err)
	for _, cfg := range []*config.Config{cfg, restored} {
		if settings, err := installed.LoadSettings(cfg); err != nil || len(settings.Measurements) != 1 {
			t.Errorf("%s has the settings %+v (error %v), expected one measurement", cfg.Path, settings, err)
		}
	}
}

// keeper-a is stopped, and has missed three versions.
func TestApprovalTakesItsBaseOnlyFromAVerifiedDescriptor(t *testing.T) {
	for _, isValid := range []bool{true, false} {
		s := newSuccession(t)
		peers := nodetest.NewPeers(t)
		peers.Generations = configtest.NewGenerations()
		peers.RosterVersion = 3
		for keyNumber := range 3 {
			peers.Keys[configtest.NewKey(keyNumber).Public()] = configtest.NewKey(keyNumber)
		}
		round := peers.BuildRound(t, nodetest.RoundID)
		if !isValid {
			slices.Reverse(round.Signed.Signatures)
		}
		tally := installed.Open(s.tally)
		assert.RequireNoError(t, tally.WithLock(func() error {
			return tally.SaveApprovals(approval.Roster, control.Approvals{Witness: &round.Signed}, nil)
		}))
		assert.RequireNoError(t, approveText(t, s.keeperA, approval.Roster, configtest.FormatRoster(13)))
		installedtest.RecordUsage(t, s.keeperA, approval.Roster, round.GetFileVersion(approval.Roster), nil)
		signable := installedtest.LoadApprovals(t, s.keeperA, approval.Roster).ListSignable()
		if isPending := slices.Contains(signable, parseTestRoster(t, 13).ComputeDigest()); isPending != isValid {
			t.Errorf("after the catch-up the pending state is %t, expected %t", isPending, isValid)
		}
	}
}

package admin

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
)

func approveText(t *testing.T, cfg *config.Config, kind approval.Kind, text string) error {
	return Approve(t.Context(), io.Discard, cfg, configtest.WriteFile(t, t.TempDir()+"/"+string(kind), text), ApproveOptions{})
}

func TestMeasurementAndRosterOfAnEarlierReleaseAreBothCorrected(t *testing.T) {
	for _, rosterText := range []string{configtest.FormatRoster(3), "not a roster"} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		configtest.WriteFile(t, cfg.Measurement, strings.Replace(measurement.DefaultTOML, "epsilon", "epsilon_", 1))
		configtest.WriteFile(t, cfg.Roster, rosterText)
		assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(12)))
		assert.RequireNoError(t, approveText(t, cfg, approval.Measurement, measurement.DefaultTOML))
		settings, err := installed.LoadSettings(cfg)
		assert.RequireNoError(t, err)
		expected := []codec.Digest{measurement.NewDefault().ComputeDigest(), parseTestRoster(t, 12).ComputeDigest()}
		actual := append(node.ListDigests(settings.Measurements), settings.Rosters[len(settings.Rosters)-1].Digest)
		if !slices.Equal(actual, expected) {
			t.Errorf("the measurements and the latest roster are %.8s, expected %.8s", actual, expected)
		}
	}
}

func TestApprovalTakesEffectWithoutTheFirstFile(t *testing.T) {
	f := newFollower(t, 1)
	for index := range approval.MaxFileCount {
		assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(13+index)))
	}
	assert.RequireNoError(t, os.Remove(f.cfg.Roster))
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(30)))
	assert.ExpectError(t, f.offer("", 30), "does not start with")
}

func TestRestoredCollectorFollowsRostersOnlyAfterAnApproval(t *testing.T) {
	for _, isFirstFile := range []bool{true, false} {
		f := newFollower(t, 1)
		directory := t.TempDir()
		relayCount := configtest.RelayCount
		if !isFirstFile {
			relayCount++
			assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(relayCount)))
		}
		baseline := parseTestRoster(t, relayCount).ComputeDigest()
		installedtest.RecordUsage(t, f.cfg, approval.Roster, approval.Version{Number: 1, Digest: baseline}, nil)
		assert.RequireNoError(t, backup.Create(f.cfg, directory+"/backup.tar.gz"))
		signed := configtest.SignRoster(t, 14, time.Now())
		var err error
		f.cfg, err = backup.Restore(directory+"/backup.tar.gz", directory+"/restored")
		assert.RequireNoError(t, err)
		f.now = time.Now()
		assert.ExpectError(t, f.offer(signed, relayCount), "waits for a person, because this collector's restore")
		digest := parseTestRoster(t, 14).ComputeDigest()
		installedtest.RecordUsage(t, f.cfg, approval.Roster, approval.Version{Number: 2, Digest: digest}, []byte(signed))
		assert.RequireNoError(t, f.offer(signed, 14))
		assert.ExpectError(t, f.offer(f.sign(15), 14), "waits for a person")
		installedtest.Approve(t, f.cfg, approval.Roster, signed, f.now)
		assert.RequireNoError(t, f.offer(f.sign(15), 15))
	}
}

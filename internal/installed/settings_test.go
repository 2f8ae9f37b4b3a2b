package installed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

func TestSettingsListLatestApprovalsInOrder(t *testing.T) {
	for _, test := range []struct{ approvedSizes, expectedSizes []int }{
		{nil, []int{12}},
		{[]int{14, 13}, []int{12, 14, 13}},
		{[]int{13, 12}, []int{12}},
		{[]int{13, 14, 15, 16, 17, 18, 19, 20, 21, 22}, []int{15, 16, 17, 18, 19, 20, 21, 22}},
	} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		for _, size := range test.approvedSizes {
			fingerprint := installed.Open(cfg).ComputeFingerprint()
			installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(size), time.Now())
			if installed.Open(cfg).ComputeFingerprint() == fingerprint {
				t.Errorf("approval of %d relays left the fingerprint unchanged", size)
			}
		}
		settings, err := installed.LoadSettings(cfg)
		assert.RequireNoError(t, err)
		var sizes []int
		for _, approved := range settings.Rosters {
			sizes = append(sizes, len(approved.Content.Relays))
		}
		if !slices.Equal(sizes, test.expectedSizes) || len(settings.Measurements) != 1 {
			t.Errorf("roster sizes are %v with %d measurements, expected %v with 1", sizes, len(settings.Measurements), test.expectedSizes)
		}
	}
}

func TestSettingsRefuseAFileCopiedIntoTheApprovedDirectory(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteFile(t, cfg.ApprovedDirectory+"/roster.csv", configtest.FormatRoster(13))
	_, err := installed.LoadSettings(cfg)
	assert.ExpectError(t, err, "run kalcount approve")
}

package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

// v0.2.0 has approved three files after the configured one, and rounds use the second of those.
func TestApproveBeforeTheUpgradedStartListsNoRetiredFile(t *testing.T) {
	for _, kind := range approval.Kinds {
		formatFile := func(number int) string {
			if kind == approval.Roster {
				return configtest.FormatRoster(12 + number)
			}
			return strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", fmt.Sprintf("epsilon = 0.3%d", number), 1)
		}
		cfg := configtest.NewNode(t, config.Keeper, 1)
		approveFile := func(number int) string {
			var output strings.Builder
			assert.RequireNoError(t, Approve(t.Context(), &output, cfg, configtest.WriteFile(t, filepath.Join(t.TempDir(), string(kind)), formatFile(number)), ApproveOptions{}))
			return output.String()
		}
		assert.RequireNoError(t, os.MkdirAll(cfg.ApprovedDirectory, 0o700))
		for number := 1; number <= 3; number++ {
			configtest.WriteFile(t, filepath.Join(cfg.ApprovedDirectory, fmt.Sprintf("%06d-%s", number, kind)), formatFile(number))
		}

		inUse, parseErr := kind.Parse("in use", []byte(formatFile(2)))
		stored := map[string]any{"measurement": inUse, "roster": codec.Digest{}}
		if kind == approval.Roster {
			stored["measurement"], stored["roster"] = new(measurement.Measurement), inUse.ComputeDigest()
		}
		store, err := storage.Open(cfg.StateDirectory)
		assert.RequireNoError(t, errors.Join(parseErr, err))
		assert.RequireNoError(t, store.Write("files-in-use", codec.Encode(stored)))
		approveFile(4)
		output := approveFile(5)
		third, err := kind.Parse("third", []byte(formatFile(3)))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, store.Close())
		if strings.Count(output, "Still approved") != 2 || !strings.Contains(output, installed.Open(cfg).GetTextPath(kind, third.ComputeDigest())) {
			t.Errorf("the output is %q, expected only the files 3 and 4 as still approved", output)
		}
	}
}

// v0.4.0 has the state version 1, and reads the same installed files.
func TestCommandIsRefusedBesideARunningNodeOfTheLastRelease(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)))
	writeStateFile(t, cfg, migrate.VersionName, 1)
	serveReport(t, cfg, &status.Report{Version: "v0.4.0"})
	assert.ExpectError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(12)), "still runs kalcount v0.4.0")
	writeStateFile(t, cfg, migrate.VersionName, migrate.CurrentVersion)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(12)))
}

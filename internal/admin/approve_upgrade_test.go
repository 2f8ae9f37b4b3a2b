package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/storage"
)

// v0.2.0 has approved three files after the configured one, and rounds use the second of those.
func TestApproveBeforeTheUpgradedStartListsNoRetiredFile(t *testing.T) {
	for _, kind := range config.ApprovedKinds {
		formatFile := func(number int) string {
			if kind == config.RosterKind {
				return configtest.FormatRoster(12 + number)
			}
			return strings.Replace(measurement.DefaultTOML, "epsilon = 0.3", fmt.Sprintf("epsilon = 0.3%d", number), 1)
		}
		cfg := configtest.NewNode(t, config.Keeper, 1)
		approveFile := func(number int) string {
			var output strings.Builder
			assert.RequireNoError(t, Approve(&output, cfg, configtest.WriteFile(t, filepath.Join(t.TempDir(), string(kind)), formatFile(number)), false))
			return output.String()
		}
		assert.RequireNoError(t, os.MkdirAll(cfg.ApprovedDirectory, 0o700))
		for number := 1; number <= 3; number++ {
			configtest.WriteFile(t, filepath.Join(cfg.ApprovedDirectory, fmt.Sprintf("%06d-%s", number, kind)), formatFile(number))
		}
		// A restored backup of that release does not name the file in use.
		if output := approveFile(4); strings.Contains(output, "Still approved") || !strings.Contains(output, "unless rounds have retired it") {
			t.Errorf("without a state directory the output is %q, expected no claim that a %s is still approved", output, kind)
		}

		inUse, parseErr := kind.Parse("in use", []byte(formatFile(2)))
		stored := map[string]any{"measurement": inUse, "roster": codec.Digest{}}
		if kind == config.RosterKind {
			stored["measurement"], stored["roster"] = new(measurement.Measurement), inUse.ComputeDigest()
		}
		store, err := storage.Open(cfg.StateDirectory)
		assert.RequireNoError(t, errors.Join(parseErr, err))
		assert.RequireNoError(t, store.Write("files-in-use", codec.Encode(stored)))
		output := approveFile(5)
		assert.RequireNoError(t, store.Close())
		if strings.Count(output, "Still approved") != 2 || !strings.Contains(output, "Still approved: "+filepath.Join(cfg.ApprovedDirectory, "000003-")) {
			t.Errorf("the output is %q, expected only the files 3 and 4 as still approved", output)
		}
	}
}

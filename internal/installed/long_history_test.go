package installed_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// v0.2.0 counted the file in use and its last 8 files, however many approvals lay between them.
func TestUpgradeKeepsPendingApprovalsOfAFileInUseThatIsNotImported(t *testing.T) {
	const letters = "abcdefghijklmnopqrst"
	for name, test := range map[string]struct {
		inUse    int
		expected []int
	}{
		"first file":    {12, []int{12, 24, 25, 26, 27, 28, 29, 30, 31}},
		"numbered file": {15, []int{15, 24, 25, 26, 27, 28, 29, 30, 31}},
		"imported file": {29, []int{29, 30, 31}},
		"missed file":   {40, []int{31}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := createReleasedNode(t, letters, 0)
			content := parseRoster(t, test.inUse)
			writeFilesInUse(t, cfg, measurement.NewDefault(), content)
			directory := t.TempDir()
			assert.RequireNoError(t, backup.Create(cfg, directory+"/backup.tar.gz"))
			restored, err := backup.Restore(directory+"/backup.tar.gz", directory+"/restored")
			assert.RequireNoError(t, err)
			expectRosters(t, cfg, test.expected...)
			// A restore drops the pending files, and the text of a missed file in use is fetched later.
			expectRosters(t, restored, slices.DeleteFunc(test.expected, func(size int) bool { return size != test.inUse })...)
		})
	}
}

func TestUpgradeKeepsAWithdrawalByAFileInUseThatWasApprovedLongAgo(t *testing.T) {
	cfg := createReleasedNode(t, "a"+strings.Repeat("bcde", 5)+"af", 0)
	content := parseRoster(t, 12)
	writeFilesInUse(t, cfg, measurement.NewDefault(), content)
	expectRosters(t, cfg, 12, 17)
}

// writeFilesInUse writes the state file of v0.2.0.
func writeFilesInUse(t *testing.T, cfg *config.Config, inUse *measurement.Measurement, relays *roster.Roster) {
	record := storage.AppendRecord(nil, codec.Encode(map[string]any{"measurement": inUse, "roster": relays.ComputeDigest()}))
	configtest.WriteFile(t, cfg.StateDirectory+"/files-in-use", string(record))
}

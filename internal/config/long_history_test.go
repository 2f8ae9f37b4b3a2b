package config_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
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
		"missed file":   {40, []int{40, 31}},
	} {
		t.Run(name, func(t *testing.T) {
			cfg, content := createReleasedNode(t, letters, 0), parseRoster(t, test.inUse)
			directory := t.TempDir()
			assert.RequireNoError(t, backup.Create(cfg, directory+"/backup.tar.gz"))
			restored, err := backup.Restore(directory+"/backup.tar.gz", directory+"/restored")
			assert.RequireNoError(t, err)
			for _, cfg := range []*config.Config{cfg, restored} {
				assert.RequireNoError(t, cfg.InitializeUsage(config.RosterKind, config.Usage{Round: 60, Digest: content.ComputeDigest(), Content: content}))
				expectRosters(t, cfg, test.expected...)
			}
		})
	}
}

func TestUpgradeKeepsAWithdrawalByAFileInUseThatWasApprovedLongAgo(t *testing.T) {
	cfg, content := createReleasedNode(t, "a"+strings.Repeat("bcde", 5)+"af", 0), parseRoster(t, 12)
	assert.RequireNoError(t, cfg.InitializeUsage(config.RosterKind, config.Usage{Round: 60, Digest: content.ComputeDigest(), Content: content}))
	expectRosters(t, cfg, 12, 17)
}

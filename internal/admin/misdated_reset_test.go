package admin

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// countRostersAfterTwoResets restores the same state twice, the second time with a clock that is clockOffset after the first.
// That node learns the first reset from a stale sibling, and repeats an approval that only a returning sibling has.
func countRostersAfterTwoResets(t *testing.T, clockOffset time.Duration) int {
	setForTest(t, &commandTime, time.Now())
	original := configtest.NewNode(t, config.Keeper, 1)
	installedtest.RecordUsage(t, original, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	// The command reports that the state directory lacks the rounds, and writes the rest.
	_ = backup.Create(original, backupPath)
	restoreBackup := func() *config.Config {
		cfg, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
		assert.RequireNoError(t, err)
		return cfg
	}
	returning := restoreBackup()
	stale, err := backup.CopyInstalledFiles(returning, t.TempDir())
	assert.RequireNoError(t, err)
	installedtest.ApproveRosters(t, returning, 14, 13)

	commandTime = commandTime.Add(clockOffset)
	restored := restoreBackup()
	installedtest.CopyFromSibling(t, restored, stale)
	installedtest.ApproveRosters(t, restored, 13)
	if count := countRosters(t, restored); count != 2 {
		t.Fatalf("before the merge, the restored node approves %d rosters, expected 2", count)
	}
	installedtest.CopyFromSibling(t, restored, returning)
	return countRosters(t, restored)
}

func TestMisdatedResetKeepsARepeatedApproval(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		if count := countRostersAfterTwoResets(t, clockOffset); count != 2 {
			t.Errorf("with a clock offset of %s, the restored node approves %d rosters, expected 2", clockOffset, count)
		}
	}
}

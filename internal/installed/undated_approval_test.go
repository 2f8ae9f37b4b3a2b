package installed_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/migrate"
)

// tar gives the files of a backup of v0.2.0 the time 0, and some deployment tools give every file the time 1.
func TestRosterSignedBeforeAnApprovalWithoutAModificationTimeIsNotFollowed(t *testing.T) {
	for _, hasLaterApproval := range []bool{false, true} {
		cfg := createReleasedNode(t, "a", 0)
		path := cfg.Roster
		if hasLaterApproval {
			cfg = createReleasedNode(t, "ab", 0)
			path = cfg.ApprovedDirectory + "/000001-roster.csv"
		}
		cfg = configtest.EnableFollowing(t, cfg, "signed.csv", 1)
		now := time.Now()
		assert.RequireNoError(t, errors.Join(os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)), migrate.ImportInstalledFiles(cfg)))
		_, err := follow.ApproveSigned(cfg, []byte(configtest.SignRoster(t, 14, now.Add(-time.Hour))), now, nil)
		assert.ExpectError(t, err, "not after the latest approval")
		(&signer{t, now}).publishRoster(15, cfg)
	}
}

package config_test

import (
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

// tar gives the files of a backup of v0.2.0 the time 0, and some deployment tools give every file the time 1.
func TestRosterSignedBeforeAnApprovalWithoutAModificationTimeIsNotFollowed(t *testing.T) {
	for _, hasLaterApproval := range []bool{false, true} {
		cfg, now := newFollowingNode(t), time.Now()
		if hasLaterApproval {
			approveRoster(t, cfg, 13, now)
		}
		log, err := cfg.LoadApprovalLog(config.RosterKind)
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, os.Chtimes(log.GetLatest().Path, time.Unix(1, 0), time.Unix(1, 0)))
		_, err = admin.FollowRoster(cfg, []byte(configtest.SignRoster(t, 14, now.Add(-time.Hour))), now)
		assert.ExpectError(t, err, "not after the latest approval")
		(&signer{t, now}).publishRoster(15, cfg)
	}
}

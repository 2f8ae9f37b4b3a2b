package config_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// mergeWithdrawal returns a node that has approved 13 relays with a clock that was an hour ahead, and has then learned, after
// the given time, of a withdrawal that another node made a minute after that approval.
func mergeWithdrawal(t *testing.T, elapsed time.Duration) *config.Config {
	cfg, approvedAt := configtest.NewNode(t, config.Keeper, 1), time.Now().Add(-elapsed)
	assert.RequireNoError(t, cfg.WithLock(func() error {
		return errors.Join(cfg.StoreApproval(config.RosterKind, approvedAt.Add(time.Hour).UnixMicro(), []byte(configtest.FormatRoster(13))),
			cfg.MergeApproval(config.RosterKind, approvedAt.Add(time.Minute).UnixMicro(), []byte(configtest.FormatRoster(12)), nil))
	}))
	return cfg
}

func TestWithdrawalPrevailsOverAnApprovalFromTheFuture(t *testing.T) {
	expectRosters(t, mergeWithdrawal(t, 2*time.Minute), 12)
}

func TestWithdrawalPrevailsOverAnApprovalWhoseWrongDateHasPassed(t *testing.T) {
	settings, err := mergeWithdrawal(t, 2*time.Hour).LoadSettings()
	assert.RequireNoError(t, err)
	var violation error
	if len(settings.Rosters) > 1 {
		violation = errors.New("the withdrawn roster is approved")
	}
	knownissue.ExpectFailure(t, "wrong-clock-reorders-approvals", violation)
}

func TestRepetitionDoesNotOverrideAWithdrawalFromTheFuture(t *testing.T) {
	cfg, now := configtest.NewNode(t, config.Keeper, 1), time.Now()
	assert.RequireNoError(t, cfg.WithLock(func() error {
		return errors.Join(cfg.StoreApproval(config.RosterKind, now.Add(-time.Hour).UnixMicro(), []byte(configtest.FormatRoster(13))),
			cfg.StoreApproval(config.RosterKind, now.Add(time.Hour).UnixMicro(), []byte(configtest.FormatRoster(12))),
			cfg.MergeApproval(config.RosterKind, now.Add(-time.Minute).UnixMicro(), []byte(configtest.FormatRoster(13)), nil))
	}))
	expectRosters(t, cfg, 12)
}

package follow

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/roster"
)

const day = 24 * time.Hour

// periodFollower is a keeper with 12 approved relays, of which it lets 3 change within 3 days.
type periodFollower struct {
	t      *testing.T
	cfg    *config.Config
	roster *roster.Roster
	now    time.Time
}

func newPeriodFollower(t *testing.T, setting string) *periodFollower {
	cfg := configtest.EnableFollowing(t, configtest.NewNode(t, config.Keeper, 1), "signed.csv", 0.25)
	cfg, err := config.Load(configtest.WriteFile(t, cfg.Path, configtest.ReadFile(t, cfg.Path)+"\n"+setting))
	assert.RequireNoError(t, err)
	approved, err := roster.Load(cfg.Roster)
	assert.RequireNoError(t, err)
	return &periodFollower{t, cfg, approved, time.Now()}
}

func (f *periodFollower) offerRoster(signedAt time.Time) error {
	text, err := f.roster.Sign(configtest.NewKey(configtest.MaintainersKeyNumber), signedAt, codec.Digest{})
	assert.RequireNoError(f.t, err)
	_, err = ApproveSigned(f.cfg, text, f.now, nil)
	return err
}

// followEdits signs one edit per interval, and returns the number that the keeper has followed, up to 100.
func (f *periodFollower) followEdits(interval time.Duration, edit func(r *roster.Roster, step int)) (count int, err error) {
	for ; count < 100; count++ {
		edit(f.roster, count)
		f.now = f.now.Add(interval)
		if err := f.offerRoster(f.now); err != nil {
			return count, err
		}
	}
	return count, nil
}

func renameRelay(r *roster.Roster, step int) { r.Relays[step%12].Name = fmt.Sprint("renamed-", step) }

func TestLimitPeriodRenewsOnlyTheLimitsOfNamesRolesAndWeights(t *testing.T) {
	const period = `limit_period = "3d"`
	for name, test := range map[string]struct {
		setting       string
		interval      time.Duration
		edit          func(*roster.Roster, int)
		expectedCount int
		expectedError string
	}{
		"names without a period": {"", day, renameRelay, 3, "changed relays: 4"},
		"names":                  {period, day, renameRelay, 100, ""},
		"names too fast":         {period, day - time.Hour, renameRelay, 3, "changed relays: 4"},
		"weights":                {period, day, func(r *roster.Roster, _ int) { r.Relays[0].Weight++ }, 100, ""},
		"removals":               {period, 4 * day, func(r *roster.Roster, _ int) { r.Relays = r.Relays[1:] }, 3, "removed relays: 4"},
		"lost roles":             {period, 4 * day, func(r *roster.Roster, step int) { r.Relays[step].Roles = roster.Exit }, 3, "removed guards: 4"},
		"new keys": {period, 4 * day, func(r *roster.Roster, step int) {
			r.Relays[step].PublicKey = configtest.NewKey(200 + step).Public()
		}, 3, "added relays: 4"},
		"operators": {period, 4 * day, func(r *roster.Roster, step int) {
			r.Relays[step].Operator = r.Relays[step+6].Operator
		}, 3, "relays with another operator: 4"},
	} {
		t.Run(name, func(t *testing.T) {
			count, err := newPeriodFollower(t, test.setting).followEdits(test.interval, test.edit)
			if count != test.expectedCount {
				t.Fatalf("followed %d rosters, expected %d; error %v", count, test.expectedCount, err)
			}
			if test.expectedError != "" {
				assert.ExpectError(t, err, test.expectedError)
			}
		})
	}
}

func TestBackdatedSignaturesDoNotShortenTheLimitPeriod(t *testing.T) {
	f := newPeriodFollower(t, `limit_period = "3d"`)
	signedAt := f.now
	f.now = f.now.Add(100 * day)
	var err error
	for step := range 4 {
		assert.RequireNoError(t, err)
		renameRelay(f.roster, step)
		signedAt = signedAt.Add(4 * day)
		err = f.offerRoster(signedAt)
	}
	assert.ExpectError(t, err, "changed relays: 4")
	f.now = f.now.Add(3 * day)
	assert.RequireNoError(t, f.offerRoster(signedAt))
}

func TestHourlySignaturesStoreABoundedNumberOfRosters(t *testing.T) {
	f := newPeriodFollower(t, `limit_period = "3d"`)
	_, err := f.followEdits(time.Hour, func(r *roster.Roster, step int) { r.Relays[0].Name = fmt.Sprint("renamed-", step) })
	assert.RequireNoError(t, err)
	const maxCount = 18 + approval.MaxFileCount + 1
	if paths, _ := filepath.Glob(f.cfg.ApprovedDirectory + "/[0-9a-f]*-roster.csv"); len(paths) > maxCount {
		t.Errorf("%d rosters are stored, expected at most %d", len(paths), maxCount)
	}
}

func TestOnlyAnApprovalFetchesItsBase(t *testing.T) {
	f := newPeriodFollower(t, "")
	renameRelay(f.roster, 0)
	f.now = f.now.Add(day)
	text, err := f.roster.Sign(configtest.NewKey(configtest.MaintainersKeyNumber), f.now, codec.Digest{})
	assert.RequireNoError(t, err)
	fetchCount := 0
	fetchBase := func() approval.Version {
		fetchCount++
		return approval.Version{}
	}
	for index := range 3 {
		isApproved, err := ApproveSigned(f.cfg, text, f.now, fetchBase)
		if assert.RequireNoError(t, err); isApproved != (index == 0) || fetchCount != 1 {
			t.Errorf("poll %d: isApproved is %t after %d fetches, expected one approval and one fetch", index, isApproved, fetchCount)
		}
	}
}

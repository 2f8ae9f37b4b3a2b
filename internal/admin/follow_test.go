package admin

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// follower is a keeper whose operator has approved 12 relays, and whose clock advances an hour with each signature.
type follower struct {
	t   *testing.T
	cfg *config.Config
	now time.Time
}

func newFollower(t *testing.T, maxFraction float64) *follower {
	setForTest(t, &commandTime, time.Now())
	return &follower{t, configtest.EnableFollowing(t, configtest.NewNode(t, config.Keeper, 1), "signed.csv", maxFraction), time.Now()}
}

func (f *follower) sign(relayCount int) string {
	f.now = f.now.Add(time.Hour)
	return configtest.SignRoster(f.t, relayCount, f.now)
}

// offer returns the error of FollowRoster, and checks the size of the latest approval afterwards.
func (f *follower) offer(text string, expectedCount int) error {
	f.t.Helper()
	_, followErr := follow.ApproveSigned(f.cfg, []byte(text), f.now, nil)
	settings, err := installed.LoadSettings(f.cfg)
	assert.RequireNoError(f.t, err)
	if count := len(settings.Rosters[len(settings.Rosters)-1].Content.Relays); count != expectedCount {
		f.t.Fatalf("latest approval has %d relays, expected %d; error %v", count, expectedCount, followErr)
	}
	return followErr
}

// The log has no trace of the signed roster, as after a restore or before the node's next poll.
func TestRepeatedApprovalRefusesEveryRosterThatWasSignedBefore(t *testing.T) {
	f := newFollower(t, 0.25)
	approvalTime := time.Now().Add(-2 * time.Hour)
	path := installedtest.Approve(t, f.cfg, approval.Roster, configtest.FormatRoster(13), approvalTime)
	assert.RequireNoError(t, Approve(t.Context(), io.Discard, f.cfg, path, ApproveOptions{}))
	assert.ExpectError(t, f.offer(configtest.SignRoster(t, 14, approvalTime.Add(time.Hour)), 13), "not after the latest approval")
	assert.RequireNoError(t, f.offer(f.sign(14), 14))
}

func TestSmallStepsEndAtTheLimitUntilAPersonApproves(t *testing.T) {
	f := newFollower(t, 0.25)
	for range approval.MaxFileCount {
		for relayCount := 13; relayCount <= 15; relayCount++ {
			assert.RequireNoError(t, f.offer(f.sign(relayCount), relayCount))
		}
	}
	if paths, _ := filepath.Glob(f.cfg.ApprovedDirectory + "/[0-9a-f]*-roster.csv"); len(paths) != 4 {
		t.Errorf("%d rosters are stored, expected the baseline and 3 followed ones", len(paths))
	}
	// A copy of the installed files, as in a backup or a new node, has the same baseline.
	var err error
	f.cfg, err = backup.CopyInstalledFiles(f.cfg, t.TempDir())
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, f.offer(f.sign(14), 14))
	waiting, isWaiting := errors.AsType[*follow.WaitingError](f.offer(f.sign(16), 14))
	if !isWaiting {
		t.Fatal("a roster beyond the limits does not wait")
	}
	assert.ExpectError(t, waiting, "added relays: 4, but max_added_fraction allows 3")
	var output strings.Builder
	assert.RequireNoError(t, Approve(t.Context(), &output, f.cfg, waiting.Path, ApproveOptions{}))
	assert.ExpectText(t, output.String(), "Relays: 4 added")
	assert.RequireNoError(t, f.offer(f.sign(20), 20))
	if !installed.IsMissing(waiting.Path) {
		t.Errorf("%s remains after its approval", waiting.Path)
	}

	// Approving the stored file of a followed roster makes it the baseline too.
	storedPath := installed.Open(f.cfg).GetTextPath(approval.Roster, parseTestRoster(t, 20).ComputeDigest())
	assert.RequireNoError(t, Approve(t.Context(), io.Discard, f.cfg, storedPath, ApproveOptions{}))
	assert.RequireNoError(t, f.offer(f.sign(25), 25))

	assert.RequireNoError(t, os.Remove(storedPath))
	assert.ExpectError(t, f.offer(f.sign(24), 25), "waits for a person, because the last roster that a person approved is unknown")
}

func TestReplayedAndForgedRostersAreRefused(t *testing.T) {
	f := newFollower(t, 1)
	assert.ExpectError(t, f.offer(configtest.SignRoster(t, 13, f.now.Add(-time.Hour)), 12), "not after the latest approval")
	first, skipped, repeated := f.sign(13), f.sign(14), f.sign(13)
	for _, text := range []string{first, repeated, repeated, first} {
		assert.RequireNoError(t, f.offer(text, 13))
	}
	assert.ExpectError(t, f.offer(skipped, 13), "not after the latest approval")

	valid := f.sign(15)
	otherSigner, err := parseTestRoster(t, 15).Sign(configtest.NewKey(1), f.now, codec.Digest{})
	assert.RequireNoError(t, err)
	signatureLine, _, _ := strings.Cut(valid, " key ")
	_, oldSignature, _ := strings.Cut(skipped, " key ")
	for text, expected := range map[string]string{
		configtest.FormatRoster(15):                          "does not start with",
		string(otherSigner):                                  "signed by the public key",
		valid[:strings.Index(valid, "relay-14,")]:            "signature is invalid",
		signatureLine + " key " + oldSignature:               "signature is invalid",
		configtest.SignRoster(t, 15, f.now.Add(time.Minute)): "ahead of this node's clock",
		configtest.SignRoster(t, 1, f.now):                   "it lists 1 relay",
	} {
		assert.ExpectError(t, f.offer(text, 13), expected)
	}
	assert.RequireNoError(t, f.offer(valid, 15))
}

func TestFollowingDoesNotUndoAPersonsApproval(t *testing.T) {
	f := newFollower(t, 1)
	f.now = f.now.Add(-2 * time.Hour)
	assert.RequireNoError(t, os.Chtimes(f.cfg.Roster, f.now, f.now))
	signed := f.sign(14)
	assert.RequireNoError(t, f.offer(signed, 14))
	assert.RequireNoError(t, Approve(t.Context(), io.Discard, f.cfg, configtest.WriteFile(t, t.TempDir()+"/roster.csv", configtest.FormatRoster(13)), ApproveOptions{}))
	assert.ExpectError(t, f.offer(signed, 13), "not after the latest approval")
}

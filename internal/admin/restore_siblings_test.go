package admin

import (
	"io"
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
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// If the backup lacks the roster, only the sibling's merge can drop it.
func TestSiblingDoesNotFollowARosterThatARestoreHasDropped(t *testing.T) {
	for _, isInBackup := range []bool{true, false} {
		sibling := newFollower(t, 1)
		restored := restoreCopy(t, sibling.cfg, io.Discard)
		signed := sibling.sign(13)
		assert.RequireNoError(t, sibling.offer(signed, 13))
		if isInBackup {
			restored = restoreCopy(t, sibling.cfg, io.Discard)
		}
		installedtest.CopyFromSibling(t, sibling.cfg, restored)
		assert.ExpectError(t, sibling.offer(signed, configtest.RelayCount), "waits for a person")
		assert.ExpectError(t, sibling.offer(sibling.sign(14), configtest.RelayCount), "waits for a person")
		installedtest.Approve(t, sibling.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount), sibling.now)
		assert.RequireNoError(t, sibling.offer(sibling.sign(14), 14))
	}
}

func TestSiblingDoesNotFollowARosterThatPrecedesADroppedApproval(t *testing.T) {
	sibling := newFollower(t, 1)
	signed := sibling.sign(13)
	installedtest.Approve(t, sibling.cfg, approval.Roster, configtest.FormatRoster(14), sibling.now.Add(time.Second))
	installedtest.CopyFromSibling(t, sibling.cfg, restoreCopy(t, sibling.cfg, io.Discard))
	assert.ExpectError(t, sibling.offer(signed, configtest.RelayCount), "waits for a person")
}

// The backup precedes the signed roster, so the log has no trace of it.
func TestSiblingDoesNotFollowARosterThatPrecedesARestore(t *testing.T) {
	sibling := newFollower(t, 1)
	assert.RequireNoError(t, approveText(t, sibling.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
	signed := configtest.SignRoster(t, 13, commandTime.Add(time.Second))
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(sibling.cfg, backupPath))
	commandTime = commandTime.Add(time.Minute)
	sibling.now = commandTime
	restored, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
	assert.RequireNoError(t, err)
	installedtest.CopyFromSibling(t, sibling.cfg, restored)
	assert.ExpectError(t, sibling.offer(signed, configtest.RelayCount), "waits for a person")
}

// After the backup, a person has approved the roster that rounds use.
func TestRestoredCollectorFollowsNoReturnToItsOldBaseline(t *testing.T) {
	for _, inUseCount := range []int{11, 20} {
		f := newFollower(t, 0.25)
		f.cfg = restoreCopy(t, f.cfg, io.Discard)
		inUse := approval.Version{Number: 1, Digest: parseTestRoster(t, inUseCount).ComputeDigest()}
		installedtest.RecordUsage(t, f.cfg, approval.Roster, inUse, []byte(configtest.FormatRoster(inUseCount)))
		assert.ExpectError(t, f.offer(f.sign(configtest.RelayCount), inUseCount), "waits for a person")
		installedtest.Approve(t, f.cfg, approval.Roster, configtest.FormatRoster(11), f.now)
		assert.RequireNoError(t, f.offer(f.sign(configtest.RelayCount), configtest.RelayCount))
	}
}

func TestRestoreWithAClockThatIsBehindFollowsNoEarlierRoster(t *testing.T) {
	f := newFollower(t, 1)
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(f.cfg, backupPath))
	signed := f.sign(13)
	setForTest(t, &commandClockLag, 90*time.Minute)
	startNode(t, configtest.NewNode(t, config.Tally, 0), configtest.NewGenerations()[0].Tally.Address)
	var err error
	f.cfg, err = RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
	assert.RequireNoError(t, err)
	assert.ExpectError(t, f.offer(signed, configtest.RelayCount), "waits for a person")
	for range 2 {
		assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
		assert.ExpectError(t, f.offer(signed, configtest.RelayCount), "not after the latest approval")
	}
	assert.RequireNoError(t, f.offer(f.sign(14), 14))
}

func TestRestoreWithAClockThatIsAheadBlocksNoRosterAfterAnApproval(t *testing.T) {
	f := newFollower(t, 1)
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(f.cfg, backupPath))
	commandTime = f.now.AddDate(1, 0, 0)
	var err error
	f.cfg, err = RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
	assert.RequireNoError(t, err)
	commandTime = f.now
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
	assert.RequireNoError(t, f.offer(f.sign(13), 13))
}

func TestRestoreRefusesAnAddressThatRunningSiblingsWouldNotLearn(t *testing.T) {
	k := newReplicatedKeeper(t)
	backupPath := k.createBackup()
	restoreNode := func() error {
		_, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored"), Address: "new:1"})
		return err
	}
	k.stopNodes(0)
	assert.ExpectError(t, restoreNode(), "kalcount node replace --index 0 --address new:1")
	k.stopNodes(1)
	assert.RequireNoError(t, restoreNode())
}

func TestRestoreOfARelayRefusesSiblings(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(configtest.NewNode(t, config.Relay, 100), backupPath))
	_, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored"), SiblingAddresses: []string{"a:1"}})
	assert.ExpectError(t, err, "relay")
}

func TestMoveKeepsOrNamesTheMetricsListener(t *testing.T) {
	for listener, expected := range map[string]string{":9100": ":9100", "127.0.0.1:9100": "127.0.0.1:9100", "192.0.2.1:9100": ""} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		cfg.MetricsListen = listener
		var output strings.Builder
		assert.RequireNoError(t, MoveNode(t.Context(), &output, cfg, NodeOptions{Address: "new:1"}))
		moved, err := config.Load(cfg.Path)
		assert.RequireNoError(t, err)
		if isNamed := strings.Contains(output.String(), listener); moved.MetricsListen != expected || isNamed != (expected == "") {
			t.Errorf("metrics_listen is %q, expected %q or its name in the output %q", moved.MetricsListen, expected, output.String())
		}
	}
}

func TestMoveKeepsOrNamesACustomHTTPListener(t *testing.T) {
	const newDefault = "127.0.0.9:7380"
	for listener, expected := range map[string]string{":8080": ":8080", "127.0.0.5:7380": newDefault, "192.0.2.1:8080": newDefault} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		cfg.Listen, cfg.HTTPListen = "127.0.0.5:7300", listener
		var output strings.Builder
		assert.RequireNoError(t, MoveNode(t.Context(), &output, cfg, NodeOptions{Address: "127.0.0.9:7300"}))
		moved, err := config.Load(cfg.Path)
		assert.RequireNoError(t, err)
		if isNamed := strings.Contains(output.String(), listener); moved.HTTPListen != expected || isNamed != strings.HasPrefix(listener, "192") {
			t.Errorf("http_listen is %q, expected %q; the output is %q", moved.HTTPListen, expected, output.String())
		}
	}
}

func TestMoveNamesTheListenerThatItReplaces(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	cfg.Listen = ":9000"
	var output strings.Builder
	assert.RequireNoError(t, MoveNode(t.Context(), &output, cfg, NodeOptions{Address: "127.0.0.9:7300"}))
	assert.ExpectText(t, output.String(), `Replaced listen = ":9000" by "127.0.0.9:7300"`)
}

// Only one other collector answers the approval, and its clock is ahead.
func TestApprovalThatIsDatedAheadMakesRostersWaitForAnother(t *testing.T) {
	f := newFollower(t, 1)
	f.cfg = restoreCopy(t, f.cfg, io.Discard)
	setForTest(t, &commandClockLag, 720*time.Hour)
	startNode(t, configtest.NewNode(t, config.Tally, 0), configtest.NewGenerations()[0].Tally.Address)
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
	commandClockLag = 0
	signed := f.sign(13)
	assert.ExpectError(t, f.offer(signed, configtest.RelayCount), "waits for a person")
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, signed))
	assert.RequireNoError(t, f.offer(f.sign(14), 14))
}

// The sibling has approvals that the backup lacks. With 300, it is further ahead than the length of a log.
func TestApprovalAfterARestoreFollowsThoseOfAReturningSibling(t *testing.T) {
	for _, missedCount := range []int{2, 9, 300} {
		sibling := newFollower(t, 1)
		installedtest.RecordUsage(t, sibling.cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
		restored := restoreCopy(t, sibling.cfg, io.Discard)
		assert.RequireNoError(t, installed.Open(sibling.cfg).ImportEdits((*installed.ApprovedFiles).IsValid))
		approvals := installedtest.LoadApprovals(t, sibling.cfg, approval.Roster)
		for index := range missedCount {
			approvals.Append(approval.Entry{Digest: codec.HashValue(index), CommandID: 1}, approval.Version{})
		}
		assert.RequireNoError(t, installed.Open(sibling.cfg).SaveApprovals(approval.Roster, approvals, nil))
		installedtest.ApproveRosters(t, sibling.cfg, 13)
		installedtest.ApproveRosters(t, restored, 13)
		installedtest.CopyFromSibling(t, sibling.cfg, restored)
		installedtest.CopyFromSibling(t, restored, sibling.cfg)
		for _, cfg := range []*config.Config{sibling.cfg, restored} {
			if count := countRosters(t, cfg); count != 2 {
				t.Errorf("after %d missed approvals, %s approves %d rosters, expected 2", missedCount, cfg.Path, count)
			}
		}
	}
}

// The lost nodes have followed and withdrawn the signed roster. A person's approval ends the wait for one, so its time must count.
func TestReturningSiblingDoesNotMoveTheCutoffOfSignedRostersBack(t *testing.T) {
	sibling := newFollower(t, 1)
	restored := restoreCopy(t, sibling.cfg, io.Discard)
	installedtest.ApproveRosters(t, sibling.cfg, 13, 14)
	inUse := approval.Version{Number: 1, Digest: parseTestRoster(t, 14).ComputeDigest()}
	installedtest.RecordUsage(t, sibling.cfg, approval.Roster, inUse, nil)
	signed := sibling.sign(15)
	installedtest.RecordUsage(t, restored, approval.Roster, inUse, []byte(configtest.FormatRoster(14)))
	installedtest.Approve(t, restored, approval.Roster, configtest.FormatRoster(14), sibling.now.Add(time.Minute))
	installedtest.CopyFromSibling(t, sibling.cfg, restored)
	assert.ExpectError(t, sibling.offer(signed, 14), "not after the latest approval")
}

// The backup of the second restore precedes the first.
func TestResetThatIsDatedAheadLetsNoEarlierRosterBeFollowed(t *testing.T) {
	sibling := newFollower(t, 1)
	restored := restoreCopy(t, sibling.cfg, io.Discard)
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(sibling.cfg, backupPath))
	commandTime = commandTime.AddDate(1, 0, 0)
	var err error
	sibling.cfg, err = RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
	assert.RequireNoError(t, err)
	installedtest.ApproveRosters(t, sibling.cfg, 14, 14)
	inUse := approval.Version{Number: 1, Digest: parseTestRoster(t, 14).ComputeDigest()}
	installedtest.RecordUsage(t, sibling.cfg, approval.Roster, inUse, nil)
	signed := sibling.sign(15)
	installedtest.RecordUsage(t, restored, approval.Roster, inUse, []byte(configtest.FormatRoster(14)))
	installedtest.Approve(t, restored, approval.Roster, configtest.FormatRoster(14), sibling.now.Add(time.Minute))
	installedtest.CopyFromSibling(t, sibling.cfg, restored)
	assert.ExpectError(t, sibling.offer(signed, 14), "waits for a person")
}

package backup

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/network"
)

const (
	roundName  = "20270106T000000Z"
	secretText = "distinctive secret"
)

func createArchive(t *testing.T, cfg *config.Config) (path, content string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, Create(cfg, path))
	reader, err := gzip.NewReader(strings.NewReader(configtest.ReadFile(t, path)))
	assert.RequireNoError(t, err)
	data, err := io.ReadAll(reader)
	assert.RequireNoError(t, err)
	return path, string(data)
}

func TestKeeperBackupRestoresSettingsAndResultsButNoSecret(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	for size := range approval.MaxFileCount + 1 {
		installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(13+size), time.Now())
	}
	inUse := installedtest.LoadApprovals(t, cfg, approval.Roster).Log.FindLatest().Digest
	installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Number: 1, Digest: inUse}, nil)
	writePublishedRound(t, cfg)
	roundKey := configtest.WriteFile(t, cfg.RoundKeyDirectory+"/"+roundName, secretText)
	configtest.WriteFile(t, cfg.StateDirectory+"/sums/"+roundName, secretText)
	configtest.WriteFile(t, cfg.StateDirectory+"/results/copied.key", secretText)
	assert.RequireNoError(t, os.Rename(cfg.StateDirectory+"/rounds", cfg.StateDirectory+"/moved"))
	for _, target := range []string{cfg.RoundKeyDirectory, cfg.StateDirectory + "/sums"} {
		assert.RequireNoError(t, os.Symlink(target, cfg.StateDirectory+"/rounds"))
		assert.ExpectError(t, Create(cfg, t.TempDir()+"/backup.tar.gz"), "among the node's secrets")
		assert.RequireNoError(t, os.Remove(cfg.StateDirectory+"/rounds"))
	}
	assert.RequireNoError(t, os.Rename(cfg.StateDirectory+"/moved", cfg.StateDirectory+"/rounds"))
	assert.RequireNoError(t, os.Symlink(roundKey, cfg.StateDirectory+"/results/20270107T000000Z"))

	path, content := createArchive(t, cfg)
	assert.ExpectText(t, content, "published result")
	if strings.Contains(content, secretText) {
		t.Error("archive contains a secret")
	}
	assert.ExpectError(t, Create(cfg, path), "file exists")

	directory := filepath.Join(t.TempDir(), "restored")
	restored, err := Restore(path, directory)
	assert.RequireNoError(t, err)
	expected, _ := installed.LoadSettings(cfg)
	if actual, err := installed.LoadSettings(restored); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("restored settings differ (error %v)", err)
	}
	assert.ExpectText(t, configtest.ReadFile(t, restored.IdentityKey), configtest.ReadFile(t, cfg.IdentityKey))
	assert.ExpectText(t, configtest.ReadFile(t, restored.StateDirectory+"/results/"+roundName), "published result")
	assert.ExpectText(t, restored.RoundKeyDirectory, directory)
	_, err = Restore(path, directory)
	assert.ExpectError(t, err, "file exists")

	assert.RequireNoError(t, os.Remove(cfg.Roster))
	assert.RequireNoError(t, os.Symlink(roundKey, cfg.ApprovedDirectory+"/9000000000000000-roster.csv"))
	assert.ExpectError(t, Create(cfg, path+".2"), "9000000000000000-roster.csv")
}

func TestRelayBackupHoldsNoState(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	configtest.WriteFile(t, cfg.StateDirectory+"/rounds/"+roundName, secretText)
	path, content := createArchive(t, cfg)
	if strings.Contains(content, secretText) {
		t.Error("archive contains the relay's state")
	}
	directory := filepath.Join(t.TempDir(), "restored")
	restored, err := Restore(path, directory)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, restored.EventSocket, directory)
}

func encodeArchive(t *testing.T, names ...string) string {
	t.Helper()
	var data bytes.Buffer
	compressor := gzip.NewWriter(&data)
	writer := archiveWriter{tar.NewWriter(compressor)}
	for _, name := range names {
		assert.RequireNoError(t, writer.addData(name, []byte("text")))
	}
	assert.RequireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	return data.String()
}

func TestRestoreRefusesBadArchivesAndLeavesNothing(t *testing.T) {
	path, _ := createArchive(t, configtest.NewNode(t, config.Tally, 0))
	valid := configtest.ReadFile(t, path)
	for _, test := range []struct{ archive, expected string }{
		{valid[:len(valid)/2], "unexpected EOF"},
		{valid[:len(valid)-8] + "12345678", "invalid checksum"},
		{encodeArchive(t, config.FileName), "does not start with"},
		{encodeArchive(t, formatName), "config.toml: no such file"},
		{encodeArchive(t, formatName, "round-keys/"+roundName), "does not belong"},
		{encodeArchive(t, formatName, "approved/../../outside"), "does not belong"},
	} {
		directory := filepath.Join(t.TempDir(), "restored")
		_, err := Restore(configtest.WriteFile(t, path, test.archive), directory)
		assert.ExpectError(t, err, test.expected)
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("directory remains after %q", test.expected)
		}
	}
}

func TestBackupKeepsTheSlotAndTheMembership(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	cfg.NodeIndex = 1
	membership := network.SignMembership(configtest.NewKey(1), 4, []string{"a:1", "b:1", "c:1"})
	configtest.WriteMembership(t, cfg, membership)
	path, _ := createArchive(t, cfg)
	restored, err := Restore(path, filepath.Join(t.TempDir(), "restored"))
	assert.RequireNoError(t, err)
	if settings, err := installed.LoadSettings(restored); err != nil || restored.NodeIndex != 1 || !reflect.DeepEqual(settings.Memberships[0], membership) {
		t.Errorf("restored node %d with the settings %+v (error %v)", restored.NodeIndex, settings, err)
	}
}

func TestRestoredCollectorListsItsEarlierAuditExports(t *testing.T) {
	const name, line = "audit-exports.log", "2027-01-07T00:00:00Z round 20270106T000000Z exit_bytes\n"
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteFile(t, filepath.Join(filepath.Dir(cfg.Path), name), line)
	path, _ := createArchive(t, cfg)
	directory := filepath.Join(t.TempDir(), "restored")
	_, err := Restore(path, directory)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, configtest.ReadFile(t, filepath.Join(directory, name)), line)
}

package backup

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestRestoredDirectoryAppearsOnlyAfterItsPreparation(t *testing.T) {
	path, _ := createArchive(t, configtest.NewNode(t, config.Keeper, 1))
	directory := filepath.Join(t.TempDir(), "restored")
	for _, cause := range []string{"the old node answers", ""} {
		_, err := Restore(path, directory, WithPreparation(func(staged *config.Config) error {
			if !installed.IsMissing(directory) || installed.IsMissing(staged.IdentityKey) {
				t.Errorf("%s exists during the preparation, or the staged node is incomplete", directory)
			}
			if cause != "" {
				return errors.New(cause)
			}
			return nil
		}))
		assert.RequireError(t, err, cause)
	}
}

func TestRestoreAcceptsOnlyTheRoundKeyDirectoryInItsTarget(t *testing.T) {
	path, _ := createArchive(t, configtest.NewNode(t, config.Keeper, 1))
	for name, cause := range map[string]string{"round-keys": "", "state": "it holds state", "other": "it holds other"} {
		directory := t.TempDir()
		kept := configtest.WriteFile(t, filepath.Join(directory, name, "file"), "text")
		_, err := Restore(path, directory)
		assert.RequireError(t, err, cause)
		if installed.IsMissing(kept) || installed.IsMissing(filepath.Join(directory, config.FileName)) != (cause != "") {
			t.Errorf("with %s in the target, the restore has removed it, or its outcome differs from the error %v", name, err)
		}
	}
}

func TestRestoreKeepsAnEmptySourceListAndNamesADroppedPath(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	cfg.Sources = []string{}
	cfg.StateDirectory = t.TempDir()
	path, _ := createArchive(t, cfg)
	var output strings.Builder
	restored, err := Restore(path, filepath.Join(t.TempDir(), "restored"), WithOutput(&output))
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output.String(), fmt.Sprintf("Dropped state_directory = %q", cfg.StateDirectory))
	if sources := restored.ListSources(); len(sources) > 0 {
		t.Errorf("the restored relay has the sources %q, expected none", sources)
	}
}

func TestRestoreHoldsNoMemberInMemory(t *testing.T) {
	const memberBytes = 64 << 20
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	writer := archiveWriter{tar.NewWriter(compressor)}
	assert.RequireNoError(t, errors.Join(writer.addData(formatName, nil), writer.addData("state/results/"+roundName, make([]byte, memberBytes))))
	assert.RequireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	assert.RequireNoError(t, extractArchive(&archive, t.TempDir()))
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > memberBytes/4 {
		t.Errorf("a member of %d bytes allocates %d", memberBytes, allocatedBytes)
	}
}

func TestDepositAcceptsWhatAgePrints(t *testing.T) {
	holder, err := age.GenerateHybridIdentity()
	assert.RequireNoError(t, err)
	var recipients []age.Recipient
	for _, format := range []string{"%s\n", "Public key: %s\n", "# created: 2027-01-10\n# public key: %s\n"} {
		recipients, err = ParseRecipients(fmt.Sprintf(format, holder.Recipient()))
		assert.RequireNoError(t, err)
	}
	_, err = ParseRecipients("ssh-ed25519 AAAA")
	assert.ExpectError(t, err, "is an SSH key")
	path := filepath.Join(t.TempDir(), "deposit.age")
	assert.RequireNoError(t, Create(configtest.NewNode(t, config.Keeper, 1), path, recipients...))
	var armored strings.Builder
	encoder := armor.NewWriter(&armored)
	_, err = io.WriteString(encoder, configtest.ReadFile(t, path))
	assert.RequireNoError(t, errors.Join(err, encoder.Close()))
	configtest.WriteFile(t, path, "\n"+armored.String())
	_, err = Restore(path, filepath.Join(t.TempDir(), "restored"))
	assert.ExpectError(t, err, "name the file of its age key")
	_, err = Restore(path, filepath.Join(t.TempDir(), "restored"), WithIdentities(holder))
	assert.RequireNoError(t, err)
}

func TestCopiesOfAConfigurationWithAPasswordArePrivate(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	cfg.Proxy = "socks5://user:secret@127.0.0.1:1"
	path, _ := createArchive(t, cfg)
	restored, restoreErr := Restore(path, filepath.Join(t.TempDir(), "restored"))
	copied, err := CopyInstalledFiles(cfg, t.TempDir())
	assert.RequireNoError(t, errors.Join(restoreErr, err))
	for _, path := range []string{restored.Path, copied.Path} {
		info, err := os.Stat(path)
		assert.RequireNoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %04o, expected 0600", path, info.Mode().Perm())
		}
	}
}

func TestBackupKeepsTheAddressesOfTheOtherCollectors(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	tallyKey := configtest.NewKey(0)
	records := []protocol.CollectorMembership{{Collector: tallyKey.Public(), Membership: network.SignMembership(tallyKey, 1, []string{"moved:1"})}}
	configtest.WriteFile(t, filepath.Join(cfg.StateDirectory, ledger.MembershipsName), string(storage.AppendRecord(nil, codec.Encode(records))))
	path, _ := createArchive(t, cfg)
	restored, err := Restore(path, filepath.Join(t.TempDir(), "restored"))
	assert.RequireNoError(t, err)
	if memberships, err := ledger.ReadMemberships(installed.Open(restored).GetState(), tallyKey.Public()); err != nil || len(memberships) != 1 {
		t.Errorf("the restored node has %d records of the tally, expected 1; error %v", len(memberships), err)
	}
}

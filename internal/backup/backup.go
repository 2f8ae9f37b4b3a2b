// Package backup saves and restores what a node cannot get back from its peers: its identity key and installed
// files, and for a collector the public evidence of its rounds.
//
// It copies by allowlist. Round keys, a keeper's encapsulations and mask sums, a tally's running sum and all of a
// relay's state are not on the list, so a restored node is a node with an empty disk that knows its history.
package backup

import (
	"archive/tar"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"filippo.io/age"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// The names in an archive. They follow the default layout of a node's directory.
const (
	formatName        = "kalcount-backup-v1"
	keyName           = "identity.key"
	networkName       = "network.toml"
	approvedDirectory = "approved"
	stateDirectory    = "state"
)

// stateFileNames lists the files of a collector's state directory that an archive holds besides the ledger's directories.
var stateFileNames = []string{migrate.VersionName, ledger.RangesName, ledger.MembershipsName, ledger.BlockListsName}

// Create writes the node's backup to archivePath, which must not exist. The node may be running. If a published result
// is missing or corrupt, or the running node may lack one, it writes the rest and returns an error that says so.
// With recipients, the file is encrypted so that any one of them can read it.
func Create(cfg *config.Config, archivePath string, recipients ...age.Recipient) error {
	if err := cfg.CheckOutputPath(archivePath); err != nil {
		return err
	}
	// Loading also proves that each installed file is what its name says.
	if _, err := config.LoadKey(cfg.IdentityKey); err != nil {
		return err
	}
	if err := migrate.ImportInstalledFiles(cfg); err != nil {
		return err
	}
	settings, err := installed.LoadSettings(cfg)
	if err != nil {
		return err
	}
	// The node stores a result before it counts it, so the archive must have at least as many.
	publishedCount, statusErr := fetchPublishedCount(cfg)
	var saved savedRecord
	err = storage.CreateFileWith(archivePath, 0o600, func(file io.Writer) (err error) {
		encryptor, err := newEncryptor(file, recipients)
		if err != nil {
			return err
		}
		compressor := gzip.NewWriter(encryptor)
		writer := archiveWriter{tar.NewWriter(compressor)}
		saved, err = writer.addNode(cfg)
		return errors.Join(err, writer.Close(), compressor.Close(), encryptor.Close())
	})
	if err != nil {
		return err
	}
	saved.hasPredecessors = len(settings.Generations) > 1
	if err := saved.checkCompleteness(cfg, publishedCount, statusErr); err != nil {
		return fmt.Errorf("wrote %s, which holds the identity key but %w", archivePath, err)
	}
	return nil
}

type archiveWriter struct{ *tar.Writer }

func (w archiveWriter) addNode(cfg *config.Config) (saved savedRecord, err error) {
	relocated := *cfg
	// The archive holds no link, so the setting must name the volume.
	if target, err := filepath.EvalSymlinks(cfg.RoundKeyDirectory); err == nil && cfg.Role == config.Keeper && !config.IsInside(target, filepath.Dir(cfg.Path)) {
		relocated.RoundKeyDirectory = target
	}
	err = errors.Join(w.addData(formatName, nil), installed.Open(cfg).WithReadLock(func() error { return visitInstalledFiles(&relocated, w.addMember) }))
	if err != nil || cfg.Role == config.Relay {
		return saved, err
	}
	approvals, err := installed.Open(cfg).LoadApprovals(approval.Measurement)
	if err != nil {
		return saved, err
	}
	saved.usageRound = approvals.Round
	if err := w.addOptionalFiles(cfg); err != nil {
		return saved, err
	}
	saved.names = map[string]bool{}
	for _, directory := range ledger.ListDirectories() {
		corruptNames, err := visitLedgerDirectory(cfg, directory, func(name string, record, payload []byte) error {
			if err := saved.addFile(name, payload); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return w.addData(path.Join(stateDirectory, name), record)
		})
		if err != nil {
			return saved, err
		}
		saved.corruptNames = append(saved.corruptNames, corruptNames...)
	}
	return saved, nil
}

func (w archiveWriter) addOptionalFiles(cfg *config.Config) error {
	err := w.addOptionalFile(config.AuditExportLogName, filepath.Join(filepath.Dir(cfg.Path), config.AuditExportLogName))
	for _, name := range stateFileNames {
		err = errors.Join(err, w.addOptionalFile(path.Join(stateDirectory, name), filepath.Join(cfg.StateDirectory, name)))
	}
	return err
}

// addOptionalFile omits a source that is missing or a link.
func (w archiveWriter) addOptionalFile(name, source string) error {
	if info, err := os.Lstat(source); err == nil && info.Mode().IsRegular() {
		return visitFile(name, source, w.addMember)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// visitLedgerDirectory follows a symbolic link to the directory unless it leads to the node's other state, follows none to
// a file, and skips the files that the node removes meanwhile.
func visitLedgerDirectory(cfg *config.Config, directory string, visit func(name string, record, payload []byte) error) (corruptNames []string, err error) {
	source := filepath.Join(cfg.StateDirectory, directory)
	if info, err := os.Lstat(source); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil && info.Mode()&fs.ModeSymlink != 0 && (config.IsInside(source, cfg.StateDirectory) || config.IsInside(source, cfg.RoundKeyDirectory)) {
		return nil, fmt.Errorf("%s is a link whose target is missing, or among the node's secrets", source)
	}
	entries, err := os.ReadDir(source)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !isLedgerName(entry.Name()) {
			continue
		}
		name := path.Join(directory, entry.Name())
		record, err := os.ReadFile(filepath.Join(source, entry.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		payload, parseErr := storage.ParseRecord(record)
		if errors.Is(err, syscall.EIO) || err == nil && parseErr != nil {
			corruptNames = append(corruptNames, name)
			err = nil
		} else if err == nil {
			err = visit(name, record, payload)
		}
		if err != nil {
			return nil, err
		}
	}
	return corruptNames, nil
}

// isLedgerName reports whether name is a round ID or a digest, as the ledger names its files.
func isLedgerName(name string) bool {
	_, idErr := protocol.ParseRoundID(name)
	digest, digestErr := hex.DecodeString(name)
	return idErr == nil || digestErr == nil && len(digest) == len(codec.Digest{})
}

func (w archiveWriter) addData(name string, data []byte) error {
	return w.addMember(member{name: name, data: data})
}

func (w archiveWriter) addMember(m member) error {
	if err := w.WriteHeader(&tar.Header{Name: m.name, Mode: 0o600, Size: int64(len(m.data)), ModTime: m.modifiedAt, Format: tar.FormatPAX}); err != nil {
		return err
	}
	_, err := w.Write(m.data)
	return err
}

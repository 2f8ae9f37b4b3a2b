package backup

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/storage"
)

// maxMemberBytes bounds one file of an archive. It is several times the result of the largest network.
const maxMemberBytes = 512 << 20

// Restore unpacks a backup into directory, which must be missing or empty, and returns the node's configuration.
// Its files appear only once all are complete. An encrypted backup needs the identity of one of its recipients.
func Restore(archivePath, directory string, identities ...age.Identity) (*config.Config, error) {
	file, err := os.Open(archivePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	archive, err := newDecryptor(file, identities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", archivePath, err)
	}
	undo := storage.PrepareUndo(directory)
	err = storage.CreateDirectory(directory, func(partial string) error {
		if err := extractArchive(archive, partial); err != nil {
			return fmt.Errorf("%s: %w", archivePath, err)
		}
		// loadNode reports an invalid configuration, under its final name.
		if cfg, err := config.Load(filepath.Join(partial, config.FileName)); err == nil {
			return prepareNode(cfg)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	cfg, err := loadNode(directory)
	if err != nil {
		return nil, errors.Join(err, undo())
	}
	return cfg, nil
}

// prepareNode completes and migrates the extracted files.
func prepareNode(cfg *config.Config) (err error) {
	directory := filepath.Dir(cfg.Path)
	if cfg.Role == config.Relay && config.IsInside(cfg.EventSocket, directory) && !config.IsInside(cfg.EventSocket, cfg.StateDirectory) {
		err = os.MkdirAll(filepath.Dir(cfg.EventSocket), 0o755)
	}
	if err != nil {
		return err
	}
	store, err := storage.Open(filepath.Join(directory, stateDirectory))
	if err != nil {
		return err
	}
	err = migrate.Run(cfg, store)
	if err == nil && cfg.Role != config.Relay {
		err = ledger.MarkRestored(store)
	}
	return errors.Join(err, store.Close())
}

func extractArchive(input io.Reader, directory string) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	reader := tar.NewReader(decompressor)
	if header, err := reader.Next(); err != nil || header.Name != formatName {
		return fmt.Errorf("archive does not start with %s", formatName)
	}
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			// The checksum of the archive follows the last member.
			_, err := io.Copy(io.Discard, io.LimitReader(decompressor, maxMemberBytes))
			return err
		}
		if err != nil {
			return err
		}
		if err := extractMember(header, reader, directory); err != nil {
			return err
		}
	}
}

func extractMember(header *tar.Header, content io.Reader, directory string) error {
	name := header.Name
	isLedgerFile := isLedgerName(path.Base(name)) && slices.ContainsFunc(ledger.ListDirectories(), func(ledgerDirectory string) bool {
		return path.Dir(name) == path.Join(stateDirectory, ledgerDirectory)
	})
	isInstalledFile := path.Dir(name) == approvedDirectory ||
		slices.Contains([]string{config.FileName, keyName, networkName, config.MembershipFileName, string(approval.Measurement), string(approval.Roster)}, name) ||
		slices.Contains(relayFileNames, name)
	isStateFile := path.Dir(name) == stateDirectory && slices.Contains(stateFileNames, path.Base(name))
	isAllowedName := fs.ValidPath(name) && (isLedgerFile || isStateFile || isInstalledFile)
	if !isAllowedName || header.Typeflag != tar.TypeReg || header.Size > maxMemberBytes {
		return fmt.Errorf("member %.80q does not belong in a backup", name)
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return writeMember(directory, member{name, data, header.ModTime})
}

// writeMember creates a file below directory.
func writeMember(directory string, m member) error {
	name := m.name
	fileMode, directoryMode := fs.FileMode(0o644), fs.FileMode(0o755)
	if strings.HasPrefix(name, stateDirectory+"/") || name == keyName {
		fileMode, directoryMode = 0o600, 0o700
	}
	target := filepath.Join(directory, name)
	if err := os.MkdirAll(filepath.Dir(target), directoryMode); err != nil {
		return err
	}
	// Releases up to v0.2.0 gave every member the time 0.
	if err := storage.CreateFile(target, m.data, fileMode); err != nil || m.modifiedAt.Unix() <= 0 {
		return err
	}
	return os.Chtimes(target, m.modifiedAt, m.modifiedAt)
}

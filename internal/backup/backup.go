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
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The names in an archive. They follow the default layout of a node's directory.
const (
	formatName        = "kalcount-backup-v1"
	keyName           = "identity.key"
	networkName       = "network.toml"
	approvedDirectory = "approved"
	stateDirectory    = "state"
)

// Create writes the node's backup to archivePath, which must not exist. The node may be running.
func Create(cfg *config.Config, archivePath string) error {
	// Loading also proves that each installed file is what its name says.
	if _, err := config.LoadKey(cfg.IdentityKey); err != nil {
		return err
	}
	if _, err := cfg.LoadSettings(); err != nil {
		return err
	}
	file, err := os.OpenFile(archivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	writer := archiveWriter{tar.NewWriter(compressor)}
	if err := errors.Join(writer.addNode(cfg), writer.Close(), compressor.Close(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(archivePath))
	}
	return nil
}

type archiveWriter struct{ *tar.Writer }

func (w archiveWriter) addNode(cfg *config.Config) error {
	if err := errors.Join(w.addData(formatName, nil), visitInstalledFiles(cfg, w.addData)); err != nil || cfg.Role == config.Relay {
		return err
	}
	for _, directory := range ledger.ListDirectories() {
		if err := w.addLedgerDirectory(path.Join(stateDirectory, directory), filepath.Join(cfg.StateDirectory, directory)); err != nil {
			return err
		}
	}
	return nil
}

// addLedgerDirectory follows no symbolic link, and skips files that the node removes meanwhile.
func (w archiveWriter) addLedgerDirectory(name, source string) error {
	return filepath.WalkDir(source, func(sourcePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && sourcePath != source:
			return fs.SkipDir
		case entry.Type().IsRegular() && isLedgerName(entry.Name()):
			err = visitFile(path.Join(name, entry.Name()), sourcePath, w.addData)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// isLedgerName reports whether name is a round ID or a digest, as the ledger names its files.
func isLedgerName(name string) bool {
	_, idErr := protocol.ParseRoundID(name)
	digest, digestErr := hex.DecodeString(name)
	return idErr == nil || digestErr == nil && len(digest) == len(codec.Digest{})
}

func (w archiveWriter) addData(name string, data []byte) error {
	if err := w.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))}); err != nil {
		return err
	}
	_, err := w.Write(data)
	return err
}

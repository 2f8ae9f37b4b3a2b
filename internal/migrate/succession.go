package migrate

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
)

const (
	// firstCausalRevision exceeds the revision numbers of v0.2.0, which are Unix milliseconds. v0.3.0 has drawn one number
	// above it for each command, and has listed those that the command knew.
	firstCausalRevision = 1 << 50
	// timestampWriter is the element of a version vector that holds the revision of v0.2.0. It is no slot.
	timestampWriter = -1
)

// ImportInstalledFiles converts the files that a collector's commands of an earlier release have written. It only reads the
// state directory, so that a command can call it.
func ImportInstalledFiles(cfg *config.Config) error {
	if cfg.Role == config.Relay {
		return nil
	}
	return installed.Open(cfg).WithLock(func() error { return importSuccession(cfg) })
}

// importSuccession creates the succession.Record. Earlier releases have installed a successor with its first endorsement,
// so one that has this collector's, lacks others and has no round becomes pending.
func importSuccession(cfg *config.Config) error {
	directory := installed.Open(cfg)
	revisionPath := filepath.Join(cfg.ApprovedDirectory, ".revision-network.toml")
	endorsedPath := filepath.Join(cfg.ApprovedDirectory, ".endorsed-network.toml")
	files, err := directory.LoadNetwork()
	if err != nil || files.Chain == nil {
		return err
	}
	revision, err := os.ReadFile(revisionPath)
	hasRevision := err == nil
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if files.Committed == nil {
		if files.Record, err = buildSuccessionRecord(cfg, files.Chain, string(revision), endorsedPath); err != nil {
			return err
		}
		// The revision file, which v0.1.0 lacks, marks the import as unfinished until the chain is written too.
		if err := cmp.Or(config.ReplaceFile(revisionPath, revision), directory.SaveNetworkRecord(files.Record)); err != nil {
			return err
		}
	} else if !hasRevision {
		return nil
	}
	if files.Decision.Endorses(files.Chain.GetLatest()) {
		if err := directory.SaveChain(files.Decision.Chain); err != nil {
			return err
		}
	}
	return removeFiles(cfg.ApprovedDirectory, endorsedPath, revisionPath)
}

func buildSuccessionRecord(cfg *config.Config, chain network.Chain, revision, endorsedPath string) (record succession.Record, _ error) {
	endorsed, err := config.LoadNetwork(endorsedPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	record.Committed = chain.WithEndorsed(endorsed)
	version := succession.VersionVector{}
	for field := range strings.FieldsSeq(revision) {
		if number, _ := strconv.ParseInt(field, 10, 64); number >= firstCausalRevision {
			version[number] = 1
		} else {
			version[timestampWriter] = max(version[timestampWriter], number)
		}
	}
	if len(version) > 0 {
		record.Decision = succession.Decision{Version: version, Chain: chain}
	}
	last := len(chain) - 1
	if last == 0 || record.Committed.IsCommitted(last) {
		return record, nil
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	progress, err := ledger.ReadProgress(installed.Open(cfg).GetState(), chain)
	if err := cmp.Or(keyErr, err); err != nil {
		return record, err
	}
	keeperIndex := chain[last-1].FindKeeper(key.Public())
	if keeperIndex >= 0 && chain[last].HasEndorsement(chain[last-1], 1+keeperIndex) && progress.Descriptor < chain[last].Start {
		record.Decision = succession.Decision{Version: version, Chain: chain[:last], Endorsed: chain[last]}
	}
	return record, nil
}

// removeFiles durably deletes those of paths, all in directory, that exist.
func removeFiles(directory string, paths ...string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return storage.SyncDirectory(directory)
}

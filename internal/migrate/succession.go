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
	"github.com/kalvane/kalcount/internal/succession"
)

const (
	// firstCausalRevision exceeds the revision numbers of v0.2.0, which are Unix milliseconds. v0.3.0 has drawn one number
	// above it for each command, and has listed those that the command knew.
	firstCausalRevision = 1 << 50
	// timestampWriter is the element of a version vector that holds the revision of v0.2.0. It is no slot.
	timestampWriter = -1
)

// importSuccession creates the succession.Record. Earlier releases have installed a successor with its first endorsement,
// so one that has this keeper's, lacks others and has no round becomes pending.
func importSuccession(cfg *config.Config) error {
	directory := installed.Open(cfg)
	return importOnce(cfg, "network.toml", directory.GetNetworkRecordPath(), func(hasRecord bool) error {
		files, err := directory.LoadNetwork()
		if err != nil || files.Generations == nil {
			return err
		}
		if !hasRecord {
			if files.Record, err = buildSuccessionRecord(cfg, files.Generations); err != nil {
				return err
			}
		}
		if err := directory.SaveNetworkRecord(files.Record); err != nil || !files.Decision.Endorses(files.Generations.GetLatest()) {
			return err
		}
		return directory.SaveGenerations(files.Decision.Generations)
	})
}

func buildSuccessionRecord(cfg *config.Config, generations network.Generations) (record succession.Record, _ error) {
	endorsed, err := config.LoadNetwork(filepath.Join(cfg.ApprovedDirectory, ".endorsed-network.toml"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	record.Committed = generations.WithEndorsed(endorsed)
	revision, err := os.ReadFile(filepath.Join(cfg.ApprovedDirectory, ".revision-network.toml"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, err
	}
	version := succession.VersionVector{}
	for field := range strings.FieldsSeq(string(revision)) {
		if number, _ := strconv.ParseInt(field, 10, 64); number >= firstCausalRevision {
			version[number] = 1
		} else {
			version[timestampWriter] = max(version[timestampWriter], number)
		}
	}
	if len(version) > 0 {
		record.Decision = succession.Decision{Version: version, Generations: generations}
	}
	last := len(generations) - 1
	if last == 0 || record.Committed.IsCommitted(last) {
		return record, nil
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	progress, err := ledger.ReadProgress(installed.Open(cfg).GetState(), generations)
	if err := cmp.Or(keyErr, err); err != nil {
		return record, err
	}
	keeperIndex := generations[last-1].FindKeeper(key.Public())
	if keeperIndex >= 0 && generations[last].HasEndorsement(generations[last-1], 1+keeperIndex) && progress.Descriptor < generations[last].Start {
		record.Decision = succession.Decision{Version: version, Generations: generations[:last], Endorsed: generations[last]}
	}
	return record, nil
}

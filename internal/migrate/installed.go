package migrate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

// legacyNamePattern matches the files of approved_directory that only earlier releases write, and the markers of importOnce.
var legacyNamePattern = regexp.MustCompile(
	`^(\d{6,19}|\.(?:log|in-use|restored|revision|baseline|endorsed|importing))-(measurement\.toml|roster\.csv|network\.toml)$`)

// ImportInstalledFiles converts the files that a collector's commands of an earlier release have written. It only reads the
// state directory, so that a command can call it.
func ImportInstalledFiles(cfg *config.Config) error {
	if cfg.Role == config.Relay || isImported(cfg) {
		return nil
	}
	if err := CheckRunningNode(cfg); err != nil {
		return err
	}
	return installed.Open(cfg).WithLock(func() error {
		for _, kind := range approval.Kinds {
			if err := importApprovals(cfg, kind); err != nil {
				return err
			}
		}
		return importSuccession(cfg)
	})
}

// CheckRunningNode fails if an earlier release runs the collector's node of cfg. It would not apply what a command of this one writes.
func CheckRunningNode(cfg *config.Config) error {
	var version int
	if _, err := loadFile(installed.Open(cfg).GetState(), VersionName, &version); cfg.Role == config.Relay || err == nil && version >= CurrentVersion {
		return nil
	}
	if report, err := status.Fetch(context.Background(), cfg); err == nil && report.Version != "" {
		return fmt.Errorf("the node still runs kalcount %s: restart it with this release first", report.Version)
	}
	return nil
}

func isImported(cfg *config.Config) bool {
	directory := installed.Open(cfg)
	records := []string{directory.GetNetworkRecordPath(), directory.GetRecordPath(approval.Measurement), directory.GetRecordPath(approval.Roster)}
	legacyPaths, err := listLegacyPaths(cfg, "")
	return !slices.ContainsFunc(records, installed.IsMissing) && err == nil && len(legacyPaths) == 0
}

// listLegacyPaths returns the files of earlier releases whose names end in suffix.
func listLegacyPaths(cfg *config.Config, suffix string) ([]string, error) {
	return installed.Open(cfg).ListPaths(legacyNamePattern, suffix)
}

// importOnce calls convert if the record at recordPath is missing or an earlier call was interrupted. It then deletes the files
// of earlier releases whose names end in suffix.
func importOnce(cfg *config.Config, suffix, recordPath string, convert func(hasRecord bool) error) error {
	markerPath := filepath.Join(cfg.ApprovedDirectory, ".importing-"+suffix)
	hasRecord := !installed.IsMissing(recordPath)
	if hasRecord && installed.IsMissing(markerPath) {
		return nil
	}
	if err := storage.ReplaceFile(markerPath, nil); err != nil {
		return err
	}
	if err := convert(hasRecord); err != nil {
		return err
	}
	legacyPaths, err := listLegacyPaths(cfg, suffix)
	if err != nil {
		return err
	}
	isMarker := func(path string) bool { return path == markerPath }
	for _, path := range append(slices.DeleteFunc(legacyPaths, isMarker), markerPath) {
		if err := errors.Join(os.Remove(path), storage.SyncDirectory(cfg.ApprovedDirectory)); err != nil {
			return err
		}
	}
	return nil
}

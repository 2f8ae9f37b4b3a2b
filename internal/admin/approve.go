package admin

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MaxInputBytes bounds a file that an operator command reads whole. It admits the largest roster.
const MaxInputBytes = roster.MaxFileBytes

// approval is a collector's latest approved file of each kind. Either is nil until its first approval.
type approval struct {
	measurement *measurement.Measurement
	roster      *roster.Roster
}

// Approve writes what the measurement (*.toml) or roster at path changes, and unless isDryRun is set, makes it
// the collector's latest approval. It refuses a file with which no round could be published, or a total could wrap.
func Approve(output io.Writer, cfg *config.Config, path string, isDryRun bool) error {
	// The text that is compared is the text that is stored.
	text, err := textfile.Read(path, MaxInputBytes)
	if err != nil {
		return err
	}
	kind, firstPath := config.RosterKind, cfg.Roster
	if strings.EqualFold(filepath.Ext(path), ".toml") {
		kind, firstPath = config.MeasurementKind, cfg.Measurement
	}
	before, err := loadLatestApproval(output, cfg, kind)
	if err != nil {
		return err
	}
	after := before
	if kind == config.MeasurementKind {
		after.measurement, err = measurement.Parse(path, text)
	} else {
		after.roster, err = roster.Parse(path, text)
		text = roster.RemoveFollowRecord(text)
	}
	if err != nil {
		return err
	}
	if err := after.check(kind); err != nil {
		return fmt.Errorf("%s is not approved: %w", path, err)
	}
	isFollowed := false
	if kind == config.RosterKind && before.roster != nil {
		// A person's approval becomes the baseline, so it covers every change that no person has seen.
		if before.roster, isFollowed, err = findReviewedRoster(output, cfg); err != nil {
			return err
		}
	}
	isChanged, err := compareApprovals(output, kind, before, after)
	switch {
	case err != nil:
		return err
	case !isChanged && !isFollowed:
		fmt.Fprintf(output, "%s is the latest approval already.\n", path)
		if isDryRun {
			return nil
		}
		// The collector's other nodes may have another one.
		return cfg.InstallShared(kind, func() error { return nil })
	case isDryRun:
		fmt.Fprintln(output, "Nothing was approved (dry run).")
		return nil
	}
	storedPath := firstPath
	err = cfg.InstallShared(kind, func() (err error) {
		if isMissing(firstPath) {
			return config.ReplaceFile(firstPath, text)
		}
		storedPath, err = cfg.AddApproved(kind, text)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Approved as %s. Rounds use it once every collector has approved it; no restart is needed.\n", storedPath)
	return nil
}

// check returns why a, in which the file of changedKind is new, must not be approved.
func (a approval) check(changedKind config.Kind) error {
	if a.measurement != nil && a.roster != nil {
		if _, err := privacy.Calibrate(a.measurement, a.roster); err != nil {
			return err
		}
	}
	if changedKind == config.MeasurementKind {
		return a.measurement.CheckCounterRange()
	}
	return nil
}

func compareApprovals(output io.Writer, kind config.Kind, before, after approval) (isChanged bool, err error) {
	switch {
	case kind == config.MeasurementKind:
		if before.measurement != nil && before.measurement.ComputeDigest() == after.measurement.ComputeDigest() {
			return false, nil
		}
		return true, compareMeasurements(output, before.measurement, after.measurement)
	case before.roster == nil:
		fmt.Fprintf(output, "First roster: %s\n", summarizeRoster(after.roster))
	case before.roster.ComputeDigest() == after.roster.ComputeDigest():
		return false, nil
	default:
		CompareRosters(output, before.roster, after.roster)
	}
	return true, nil
}

// loadLatestApproval omits an invalid measurement that a new one is about to supersede.
func loadLatestApproval(output io.Writer, cfg *config.Config, changedKind config.Kind) (latest approval, err error) {
	latest.measurement, err = loadLatest(cfg, config.MeasurementKind, func(path string) (*measurement.Measurement, error) {
		loaded, err := measurement.Load(path)
		if err != nil && changedKind == config.MeasurementKind {
			fmt.Fprintf(output, "The previous approval cannot be compared: %v\n", err)
			return nil, nil
		}
		return loaded, err
	})
	if err != nil {
		return latest, err
	}
	latest.roster, err = loadLatest(cfg, config.RosterKind, roster.Load)
	return latest, err
}

// loadLatest returns nil if the collector has approved no file of this kind.
func loadLatest[Content any](cfg *config.Config, kind config.Kind, load func(string) (*Content, error)) (*Content, error) {
	paths, err := cfg.ListApproved(kind)
	switch {
	case err != nil:
		return nil, err
	case !isMissing(paths[0]):
		return load(paths[len(paths)-1])
	case len(paths) > 1:
		return nil, fmt.Errorf("%s is missing, but later approvals exist: restore it", paths[0])
	}
	return nil, nil
}

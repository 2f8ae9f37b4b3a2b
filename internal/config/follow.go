package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// BaselineFileName is the file in the approved directory that keeps the last roster that a person approved, while the
// latest approval is a followed one.
const BaselineFileName = ".baseline-roster.csv"

const (
	defaultFollowInterval = 10 * time.Minute
	minFollowInterval     = time.Second
)

// FollowRoster is the table [follow_roster]. The limits are those of roster.ChangeLimits, and have no defaults.
type FollowRoster struct {
	// Source is an HTTP or HTTPS URL, or a path, which stays relative so that the node's directory can move.
	Source       string             `toml:"source"`
	PublicKey    identity.PublicKey `toml:"public_key"`
	PollInterval textfile.Duration  `toml:"poll_interval,omitempty"`

	MaxAddedFraction       *float64 `toml:"max_added_fraction"`
	MaxRemovedFraction     *float64 `toml:"max_removed_fraction"`
	MaxChangedFraction     *float64 `toml:"max_changed_fraction"`
	MaxNewOperatorFraction *float64 `toml:"max_new_operator_fraction"`
	MaxMovedWeightFraction *float64 `toml:"max_moved_weight_fraction"`
}

// resolve is Config.resolve for the table.
func (f *FollowRoster) resolve() (key string, err error) {
	errMissing := errors.New("is missing")
	f.PollInterval.Duration = cmp.Or(f.PollInterval.Duration, defaultFollowInterval)
	switch parsed, err := url.Parse(f.Source); {
	case f.Source == "":
		return "source", errMissing
	case f.HasURL() && (err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == ""):
		return "source", errors.New("is neither a path nor an http or https URL")
	case f.PublicKey == identity.PublicKey{}:
		return "public_key", errMissing
	case f.PollInterval.Duration < minFollowInterval:
		return "poll_interval", fmt.Errorf("is %s, expected at least %s", f.PollInterval, minFollowInterval)
	}
	for _, limit := range []struct {
		key   string
		value *float64
	}{
		{"max_added_fraction", f.MaxAddedFraction}, {"max_removed_fraction", f.MaxRemovedFraction}, {"max_changed_fraction", f.MaxChangedFraction},
		{"max_new_operator_fraction", f.MaxNewOperatorFraction}, {"max_moved_weight_fraction", f.MaxMovedWeightFraction},
	} {
		if limit.value == nil {
			return limit.key, errMissing
		}
		if isInRange := *limit.value >= 0 && *limit.value <= 1; !isInRange {
			return limit.key, fmt.Errorf("is %g, expected a fraction from 0 to 1", *limit.value)
		}
	}
	return "", nil
}

// HasURL reports whether Source is a URL.
func (f *FollowRoster) HasURL() bool { return strings.Contains(f.Source, "://") }

// GetLimits returns the limits of a table that Load has validated.
func (f *FollowRoster) GetLimits() roster.ChangeLimits {
	return roster.ChangeLimits{
		Added: *f.MaxAddedFraction, Removed: *f.MaxRemovedFraction, Changed: *f.MaxChangedFraction,
		NewOperators: *f.MaxNewOperatorFraction, MovedWeight: *f.MaxMovedWeightFraction,
	}
}

// GetRosterSourcePath returns the absolute path of a FollowRoster.Source that is no URL.
func (c *Config) GetRosterSourcePath() string {
	path, _ := c.resolvePath(c.FollowRoster.Source)
	return path
}

// GetBaselinePath returns the path of BaselineFileName.
func (c *Config) GetBaselinePath() string {
	return filepath.Join(c.ApprovedDirectory, BaselineFileName)
}

// LatestRoster is a collector's latest approved roster, with its origin.
type LatestRoster struct {
	*roster.Roster
	Text []byte
	// Record is nil if a person approved the roster.
	Record *roster.FollowRecord
	// Time is when a followed roster was signed, or when a person approved it. No roster that was signed by then is
	// followed.
	Time time.Time
	// Version is that of its entry in Log.
	Version int64
	Log     *ApprovalLog
}

// LoadLatestRoster reads the latest approved roster.
func (c *Config) LoadLatestRoster() (*LatestRoster, error) {
	log, err := c.LoadApprovalLog(RosterKind)
	if err != nil {
		return nil, err
	}
	stored := log.GetLatest()
	if stored == nil {
		return nil, fmt.Errorf("%s: %w", c.Roster, os.ErrNotExist)
	}
	writeTime, statErr := getWriteTime(stored.Path)
	revision, err := c.LoadRevision(RosterKind)
	if err := cmp.Or(stored.Err, statErr, err); err != nil {
		return nil, err
	}
	latest := &LatestRoster{
		Roster: stored.GetContent().(*roster.Roster), Text: stored.Text, Record: roster.ParseFollowRecord(stored.Text),
		Time: writeTime, Version: stored.Entry.Version, Log: log,
	}
	// Each is an upper bound: a copy has a later modification time, and the clock of the command may have been ahead.
	commandTime := time.UnixMicro(stored.Entry.Version)
	if stored.Entry.Origin == approval.Imported {
		commandTime = time.UnixMilli(revision)
	}
	if latest.Record != nil {
		latest.Time = latest.Record.SignedAt
	} else if commandTime.UnixMicro() >= approval.MinVersion && commandTime.Before(latest.Time) {
		latest.Time = commandTime
	}
	// A person's approval prevails over each roster that a node has followed without knowing it, whatever the clock of
	// the command was.
	for _, entry := range log.Entries {
		signedAt := time.Unix(0, entry.SignedAt)
		// The storing of a later roster without a text was interrupted, and it can be followed again.
		if signedAt.After(latest.Time) && (entry.Origin != approval.Followed || log.paths[entry.Version] != "" || !log.Entries.IsLater(entry, stored.Entry)) {
			latest.Time = signedAt
		}
	}
	return latest, nil
}

// getWriteTime returns an upper bound for the time at which a file was written. An archive can give it a modification time
// at the epoch, but no change time.
func getWriteTime(path string) (time.Time, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return time.Time{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if modifiedAt := time.Unix(stat.Mtim.Unix()); modifiedAt.UnixMicro() >= approval.MinVersion {
		return modifiedAt, nil
	}
	return time.Unix(stat.Ctim.Unix()), nil
}

// LoadBaseline returns the roster that record names as its baseline.
func (c *Config) LoadBaseline(record *roster.FollowRecord) (*roster.Roster, error) {
	baseline, err := roster.Load(c.GetBaselinePath())
	if err == nil && baseline.ComputeDigest() != record.Baseline {
		err = fmt.Errorf("%s has the digest %.12s, expected %.12s", c.GetBaselinePath(), baseline.ComputeDigest(), record.Baseline)
	}
	if err != nil {
		return nil, fmt.Errorf("the last roster that a person approved is unknown: %w", err)
	}
	return baseline, nil
}

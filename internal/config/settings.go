package config

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

// Kind is the kind of an installed file. Its value is the default name, which in an approval follows the version.
type Kind string

// The values of Kind.
const (
	MeasurementKind Kind = "measurement.toml"
	RosterKind      Kind = "roster.csv"
	NetworkKind     Kind = "network.toml"
)

// ApprovedKinds lists the kinds that have an ApprovalLog.
var ApprovedKinds = []Kind{MeasurementKind, RosterKind}

// maxFingerprintedCount is the number of latest texts in which a node notices an edit.
const maxFingerprintedCount = 6 * MaxApprovedCount

// GetCommand returns the command that installs a file of this kind.
func (k Kind) GetCommand() string {
	if k == NetworkKind {
		return "kalcount network install"
	}
	return "kalcount approve"
}

// AddApprovals adds the file in use and the approvals in force. Only the latest approval must be valid, so that
// approving a corrected file is enough.
func (c *Config) AddApprovals(settings *node.Settings, kind Kind) error {
	log, err := c.LoadApprovalLog(kind)
	if err != nil {
		return err
	}
	usage, err := log.loadUsage()
	if err != nil {
		return err
	}
	if latest := log.GetLatest(); latest == nil {
		return fmt.Errorf("%s: %w (%s creates it)", c.getFirstPath(kind), fs.ErrNotExist, kind.GetCommand())
	} else if latest.Err != nil {
		return latest.Err
	}
	if usage.Measurement != nil {
		settings.Measurements, settings.FirstMeasurementRound = append(settings.Measurements, node.ApproveMeasurement(usage.Measurement)), usage.Round
	} else if usage.Roster != nil {
		settings.Rosters, settings.FirstRosterRound = append(settings.Rosters, node.ApproveRoster(usage.Roster)), usage.Round
	} else if kind == RosterKind {
		settings.UnknownRosterRound = usage.Round
	}
	settings.Retired = append(settings.Retired, log.Entries.ListReplaced(usage.Digest, newVersionSet(usage.Retired))...)
	for _, approval := range log.listPending(usage) {
		switch content := approval.GetContent().(type) {
		case *measurement.Measurement:
			settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(content))
		case *roster.Roster:
			settings.Rosters = append(settings.Rosters, node.ApproveRoster(content))
		}
	}
	return nil
}

// ApplyWithdrawals returns a copy of previous without the files that have been withdrawn since. It is for a node that
// cannot load its settings, so it ignores every error, and keeps a list that would become empty.
func (c *Config) ApplyWithdrawals(previous *node.Settings) *node.Settings {
	isWithdrawn := map[codec.Digest]bool{}
	for _, kind := range ApprovedKinds {
		if log, err := c.LoadApprovalLog(kind); err == nil {
			for _, stored := range log.Files {
				isWithdrawn[stored.Digest] = stored.file.IsWithdrawn
			}
		}
	}
	settings := *previous
	settings.Measurements = removeWithdrawn(previous.Measurements, previous.FirstMeasurementRound != 0, isWithdrawn)
	settings.Rosters = removeWithdrawn(previous.Rosters, previous.FirstRosterRound != 0, isWithdrawn)
	return &settings
}

func removeWithdrawn[File any](files []node.Approved[File], isFirstInUse bool, isWithdrawn map[codec.Digest]bool) (kept []node.Approved[File]) {
	for index, file := range files {
		if index == 0 && isFirstInUse || !isWithdrawn[file.Digest] {
			kept = append(kept, file)
		}
	}
	if len(kept) == 0 {
		return files
	}
	return kept
}

// FingerprintSettings returns a value that changes when a file that LoadSettings or LoadRevision reads does. It reads no
// file that is larger than a revision.
func (c *Config) FingerprintSettings() string {
	var fingerprint strings.Builder
	paths := []string{c.Network}
	if c.Role != Relay {
		paths = append(paths, c.Membership, filepath.Join(c.ApprovedDirectory, ".succession"))
		for _, kind := range ApprovedKinds {
			importedPaths, versions, err := c.listApprovalFiles(kind)
			_, importedPaths = splitImported(importedPaths)
			fmt.Fprintln(&fingerprint, len(versions), err)
			paths = append(append(paths, importedPaths...), c.GetLogPath(kind), c.GetUsagePath(kind))
			for _, version := range versions[max(len(versions)-maxFingerprintedCount, 0):] {
				paths = append(paths, c.getApprovalPath(kind, version))
			}
		}
	}
	for _, path := range paths {
		fmt.Fprintln(&fingerprint, path, fingerprintFile(path))
	}
	return fingerprint.String()
}

// fingerprintFile includes the inode and the change time, because tools can set the modification time.
func fingerprintFile(path string) string {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return err.Error()
	}
	return fmt.Sprint(stat.Dev, stat.Ino, stat.Size, stat.Mtim, stat.Ctim, stat.Mode)
}

package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// usageRecord holds the file of one kind that rounds use, and its position in the approval log. It is outside the state
// directory, so that neither the loss of that directory nor a restore loses the file or approves a retired one again.
type usageRecord struct {
	Round protocol.RoundID `cbor:"round"`
	// Digest is not stored, because a later release may compute another.
	Digest codec.Digest `cbor:"-"`
	// One of Measurement and Roster is set.
	Measurement *measurement.Measurement `cbor:"measurement,omitempty"`
	Roster      *roster.Roster           `cbor:"roster,omitempty"`
	// The approvals before RetiredVersion are retired. So is that one while it has RetiredDigest, which an edit of the
	// first approval changes, or a release that reads a file differently.
	RetiredVersion int64        `cbor:"retired_version"`
	RetiredDigest  codec.Digest `cbor:"retired_digest"`
}

func (u *usageRecord) retires(approval *Approval) bool {
	return u != nil && (approval.Version < u.RetiredVersion || approval.Version == u.RetiredVersion && approval.Digest == u.RetiredDigest)
}

// GetUsagePath returns the path of the record of the file in use, which exists from the collector's first round on.
func (c *Config) GetUsagePath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".in-use-"+string(kind))
}

// loadUsage returns nil if the record is missing or corrupt. A running node then writes it again.
func (c *Config) loadUsage(kind Kind) (*usageRecord, error) {
	usage := new(usageRecord)
	if isFound, err := loadRecord(c.GetUsagePath(kind), usage); !isFound {
		return nil, err
	}
	if kind == MeasurementKind {
		usage.Digest = usage.Measurement.ComputeDigest()
	} else {
		usage.Digest = usage.Roster.ComputeDigest()
	}
	return usage, nil
}

// loadRecord decodes a checksummed file that a node has written. A corrupt file counts as missing.
func loadRecord(path string, value any) (isFound bool, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = storage.ParseRecord(data)
	}
	if err == nil {
		err = codec.Decode(data, value)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

func saveRecord(path string, value any) error {
	return ReplaceFiles(File{path, storage.AppendRecord(nil, codec.Encode(value)), true})
}

func (c *Config) getRestoredVersionPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".restored-"+string(kind))
}

// RecordRestore stores where each approval log of a restored collector ends, for RecordUsage.
func (c *Config) RecordRestore() error {
	for _, kind := range ApprovedKinds {
		versions, err := c.listVersions(kind)
		if err == nil && len(versions) > 0 {
			err = saveRecord(c.getRestoredVersionPath(kind), slices.Max(versions))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// RecordUsage stores that rounds use content from round on, which retires the earlier approvals. isRestored is set if the
// node has read content from its state directory, and not from a descriptor.
func (c *Config) RecordUsage(kind Kind, content Content, round protocol.RoundID, isRestored bool) error {
	usage := &usageRecord{Round: round, Digest: content.ComputeDigest()}
	usage.Measurement, _ = content.(*measurement.Measurement)
	usage.Roster, _ = content.(*roster.Roster)
	return c.TryWithLock(func() error {
		previous, err := c.loadUsage(kind)
		if err != nil || previous != nil && previous.Digest == usage.Digest {
			return err
		}
		log, err := c.LoadApprovalLog(kind)
		if err != nil || len(log.Window) == 0 {
			return err
		}
		approval := log.findApproval(previous, func(approval *Approval) bool { return approval.Digest == usage.Digest })
		if approval == nil && usage.Measurement != nil {
			approval = log.findApproval(previous, func(approval *Approval) bool {
				other, isValid := approval.GetContent().(*measurement.Measurement)
				return isValid && computeDeclaredDigest(other) == computeDeclaredDigest(usage.Measurement)
			})
		}
		var restoredVersion int64
		if _, err := loadRecord(c.getRestoredVersionPath(kind), &restoredVersion); err != nil {
			return err
		}
		switch {
		case approval != nil:
			usage.RetiredVersion, usage.RetiredDigest = approval.Version, usage.Digest
		case previous == nil && isRestored:
			// This release refuses the file in use, and the latest approval is its correction.
			usage.RetiredVersion = log.GetLatest().Version
		default:
			if previous != nil {
				usage.RetiredVersion, usage.RetiredDigest = previous.RetiredVersion, previous.RetiredDigest
			}
			// A backup precedes the approval of the file in use, but an approval after the restore may follow it.
			for _, approval := range log.Window {
				isFromBackup := restoredVersion > 0 && (approval.Version <= restoredVersion || !approval.HasTimedName)
				if (isFromBackup || previous == nil && !approval.HasTimedName) && !previous.retires(approval) {
					usage.RetiredVersion, usage.RetiredDigest = approval.Version, approval.Digest
				}
			}
		}
		return saveRecord(c.GetUsagePath(kind), usage)
	})
}

// computeDeclaredDigest omits rejected_events, whose default bound differs between releases.
func computeDeclaredDigest(m *measurement.Measurement) codec.Digest {
	declared := *m
	declared.Statistics = slices.DeleteFunc(slices.Clone(m.Statistics), func(s measurement.Statistic) bool { return s.Name == measurement.RejectedEventsName })
	return declared.ComputeDigest()
}

// findApproval returns the earliest match in the window, or else the latest one before it, or nil. It skips the
// approvals that usage retires.
func (l *ApprovalLog) findApproval(usage *usageRecord, isMatch func(*Approval) bool) *Approval {
	for _, approval := range l.Window {
		if !usage.retires(approval) && isMatch(approval) {
			return approval
		}
	}
	for _, approval := range slices.Backward(l.older) {
		if candidate := *approval; !usage.retires(approval) && candidate.read() == nil && !usage.retires(&candidate) && isMatch(&candidate) {
			return &candidate
		}
	}
	return nil
}

// listInForce returns the approvals that count besides the file in use, oldest first, and the digests of retired files.
func (l *ApprovalLog) listInForce(usage *usageRecord) (inForce []*Approval, retired []codec.Digest) {
	for _, approval := range l.Window {
		switch {
		case usage.retires(approval):
			retired = append(retired, approval.Digest)
		case approval.IsVoid || approval.Err != nil:
		case usage != nil && approval.Digest == usage.Digest:
			inForce = nil
		default:
			// Only a file's latest approval counts, also if that is withdrawn.
			inForce = slices.DeleteFunc(inForce, func(earlier *Approval) bool { return earlier.Digest == approval.Digest })
			if !approval.IsWithdrawn && approval.age < MaxApprovedCount {
				inForce = append(inForce, approval)
			}
		}
	}
	// A file that was approved again is not retired, even if that approval is withdrawn.
	return inForce, slices.DeleteFunc(retired, func(digest codec.Digest) bool {
		return slices.ContainsFunc(l.Window, func(approval *Approval) bool { return approval.Digest == digest && !usage.retires(approval) })
	})
}

// ListPending returns the approvals that count besides the file in use, oldest first.
func (l *ApprovalLog) ListPending() ([]*Approval, error) {
	usage, err := l.config.loadUsage(l.kind)
	inForce, _ := l.listInForce(usage)
	return inForce, err
}

// IsLatestInForce reports whether rounds use the latest approval or may yet use it.
func (l *ApprovalLog) IsLatestInForce() (bool, error) {
	usage, err := l.config.loadUsage(l.kind)
	latest := l.GetLatest()
	return latest != nil && (!usage.retires(latest) || usage.Digest == latest.Digest), err
}

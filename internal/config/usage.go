package config

import (
	"cmp"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// Every round that a collector has signed retires the approvals before that of its file. A node applies each such round,
// in order: at its start those that it has missed, and then each as it is described. So a restored node, or one with an
// old disk, retires what a running one has retired. See journal/bugs/restore-revives-retired-approval.md.

// Usage says that a round has used a file.
type Usage struct {
	Round  protocol.RoundID
	Digest codec.Digest
	// Content is nil for a roster that the ledger lacks.
	Content Content
	// RoundDuration is needed only by ReplayUsage.
	RoundDuration time.Duration
}

// usageRecord holds the outcome of applying the rounds up to Round. It is outside the state directory, so that backups
// hold it, and the loss of that directory does not lose the file in use.
type usageRecord struct {
	Round protocol.RoundID `cbor:"round"`
	// Digest is not stored, because a later release may compute another. It is zero unless one of Measurement and Roster
	// is set.
	Digest      codec.Digest             `cbor:"-"`
	Measurement *measurement.Measurement `cbor:"measurement,omitempty"`
	Roster      *roster.Roster           `cbor:"roster,omitempty"`
	// UnknownDigest is that of a roster in use whose content the node lacks.
	UnknownDigest codec.Digest `cbor:"unknown_digest"`
	// Retired holds the versions of the retired entries of the log.
	Retired []int64 `cbor:"retired"`
	// Missed is set if the log lacked the approval of the latest round's file.
	Missed *missedApproval `cbor:"missed,omitempty"`
}

// missedApproval dates the entries that siblings supply while the log lacks the approval of the file in use.
type missedApproval struct {
	// PreviousRound is the latest that may have used another file.
	PreviousRound protocol.RoundID `cbor:"previous_round"`
	// Later holds the versions of the entries that count as later than that approval.
	Later []int64 `cbor:"later"`
}

// precedes reports whether entry counts as later than the missed approval.
func (m *missedApproval) precedes(entry approval.Entry) bool {
	return protocol.RoundID(entry.Round) > m.PreviousRound || slices.Contains(m.Later, entry.Version)
}

func (u *usageRecord) setContent(content Content) {
	u.Measurement, _ = content.(*measurement.Measurement)
	u.Roster, _ = content.(*roster.Roster)
	if u.Digest = (codec.Digest{}); content != nil {
		u.Digest = content.ComputeDigest()
	}
}

// retirePending advances the record to round, whose approval the log lacks, and retires what may precede that, except for the
// file in use.
func (u *usageRecord) retirePending(log *ApprovalLog, round protocol.RoundID, laterVersions []int64) {
	isRetired := log.findRetired(u)
	u.Retired, u.Missed, u.Round = nil, &missedApproval{u.Round, laterVersions}, max(u.Round, round)
	for _, entry := range log.Entries {
		if isRetired[entry.Version] || entry.Digest != u.Digest && !u.Missed.precedes(entry) {
			u.Retired = append(u.Retired, entry.Version)
		}
	}
}

func newVersionSet(versions []int64) map[int64]bool {
	set := map[int64]bool{}
	for _, version := range versions {
		set[version] = true
	}
	return set
}

// GetUsagePath returns the path of the record of the file in use, which exists from the node's first start on.
func (c *Config) GetUsagePath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".in-use-"+string(kind))
}

// loadUsage returns the zero record if the file is missing or corrupt.
func (c *Config) loadUsage(kind Kind) (usage *usageRecord, isFound bool, err error) {
	usage = new(usageRecord)
	if isFound, err = loadRecord(c.GetUsagePath(kind), usage); usage.Measurement != nil {
		usage.setContent(usage.Measurement)
	} else if usage.Roster != nil {
		usage.setContent(usage.Roster)
	}
	return usage, isFound, err
}

// loadUsage is Config.loadUsage, with the content of the roster in use if the log has got that since.
func (l *ApprovalLog) loadUsage() (*usageRecord, error) {
	record, _, err := l.config.loadUsage(l.kind)
	for _, stored := range l.Files {
		if stored.Digest == record.UnknownDigest && record.Digest == (codec.Digest{}) {
			record.setContent(stored.GetContent())
		}
	}
	return record, err
}

// LoadRosterInUse returns the roster in use, or nil, and in that case the digest that the node lacks, or zero.
func (l *ApprovalLog) LoadRosterInUse() (inUse *roster.Roster, unknownDigest codec.Digest, err error) {
	record, err := l.loadUsage()
	if record.Digest != (codec.Digest{}) {
		return record.Roster, unknownDigest, err
	}
	return nil, record.UnknownDigest, err
}

// LoadContentInUse returns the file in use, or nil.
func (l *ApprovalLog) LoadContentInUse() (Content, error) {
	record, err := l.loadUsage()
	if record.Measurement != nil {
		return record.Measurement, err
	} else if record.Roster != nil {
		return record.Roster, err
	}
	return nil, err
}

// SupplyRosterInUse stores content if it is the roster in use that the node lacks. The caller holds the lock.
func (c *Config) SupplyRosterInUse(content Content) error {
	record, _, err := c.loadUsage(RosterKind)
	if err != nil || record.Roster != nil || record.UnknownDigest != content.ComputeDigest() {
		return err
	}
	record.setContent(content)
	return ReplaceFiles(formatRecord(c.GetUsagePath(RosterKind), record))
}

// LoadUsageRound returns the round up to which the node has applied the rounds, or 0 before the first one.
func (c *Config) LoadUsageRound(kind Kind) (protocol.RoundID, error) {
	usage, _, err := c.loadUsage(kind)
	return usage.Round, err
}

// GetRestoredPath returns the path of the versions that this node has approved since a restore. It exists until ReplayUsage.
func (c *Config) GetRestoredPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".restored-"+string(kind))
}

// RecordRestore lets ReplayUsage tell the backup's approvals from later ones.
func (c *Config) RecordRestore() error {
	for _, kind := range ApprovedKinds {
		if err := cmp.Or(createReadableDirectory(c.ApprovedDirectory), ReplaceFiles(formatRecord(c.GetRestoredPath(kind), []int64{}))); err != nil {
			return err
		}
	}
	return nil
}

// changeUsage calls change under the lock, and stores the record if change says so.
func (c *Config) changeUsage(kind Kind, change func(log *ApprovalLog, record *usageRecord, isFound bool) (isChanged bool)) error {
	return c.TryWithLock(func() error {
		log, logErr := c.LoadApprovalLog(kind)
		record, isFound, err := c.loadUsage(kind)
		if err := errors.Join(logErr, err); err != nil || !change(log, record, isFound) {
			return err
		}
		return ReplaceFiles(formatRecord(c.GetUsagePath(kind), record))
	})
}

// InitializeUsage creates a missing record from stored, the latest round in the state directory, or the zero value. It must
// precede the fetching of rounds. The log of a node without a record, as from v0.2.0, is as new as that directory.
func (c *Config) InitializeUsage(kind Kind, stored Usage) error {
	if _, isFound, err := c.loadUsage(kind); isFound || err != nil {
		return err
	}
	return c.changeUsage(kind, func(log *ApprovalLog, record *usageRecord, _ bool) bool {
		log.initializeRecord(record, stored)
		return true
	})
}

func (l *ApprovalLog) initializeRecord(record *usageRecord, stored Usage) {
	if record.Round = stored.Round; stored.Digest == (codec.Digest{}) {
		return
	}
	// If this release refuses the file in use, the latest approval is its correction.
	var laterVersions []int64
	if l.hasOlderFile(stored) {
		laterVersions = l.ListVersions()
	} else if latest := l.GetLatest(); latest != nil {
		laterVersions = append(laterVersions, latest.Entry.Version)
	}
	l.applyUsage(record, stored, laterVersions)
	record.Missed = nil
}

// ReadOlderFiles yields the readable files that precede the whole log, as long as InitializeUsage may need them.
func (l *ApprovalLog) ReadOlderFiles(yield func(*Approval) bool) {
	if _, isFound, _ := l.config.loadUsage(l.kind); isFound {
		return
	}
	for _, path := range l.olderPaths {
		if older, err := readApproval(l.kind, path); err == nil && !yield(older) {
			return
		}
	}
}

// hasOlderFile reports whether one of ReadOlderFiles approves the file of usage.
func (l *ApprovalLog) hasOlderFile(usage Usage) bool {
	for older := range l.ReadOlderFiles {
		if older.Digest == usage.Digest || hasEqualDeclarations(older, usage.Content) {
			return true
		}
	}
	return false
}

// ReplayUsage applies the rounds that the node has missed, oldest first. startVersions lists the log as of the node's start:
// a roster that has been followed since is what the maintainers publish now, and so follows those rounds' approvals.
func (c *Config) ReplayUsage(kind Kind, missed []Usage, startVersions []int64) error {
	var laterVersions []int64
	isRestored, err := loadRecord(c.GetRestoredPath(kind), &laterVersions)
	if err == nil && len(missed) > 0 {
		err = c.changeUsage(kind, func(log *ApprovalLog, record *usageRecord, _ bool) bool {
			isAtStart := newVersionSet(startVersions)
			for _, entry := range log.Entries {
				if entry.Origin == approval.Followed && !isAtStart[entry.Version] {
					laterVersions = append(laterVersions, entry.Version)
				}
			}
			for _, usage := range missed {
				// An operator repeats the commands since the backup, but not the followed approvals that have retired them.
				if inUse := cmp.Or(record.Digest, record.UnknownDigest); kind == RosterKind && c.FollowRoster != nil && usage.Digest != inUse {
					laterVersions = log.excludeCommands(laterVersions, inUse)
				}
				// As in the ledger, a descriptor that was withheld brings back no retired file. It was signed before that of the file
				// in use, and so is at most MaxRoundsAhead later. An old disk may instead lack the approval that has brought the
				// file back, and withdrawn the others.
				mayBeWithheld := usage.Round.Time().Sub(record.Round.Time()) <= protocol.MaxRoundsAhead*usage.RoundDuration
				if !isRestored && mayBeWithheld && slices.Contains(log.Entries.ListReplaced(record.Digest, newVersionSet(record.Retired)), usage.Digest) {
					record.retirePending(log, usage.Round, laterVersions)
				} else {
					log.applyUsage(record, usage, laterVersions)
				}
			}
			return true
		})
	}
	if err != nil || !isRestored {
		return err
	}
	return errors.Join(os.Remove(c.GetRestoredPath(kind)), storage.SyncDirectory(c.ApprovedDirectory))
}

// excludeCommands returns a copy of versions without those of the commands that approve the file with the given digest.
func (l *ApprovalLog) excludeCommands(versions []int64, digest codec.Digest) []int64 {
	return slices.DeleteFunc(slices.Clone(versions), func(version int64) bool {
		return slices.ContainsFunc(l.Entries, func(entry approval.Entry) bool {
			return entry.Version == version && entry.Origin == approval.Command && entry.Digest == digest
		})
	})
}

// RecordUsage applies a round that has just been described.
func (c *Config) RecordUsage(kind Kind, content Content, round protocol.RoundID) error {
	usage := Usage{Round: round, Digest: content.ComputeDigest(), Content: content}
	return c.changeUsage(kind, func(log *ApprovalLog, record *usageRecord, _ bool) bool {
		if usage.Digest == record.Digest || round < record.Round {
			return false
		}
		// Any earlier round may have used the previous file.
		record.Round = max(record.Round, round-1)
		log.applyUsage(record, usage, nil)
		return true
	})
}

// applyUsage makes the file of usage the one in use. If the log lacks its approval, that followed every entry but
// laterVersions.
func (l *ApprovalLog) applyUsage(record *usageRecord, usage Usage, laterVersions []int64) {
	previousRound := record.Round
	if record.Round = max(record.Round, usage.Round); usage.Digest == record.Digest {
		return
	} else if usage.Digest == record.UnknownDigest {
		record.setContent(usage.Content)
		return
	}
	isRetired, content := l.findRetired(record), usage.Content
	versions, isApproved := l.Entries.ListRetired(l.resolveDigest(usage.Digest, usage.Content, isRetired), isRetired)
	for _, stored := range slices.Concat(l.Files, l.Imported) {
		if content == nil && stored.Digest == usage.Digest {
			content = stored.GetContent()
		}
	}
	missed, isListed := &missedApproval{previousRound, laterVersions}, newVersionSet(versions)
	for _, entry := range l.Entries {
		isRetired[entry.Version] = isRetired[entry.Version] || isListed[entry.Version] && (isApproved || !missed.precedes(entry))
	}
	record.Retired = nil
	for _, entry := range l.Entries {
		if isRetired[entry.Version] {
			record.Retired = append(record.Retired, entry.Version)
		}
	}
	if record.Missed = nil; !isApproved {
		record.Missed = missed
	}
	record.setContent(content)
	if record.UnknownDigest = (codec.Digest{}); content == nil {
		record.UnknownDigest = usage.Digest
	}
}

// resolveDigest returns the digest under which an entry that is not retired approves content, or else digest, which is that
// of content. They differ if an earlier release has parsed content. content may be nil.
func (l *ApprovalLog) resolveDigest(digest codec.Digest, content Content, isRetired map[int64]bool) codec.Digest {
	isApproved := func(candidate codec.Digest) bool {
		return slices.ContainsFunc(l.Entries, func(entry approval.Entry) bool { return entry.Digest == candidate && !isRetired[entry.Version] })
	}
	if isApproved(digest) {
		return digest
	}
	for _, stored := range slices.Concat(l.Files, l.Imported) {
		if hasEqualDeclarations(stored, content) && isApproved(stored.Entry.Digest) {
			return stored.Entry.Digest
		}
	}
	return digest
}

// hasEqualDeclarations reports whether both are measurements that differ at most in rejected_events, whose default bound
// differs between releases. If stored has another bound than the default, every release gives it the same digest.
func hasEqualDeclarations(stored *Approval, content Content) bool {
	first, isMeasurement := content.(*measurement.Measurement)
	if !isMeasurement {
		return false
	}
	second, isValid := stored.GetContent().(*measurement.Measurement)
	return isValid && second.HasDefaultRejectedEventsBound() && computeDeclaredDigest(first) == computeDeclaredDigest(second)
}

func computeDeclaredDigest(m *measurement.Measurement) codec.Digest {
	declared := *m
	declared.Statistics = slices.DeleteFunc(slices.Clone(m.Statistics), func(s measurement.Statistic) bool { return s.Name == measurement.RejectedEventsName })
	return declared.ComputeDigest()
}

// findRetired returns the set of retired versions, among them those that siblings have supplied since record was written.
func (l *ApprovalLog) findRetired(record *usageRecord) map[int64]bool {
	isRetired, digest := newVersionSet(record.Retired), record.Digest
	// Only the exact digest identifies a missed approval: a file with equal declarations may precede it.
	if record.Measurement != nil && record.Missed == nil {
		digest = l.resolveDigest(digest, record.Measurement, isRetired)
	}
	if versions, isApproved := l.Entries.ListRetired(digest, isRetired); isApproved {
		maps.Copy(isRetired, newVersionSet(versions))
	} else if missed := record.Missed; missed != nil {
		// A command that was made under an earlier file may precede the missed approval.
		for _, entry := range l.Entries {
			isRetired[entry.Version] = isRetired[entry.Version] || !missed.precedes(entry) && entry.Origin != approval.Followed
		}
	}
	return isRetired
}

// listPending returns the approvals that count besides the file in use, oldest first.
func (l *ApprovalLog) listPending(record *usageRecord) (pending []*Approval) {
	isRetired := l.findRetired(record)
	for _, stored := range l.Files {
		isInForce := slices.ContainsFunc(stored.file.Latest, func(entry approval.Entry) bool { return !isRetired[entry.Version] })
		if isInForce && !stored.file.IsWithdrawn && stored.Err == nil && stored.Digest != record.Digest {
			pending = append(pending, stored)
		}
	}
	return pending
}

// ListPending returns the approvals that count besides the file in use, oldest first.
func (l *ApprovalLog) ListPending() ([]*Approval, error) {
	record, err := l.loadUsage()
	return l.listPending(record), err
}

// PredictPending is ListPending as of the node's next start, which passes stored to InitializeUsage. isKnown is unset if
// neither that nor a record tells which approvals are retired.
func (l *ApprovalLog) PredictPending(stored Usage) (pending []*Approval, isKnown bool, err error) {
	record, isFound, err := l.config.loadUsage(l.kind)
	if isFound || err != nil {
		pending, err = l.ListPending()
		return pending, isFound, err
	}
	l.initializeRecord(record, stored)
	return l.listPending(record), stored.Digest != codec.Digest{}, nil
}

// ListInForce returns the digest of the file in use, which is zero if there is none, and those of ListPending.
func (l *ApprovalLog) ListInForce() (inUse codec.Digest, pending []codec.Digest, err error) {
	record, err := l.loadUsage()
	for _, stored := range l.listPending(record) {
		pending = append(pending, stored.Digest)
	}
	return record.Digest, pending, err
}

// IsLatestInForce reports whether rounds use the latest approval or may yet use it.
func (l *ApprovalLog) IsLatestInForce() (bool, error) {
	record, err := l.loadUsage()
	latest := l.GetLatest()
	return latest != nil && (latest.Digest == record.Digest || slices.Contains(l.listPending(record), latest)), err
}

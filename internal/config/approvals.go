package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// A collector's approvals of one kind form a log: a set of immutable files, each named by its version. Its nodes merge
// their logs by union, and what is approved follows from the log alone. See journal/bugs/withdrawn-approval-is-used.md.

const (
	// MaxApprovedCount is the number of latest approvals that count besides the file in use. It bounds memory.
	// Here and in LogWindowSize, successive approvals of one file count as one.
	MaxApprovedCount = 8
	// LogWindowSize is the number of latest approvals that are read. It suffices to tell which of those that count are
	// withdrawn.
	LogWindowSize = 2 * MaxApprovedCount
	// MinTimedVersion is the least version that is a time, in Unix microseconds, and so comparable between nodes. The
	// first approval has version 0, and releases up to v0.2.0 numbered the later ones from 1.
	MinTimedVersion = 1_000_000_000_000
	// maxVersionLead is how far a version may be ahead of this node's clock if both clocks are right.
	maxVersionLead = 5 * time.Second
)

// Content is a *measurement.Measurement or a *roster.Roster.
type Content interface{ ComputeDigest() codec.Digest }

// Parse validates the text of the measurement or roster at path.
func (k Kind) Parse(path string, text []byte) (Content, error) {
	if k == MeasurementKind {
		return measurement.Parse(path, text)
	}
	return roster.Parse(path, text)
}

// Approval is an element of an ApprovalLog.
type Approval struct {
	Version int64
	// HasTimedName is set if the file's name holds a Version of at least MinTimedVersion.
	HasTimedName bool
	Path         string
	Text         []byte
	// Err is why Text is invalid, although an earlier release may have accepted it. Digest is then the hash of Text.
	Err    error
	Digest codec.Digest
	// IsWithdrawn is set if the approvals before and after this one are of the same file.
	IsWithdrawn bool
	// IsVoid marks a followed roster whose node lacked the preceding approval by a person, and so used another baseline.
	IsVoid bool

	kind    Kind
	content Content
	// age is the number of changes of the file from this approval to the latest.
	age int
}

// contentDigests maps the kind and hash of each valid text that this process has parsed to its digest.
var contentDigests sync.Map

func (a *Approval) read() (err error) {
	if a.Text, err = textfile.Read(a.Path, roster.MaxFileBytes); err != nil {
		return err
	}
	a.Digest = codec.HashBytes(a.Text)
	cacheKey := string(a.kind) + a.Digest.String()
	if digest, isCached := contentDigests.Load(cacheKey); isCached {
		a.Digest = digest.(codec.Digest)
	} else if content := a.GetContent(); content != nil {
		a.Digest = content.ComputeDigest()
		contentDigests.Store(cacheKey, a.Digest)
	}
	return nil
}

// GetContent returns the parsed text, or nil if that is invalid.
func (a *Approval) GetContent() Content {
	if a.content == nil && a.Err == nil {
		if a.content, a.Err = a.kind.Parse(a.Path, a.Text); a.Err != nil {
			a.content = nil
		}
	}
	return a.content
}

// ApprovalLog is a snapshot of a node's approvals of one kind.
type ApprovalLog struct {
	// Window holds the latest LogWindowSize approvals, oldest first.
	Window []*Approval
	// older holds the earlier approvals, which are not read.
	older  []*Approval
	config *Config
	kind   Kind
}

// LoadApprovalLog reads the approvals of one kind.
func (c *Config) LoadApprovalLog(kind Kind) (*ApprovalLog, error) {
	approvals, err := c.listApprovals(kind)
	if err != nil {
		return nil, err
	}
	olderCount := len(approvals)
	for ; olderCount > 0; olderCount-- {
		approval := *approvals[olderCount-1]
		if err := approval.read(); err != nil {
			return nil, err
		}
		if olderCount < len(approvals) {
			if approval.age = approvals[olderCount].age; approval.Digest != approvals[olderCount].Digest {
				approval.age++
			}
		}
		if approval.age == LogWindowSize {
			break
		}
		approvals[olderCount-1] = &approval
	}
	log := &ApprovalLog{Window: approvals[olderCount:], older: approvals[:olderCount], config: c, kind: kind}
	markVoid(log.Window)
	markWithdrawn(log.Window)
	return log, nil
}

func markVoid(approvals []*Approval) {
	var reviewed *Approval
	for _, approval := range approvals {
		if record := roster.ParseFollowRecord(approval.Text); record == nil || approval.kind != RosterKind {
			reviewed = approval
		} else {
			approval.IsVoid = reviewed != nil && reviewed.HasTimedName && reviewed.Err == nil && reviewed.Digest != record.Baseline
		}
	}
}

// markWithdrawn applies the rule that approving a file again withdraws the approvals since its previous one, if that is
// among the preceding MaxApprovedCount.
func markWithdrawn(approvals []*Approval) {
	for index, approval := range approvals {
		for earlierIndex := index - 1; earlierIndex >= 0 && approvals[earlierIndex].age-approval.age <= MaxApprovedCount && !approval.IsVoid; earlierIndex-- {
			if earlier := approvals[earlierIndex]; earlier.Digest == approval.Digest && !earlier.IsVoid {
				for _, withdrawn := range approvals[earlierIndex+1 : index] {
					withdrawn.IsWithdrawn = true
				}
				break
			}
		}
	}
}

// GetLatest returns the latest approval that is not void, or nil.
func (l *ApprovalLog) GetLatest() *Approval {
	for _, approval := range slices.Backward(l.Window) {
		if !approval.IsVoid {
			return approval
		}
	}
	return nil
}

// GetLatestVersion returns the highest version, or -1.
func (l *ApprovalLog) GetLatestVersion() int64 {
	if len(l.Window) == 0 {
		return -1
	}
	return l.Window[len(l.Window)-1].Version
}

// Lacks reports whether another node's approval with the given version would enter the window. The approvals without a
// timed name stand for everything up to their revision.
func (l *ApprovalLog) Lacks(version int64) bool {
	isCovered := func(approval *Approval) bool {
		return approval.Version == version || !approval.HasTimedName && approval.Version > version
	}
	isTooOld := len(l.Window) > 0 && l.Window[0].age == LogWindowSize-1 && version < l.Window[0].Version
	return version >= MinTimedVersion && !isTooOld && !slices.ContainsFunc(l.Window, isCovered)
}

// IsRepetition reports whether an approval with the given version and digest would lie between two of the same file, and
// so would be pruned.
func (l *ApprovalLog) IsRepetition(version int64, digest codec.Digest) bool {
	index := slices.IndexFunc(l.Window, func(later *Approval) bool { return later.Version > version })
	return index > 0 && l.Window[index-1].Digest == digest && l.Window[index].Digest == digest
}

// AddApproved stores text, which the caller has validated, as a person's latest approval of its kind. The caller holds
// the lock.
func (c *Config) AddApproved(kind Kind, text []byte) (path string, err error) {
	approvals, err := c.listApprovals(kind)
	if err != nil {
		return "", err
	}
	if err := createReadableDirectory(c.ApprovedDirectory); err != nil {
		return "", err
	}
	if len(approvals) == 0 {
		path = c.getFirstPath(kind)
		return path, ReplaceFiles(c.formatRevision(kind, time.Now().UnixMilli()), File{path, text, true})
	}
	// Two nodes never choose the same version.
	version := max(approvals[len(approvals)-1].Version, time.Now().UnixMicro(), MinTimedVersion)
	version = (version/network.MaxTallyNodeCount+1)*network.MaxTallyNodeCount + int64(c.NodeIndex)
	return c.getApprovalPath(kind, version), c.StoreApproval(kind, version, text)
}

// StoreApproval writes others, and then a validated text as the approval with the given version. The caller holds the lock.
func (c *Config) StoreApproval(kind Kind, version int64, text []byte, others ...File) error {
	if err := ReplaceFiles(append(others, File{c.getApprovalPath(kind, version), text, true})...); err != nil {
		return err
	}
	c.pruneApprovals(kind)
	return nil
}

// MergeApproval stores another node's approval if the log lacks it. baselineText is the baseline of a followed roster, or
// nil, and is stored if that roster becomes the latest approval. The caller holds the lock.
func (c *Config) MergeApproval(kind Kind, version int64, text, baselineText []byte) error {
	log, err := c.LoadApprovalLog(kind)
	if err != nil || !log.Lacks(version) {
		return err
	}
	added := &Approval{Version: version, Text: text, kind: kind}
	markVoid(append(slices.Clone(log.Window), added))
	if baselineText != nil && version > log.GetLatestVersion() && !added.IsVoid {
		return c.StoreApproval(kind, version, text, File{c.GetBaselinePath(), baselineText, true})
	}
	// A withdrawal is repeated first, because no later poll offers it once it is stored.
	if log.isOverriddenByWrongClock(added) {
		if _, err := c.AddApproved(kind, text); err != nil {
			return err
		}
	}
	return c.StoreApproval(kind, version, text)
}

// isOverriddenByWrongClock reports whether added is a person's withdrawal that the latest approval follows only by a
// version in the future. The order of the commands is then unknown, and the withdrawal prevails.
func (l *ApprovalLog) isOverriddenByWrongClock(added *Approval) bool {
	limit := time.Now().Add(maxVersionLead).UnixMicro()
	if added.Version > limit || l.GetLatestVersion() <= limit || roster.ParseFollowRecord(added.Text) != nil || added.GetContent() == nil {
		return false
	}
	digest := added.GetContent().ComputeDigest()
	for _, earlier := range slices.Backward(l.Window) {
		// If the log withdraws the file of added, that withdrawal prevails.
		if earlier.Digest == digest {
			return earlier.Version < added.Version && !earlier.IsWithdrawn
		}
	}
	return false
}

// pruneApprovals deletes the followed rosters before the window, and each approval between two of the same file, so that
// neither a signer nor a script can fill the disk. A file that it fails to delete changes no approval.
func (c *Config) pruneApprovals(kind Kind) {
	log, err := c.LoadApprovalLog(kind)
	if err != nil {
		return
	}
	isFollowed := func(approval *Approval) bool {
		return kind == RosterKind && roster.ParseFollowRecord(approval.Text) != nil
	}
	var needless []*Approval
	for _, approval := range log.older[max(len(log.older)-LogWindowSize, 0):] {
		if approval.Text, err = os.ReadFile(approval.Path); err == nil && isFollowed(approval) {
			needless = append(needless, approval)
		}
	}
	for index := 1; index < len(log.Window)-1; index++ {
		earlier, approval, later := log.Window[index-1], log.Window[index], log.Window[index+1]
		// A person's approval before a followed roster is its baseline.
		if earlier.age == later.age && !later.IsVoid && (isFollowed(approval) || !isFollowed(later)) {
			needless = append(needless, approval)
		}
	}
	for _, approval := range needless {
		// The revision belongs to the last approval without a timed name, and would pass to an earlier one.
		if approval.HasTimedName {
			_ = os.Remove(approval.Path)
		}
	}
}

func (c *Config) getFirstPath(kind Kind) string {
	if kind == MeasurementKind {
		return c.Measurement
	}
	return c.Roster
}

func formatApprovedName(version int64, kind Kind) string {
	return fmt.Sprintf("%06d-%s", version, kind)
}

func (c *Config) getApprovalPath(kind Kind, version int64) string {
	return filepath.Join(c.ApprovedDirectory, formatApprovedName(version, kind))
}

// listApprovals returns every approval, oldest first, without reading it. The file that the configuration names is the
// first; the approved directory holds the later ones.
func (c *Config) listApprovals(kind Kind) (approvals []*Approval, err error) {
	revision, revisionErr := c.LoadRevision(kind)
	versions, err := c.listVersions(kind)
	if err := errors.Join(revisionErr, err); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(c.getFirstPath(kind)); !errors.Is(err, fs.ErrNotExist) {
		approvals = append(approvals, &Approval{Path: c.getFirstPath(kind), kind: kind})
	}
	for _, version := range versions {
		approvals = append(approvals, &Approval{Version: version, HasTimedName: version >= MinTimedVersion, Path: c.getApprovalPath(kind, version), kind: kind})
	}
	for _, approval := range slices.Backward(approvals) {
		if !approval.HasTimedName && revision > 0 {
			// In v0.2.0, a collector that had only followed rosters counted its revision from 1.
			approval.Version = max(revision*1000, MinTimedVersion+revision)
			break
		}
	}
	return approvals, nil
}

// listVersions refuses a file of another name, which the operator may believe to be approved. It skips hidden files,
// among them those that ReplaceFiles is writing.
func (c *Config) listVersions(kind Kind) (versions []int64, err error) {
	entries, err := os.ReadDir(c.ApprovedDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), "-")
		version, _ := strconv.ParseInt(prefix, 10, 64)
		switch name := entry.Name(); {
		case name == formatApprovedName(version, kind):
			versions = append(versions, version)
		case name != formatApprovedName(version, MeasurementKind) && name != formatApprovedName(version, RosterKind) && name[0] != '.':
			return nil, fmt.Errorf("%s was not written by kalcount approve: move it out and run kalcount approve on it", filepath.Join(c.ApprovedDirectory, name))
		}
	}
	slices.Sort(versions)
	return versions, nil
}

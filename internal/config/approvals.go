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

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
)

// A node stores an approval.Log of each kind as one record, and the text of an entry in a file that is named by its
// version. The record is written first, so every such file has an entry, and an entry may lack its file. The first
// approval and the numbered files of v0.2.0 and earlier are imported at each load, and never rewritten.

// MaxApprovedCount is the number of most recently approved files that count besides the file in use.
const MaxApprovedCount = approval.MaxFileCount

// Content is a *measurement.Measurement or a *roster.Roster.
type Content interface{ ComputeDigest() codec.Digest }

// Parse validates the text of the measurement or roster at path.
func (k Kind) Parse(path string, text []byte) (Content, error) {
	if k == MeasurementKind {
		return measurement.Parse(path, text)
	}
	return roster.Parse(path, text)
}

// Approval is the stored text of an entry.
type Approval struct {
	Entry approval.Entry
	Path  string
	Text  []byte
	// Err is why Text is invalid, although an earlier release may have accepted it. Digest is then the hash of Text.
	Err error
	// Digest is that of Text, which differs from that of Entry after an edit of the file.
	Digest codec.Digest

	file    approval.File
	kind    Kind
	content Content
}

// contentDigests maps the kind and hash of each valid text that this process has parsed to its digest.
var contentDigests sync.Map

func readApproval(kind Kind, path string) (*Approval, error) {
	text, err := textfile.Read(path, roster.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return newApproval(kind, path, text), nil
}

func newApproval(kind Kind, path string, text []byte) *Approval {
	a := &Approval{Path: path, Text: text, Digest: codec.HashBytes(text), kind: kind}
	cacheKey := string(kind) + a.Digest.String()
	if digest, isCached := contentDigests.Load(cacheKey); isCached {
		a.Digest = digest.(codec.Digest)
	} else if content := a.GetContent(); content != nil {
		a.Digest = content.ComputeDigest()
		contentDigests.Store(cacheKey, a.Digest)
	}
	return a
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

// IsImported reports whether this is a first approval, or a numbered one of v0.2.0 or earlier.
func (a *Approval) IsImported() bool { return a.Entry.Origin == approval.Imported }

// ApprovalLog is a snapshot of a node's approvals of one kind.
type ApprovalLog struct {
	Entries approval.Log
	// Files holds the latest approval of each of the last MaxApprovedCount files, oldest first, withdrawn ones too.
	Files []*Approval
	// Imported holds the first approval and the numbered ones, oldest first.
	Imported []*Approval

	// stored lacks the entries of Imported. paths maps the version of each entry that has a file to that file.
	stored approval.Log
	paths  map[int64]string
	// olderPaths holds the files that precede Imported. No release has counted one of them, except as the file in use.
	olderPaths []string
	config     *Config
	kind       Kind
}

// GetLogPath returns the path of the record of the entries, which exists from the second approval on.
func (c *Config) GetLogPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".log-"+string(kind))
}

// LoadApprovalLog reads the approvals of one kind.
func (c *Config) LoadApprovalLog(kind Kind) (*ApprovalLog, error) {
	log := &ApprovalLog{paths: map[int64]string{}, config: c, kind: kind}
	importedPaths, versions, err := c.listApprovalFiles(kind)
	if err == nil {
		err = log.importFiles(importedPaths)
	}
	if err == nil {
		_, err = loadRecord(c.GetLogPath(kind), &log.stored)
	}
	if err != nil {
		return nil, err
	}
	log.Entries = log.Entries.Merge(log.stored...)
	for _, entry := range log.Entries {
		if _, hasFile := slices.BinarySearch(versions, entry.Version); hasFile && log.paths[entry.Version] == "" {
			log.paths[entry.Version] = c.getApprovalPath(kind, entry.Version)
		}
	}
	for _, version := range versions {
		// Without the record, the imported files would count as if nothing had withdrawn them.
		if path := c.getApprovalPath(kind, version); log.paths[version] == "" && !isMissing(path) {
			return nil, fmt.Errorf("%s is not listed in %s: if kalcount approve did not write it, move it out and run kalcount approve on it; "+
				"if that list is corrupt or deleted, replace the node or restore a backup", path, c.GetLogPath(kind))
		}
	}
	return log, log.readFiles()
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// splitImported separates the last approval.MaxImportedCount of paths from the older ones.
func splitImported(paths []string) (older, imported []string) {
	index := max(len(paths)-approval.MaxImportedCount, 0)
	return paths[:index], paths[index:]
}

func (l *ApprovalLog) importFiles(paths []string) error {
	var files []approval.Entry
	l.olderPaths, paths = splitImported(paths)
	for _, path := range paths {
		imported, err := readApproval(l.kind, path)
		if err != nil {
			return err
		}
		file := approval.Entry{Digest: imported.Digest}
		if record := roster.ParseFollowRecord(imported.Text); record != nil && !record.SignedAt.IsZero() {
			file.SignedAt = record.SignedAt.UnixNano()
		}
		l.Imported, files = append(l.Imported, imported), append(files, file)
	}
	l.Entries = approval.Import(files)
	for index, entry := range l.Entries {
		l.Imported[index].Entry, l.paths[entry.Version] = entry, paths[index]
	}
	return nil
}

func (l *ApprovalLog) readFiles() (err error) {
	for _, file := range l.Entries.ListFiles() {
		index := slices.IndexFunc(file.Latest, func(entry approval.Entry) bool { return l.paths[entry.Version] != "" })
		if index < 0 {
			continue
		}
		var stored *Approval
		entry := file.Latest[index]
		if index := slices.IndexFunc(l.Imported, func(imported *Approval) bool { return imported.Entry.Version == entry.Version }); index >= 0 {
			stored = l.Imported[index]
		} else if stored, err = readApproval(l.kind, l.paths[entry.Version]); err != nil {
			return err
		}
		stored.Entry, stored.file = entry, file
		l.Files = append(l.Files, stored)
	}
	return nil
}

// GetLatest returns the latest approval that is not withdrawn, or else the latest one, or nil.
func (l *ApprovalLog) GetLatest() (latest *Approval) {
	for _, stored := range l.Files {
		if latest == nil || latest.file.IsWithdrawn || !stored.file.IsWithdrawn {
			latest = stored
		}
	}
	return latest
}

// AddApproved stores text, which the caller has validated, as a person's latest approval of its kind. The caller holds
// the lock.
func (c *Config) AddApproved(kind Kind, text []byte) (path string, err error) {
	return c.AddApprovedAt(kind, text, time.Now())
}

// AddApprovedAt is AddApproved with the given wall clock time, which only names the file.
func (c *Config) AddApprovedAt(kind Kind, text []byte, now time.Time) (path string, err error) {
	log, err := c.LoadApprovalLog(kind)
	if err != nil {
		return "", err
	}
	if err := createReadableDirectory(c.ApprovedDirectory); err != nil {
		return "", err
	}
	if len(log.Entries) == 0 {
		path = c.getFirstPath(kind)
		return path, ReplaceFiles(c.formatRevision(kind, now.UnixMilli()), File{path, text, true})
	}
	// Two nodes never choose the same version.
	const step = network.MaxTallyNodeCount
	entry := log.Entries.NewCommand(newApproval(kind, string(kind), text).Digest, (now.UnixMicro()/step+1)*step+int64(c.NodeIndex), step)
	usage, _, err := c.loadUsage(kind)
	if err != nil {
		return "", err
	}
	entry.Round = int64(usage.Round)
	return c.getApprovalPath(kind, entry.Version), log.AddEntry(entry, text)
}

// AddEntry is Add for an entry that this node has made.
func (l *ApprovalLog) AddEntry(entry approval.Entry, text []byte, others ...File) error {
	var laterVersions []int64
	path := l.config.GetRestoredPath(l.kind)
	if isRestored, err := loadRecord(path, &laterVersions); err != nil {
		return err
	} else if isRestored {
		others = append(others, formatRecord(path, append(laterVersions, entry.Version)))
	}
	return l.Add(approval.Log{entry}, map[int64][]byte{entry.Version: text}, others...)
}

// Add stores entries, the texts that belong to any of the log's versions, and before them others. It deletes the texts
// that no longer count, so that neither a signer nor a script can fill the disk. The caller has held the lock since
// LoadApprovalLog.
func (l *ApprovalLog) Add(entries approval.Log, texts map[int64][]byte, others ...File) error {
	merged, files := l.Entries.Merge(entries...), others
	stored := slices.DeleteFunc(slices.Clone(merged), func(entry approval.Entry) bool {
		return entry.Origin == approval.Imported && l.Entries.Contains(entry.Version) && !l.stored.Contains(entry.Version)
	})
	if !slices.EqualFunc(stored, l.stored, func(a, b approval.Entry) bool { return a.Version == b.Version }) {
		files = append(files, formatRecord(l.config.GetLogPath(l.kind), stored))
	}
	for _, entry := range merged {
		if text := texts[entry.Version]; text != nil && l.paths[entry.Version] == "" {
			files = append(files, File{l.config.getApprovalPath(l.kind, entry.Version), text, true})
		}
	}
	isRecent := merged.FindRecentFollowed()
	for _, entry := range l.stored {
		if path := l.paths[entry.Version]; path != "" && entry.Origin == approval.Followed && !isRecent[entry.Version] {
			if err := errors.Join(os.Remove(path), storage.SyncDirectory(l.config.ApprovedDirectory)); err != nil {
				return err
			}
		}
	}
	if err := ReplaceFiles(files...); err != nil {
		return err
	}
	for _, file := range merged.ListFiles() {
		for _, version := range file.Repeated {
			if latest := file.Latest[0].Version; l.paths[version] != "" && (l.paths[latest] != "" || texts[latest] != nil) {
				_ = os.Remove(l.paths[version]) // A text that remains changes no approval.
			}
		}
	}
	return nil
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

// listApprovalFiles returns the first and the numbered files, oldest first, and the sorted versions of the others. It refuses a file of
// another name, which the operator may believe to be approved. It skips hidden files, among them those that
// ReplaceFiles is writing.
func (c *Config) listApprovalFiles(kind Kind) (importedPaths []string, versions []int64, err error) {
	entries, err := os.ReadDir(c.ApprovedDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), "-")
		version, _ := strconv.ParseInt(prefix, 10, 64)
		switch name := entry.Name(); {
		case name == formatApprovedName(version, kind):
			versions = append(versions, version)
		case name != formatApprovedName(version, MeasurementKind) && name != formatApprovedName(version, RosterKind) && name[0] != '.':
			return nil, nil, fmt.Errorf("%s was not written by kalcount approve: move it out and run kalcount approve on it", filepath.Join(c.ApprovedDirectory, name))
		}
	}
	slices.Sort(versions)
	if !isMissing(c.getFirstPath(kind)) {
		importedPaths = append(importedPaths, c.getFirstPath(kind))
	}
	for ; len(versions) > 0 && versions[0] < approval.MinVersion; versions = versions[1:] {
		importedPaths = append(importedPaths, c.getApprovalPath(kind, versions[0]))
	}
	return importedPaths, versions, nil
}

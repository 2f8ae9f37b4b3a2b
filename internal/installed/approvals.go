package installed

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
	"golang.org/x/sys/unix"
)

// textNamePattern matches the results of GetTextPath.
var textNamePattern = regexp.MustCompile(`^[0-9a-f]{32}-(measurement\.toml|roster\.csv)$`)

// GetRecordPath returns the path of the control.Approvals of kind.
func (d Directory) GetRecordPath(kind approval.Kind) string {
	return filepath.Join(d.config.ApprovedDirectory, ".approvals-"+string(kind))
}

// GetTextPath returns the path of the approved file with the given digest.
func (d Directory) GetTextPath(kind approval.Kind, digest codec.Digest) string {
	return filepath.Join(d.config.ApprovedDirectory, fmt.Sprintf("%.32s-%s", digest, kind))
}

// GetConfiguredPath returns the file of kind that the configuration names.
func (d Directory) GetConfiguredPath(kind approval.Kind) string {
	if kind == approval.Measurement {
		return d.config.Measurement
	}
	return d.config.Roster
}

// LoadApprovals implements control.Files.
func (d Directory) LoadApprovals(kind approval.Kind) (approvals control.Approvals, err error) {
	// An interrupted first approval leaves one text. With more, the configured file would count as if nothing had retired it.
	if path := d.GetRecordPath(kind); IsMissing(path) {
		if textPaths, err := d.ListPaths(textNamePattern, string(kind)); err != nil {
			return approvals, err
		} else if len(textPaths) > 1 {
			return approvals, fmt.Errorf("%s is missing: replace the node or restore a backup", path)
		}
	}
	err = LoadRecord(d.GetRecordPath(kind), &approvals)
	return approvals, err
}

// SaveApprovals implements control.Files.
func (d Directory) SaveApprovals(kind approval.Kind, approvals control.Approvals, texts map[codec.Digest][]byte) error {
	var files []storage.File
	var neededPaths []string
	for _, digest := range approvals.ListNeededTexts() {
		neededPaths = append(neededPaths, d.GetTextPath(kind, digest))
		if text := texts[digest]; text != nil {
			files = append(files, storage.File{Path: d.GetTextPath(kind, digest), Data: text, IsInstalled: true})
		}
	}
	if err := storage.ReplaceFiles(append(files, formatRecord(d.GetRecordPath(kind), approvals))...); err != nil {
		return err
	}
	// A text that remains after an error approves nothing.
	textPaths, _ := d.ListPaths(textNamePattern, string(kind))
	for _, path := range textPaths {
		if !slices.Contains(neededPaths, path) {
			_ = os.Remove(path)
		}
	}
	return nil
}

// ListPaths returns the files of approved_directory whose names match pattern and end in suffix. A missing directory has none.
func (d Directory) ListPaths(pattern *regexp.Regexp, suffix string) (paths []string, _ error) {
	entries, err := os.ReadDir(d.config.ApprovedDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if pattern.MatchString(entry.Name()) && strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(d.config.ApprovedDirectory, entry.Name()))
		}
	}
	return paths, nil
}

// checkNames refuses a visible file that no command has written, which the operator may believe to be approved.
func (d Directory) checkNames() error {
	entries, err := os.ReadDir(d.config.ApprovedDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if name := entry.Name(); name[0] != '.' && !textNamePattern.MatchString(name) {
			return fmt.Errorf("%s was not written by kalcount approve: move it out and run kalcount approve on it",
				filepath.Join(d.config.ApprovedDirectory, name))
		}
	}
	return err
}

// HasText implements control.Files.
func (d Directory) HasText(kind approval.Kind, digest codec.Digest) bool {
	return !IsMissing(d.GetTextPath(kind, digest))
}

// ReadText implements control.Files.
func (d Directory) ReadText(kind approval.Kind, digest codec.Digest) ([]byte, error) {
	return textfile.Read(d.GetTextPath(kind, digest), roster.MaxFileBytes)
}

// ApprovedFiles is the approvals of one kind, with any edit of the configured file that the record still lacks.
type ApprovedFiles struct {
	control.Approvals
	// EditErr is why that edit is invalid.
	EditErr error

	directory Directory
	kind      approval.Kind
	// editedText is nil without a valid edit.
	editedText []byte
}

// LoadApprovedFiles counts an edit of the configured file as an approval, which withdraws that of its previous content.
func (d Directory) LoadApprovedFiles(kind approval.Kind) (*ApprovedFiles, error) {
	approvals, err := d.LoadApprovals(kind)
	files := &ApprovedFiles{Approvals: approvals, directory: d, kind: kind}
	path := d.GetConfiguredPath(kind)
	if err != nil || IsMissing(path) {
		return files, err
	}
	text, readErr := textfile.Read(path, roster.MaxFileBytes)
	writeTime, err := ReadWriteTime(path)
	if err := cmp.Or(readErr, err); err != nil || codec.HashBytes(text) == files.ConfiguredHash {
		return files, err
	}
	files.ConfiguredHash = codec.HashBytes(text)
	content, err := kind.Parse(path, text)
	if err == nil {
		if err = files.CheckNewEventTypes(content); err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
	}
	if err != nil {
		files.EditErr = err
		return files, nil
	}
	files.editedText = text
	files.ConfiguredDigest = content.ComputeDigest()
	entry := approval.Entry{Epoch: files.GetEpoch(), Digest: files.ConfiguredDigest, Time: writeTime.UnixNano()}
	if edited := files.Log.Replace(approvals.ConfiguredDigest, entry, files.InUse); !slices.Equal(edited, files.Log) {
		files.AddCommandID(writeTime)
		files.Log = edited
	}
	return files, nil
}

// CheckNewEventTypes applies measurement.Measurement.CheckNewEventTypes to a measurement that the collector has never approved,
// once rounds use another. It accepts any other content.
func (f *ApprovedFiles) CheckNewEventTypes(content approval.Content) error {
	next, isMeasurement := content.(*measurement.Measurement)
	if !isMeasurement || f.InUse.Digest == (codec.Digest{}) {
		return nil
	}
	digest := next.ComputeDigest()
	if slices.ContainsFunc(f.Log, func(entry approval.Entry) bool { return entry.Digest == digest }) {
		return nil
	}
	// The operator must be able to correct a file that is invalid or missing.
	inUse, _ := f.LoadSignable(f.InUse.Digest)
	rosters, _ := f.directory.LoadApprovedFiles(approval.Roster)
	// Rounds can combine the measurement with any roster that the collector may sign.
	for _, rosterDigest := range rosters.ListSignable() {
		if relays, err := rosters.LoadSignable(rosterDigest); err == nil && inUse != nil {
			if err := next.CheckNewEventTypes(inUse.(*measurement.Measurement), relays.(*roster.Roster)); err != nil {
				return fmt.Errorf("with the roster %.12s, %w", rosterDigest, err)
			}
		}
	}
	return nil
}

// LoadFile returns the text and the content of the approved file with the given digest.
func (f *ApprovedFiles) LoadFile(digest codec.Digest) (text []byte, content approval.Content, err error) {
	text = f.editedText
	if text == nil || digest != f.ConfiguredDigest {
		if text, err = f.directory.ReadText(f.kind, digest); err != nil {
			return nil, nil, err
		}
	}
	content, err = f.kind.ParseExpected(f.directory.GetTextPath(f.kind, digest), text, digest)
	return text, content, err
}

// LoadLatest returns the content of the latest approval of kind, or nil.
func (d Directory) LoadLatest(kind approval.Kind) (approval.Content, error) {
	files, err := d.LoadApprovedFiles(kind)
	if err := cmp.Or(err, files.EditErr); err != nil || files.Log.FindLatest().Digest == (codec.Digest{}) {
		return nil, err
	}
	_, content, err := files.LoadFile(files.Log.FindLatest().Digest)
	return content, err
}

// LoadNewestSignable returns the content of the last pending file of kind or else of the file in use, or nil.
func (d Directory) LoadNewestSignable(kind approval.Kind) (approval.Content, error) {
	files, err := d.LoadApprovedFiles(kind)
	signable := files.ListSignable()
	if err := cmp.Or(err, files.EditErr); err != nil || len(signable) == 0 {
		return nil, err
	}
	return files.LoadSignable(signable[len(signable)-1])
}

// LoadSignable is LoadFile for the content alone. It takes the measurement in use from the witness if its text is missing.
func (f *ApprovedFiles) LoadSignable(digest codec.Digest) (approval.Content, error) {
	_, content, err := f.LoadFile(digest)
	if err != nil && digest == f.InUse.Digest {
		if inUse := f.DecodeMeasurementInUse(); inUse != nil {
			return inUse, nil
		}
	}
	return content, err
}

// IsStillApproved is node.Settings.IsStillApproved. An unreadable record approves nothing.
func (d Directory) IsStillApproved(kind approval.Kind, digest codec.Digest) bool {
	approvals, err := d.LoadApprovals(kind)
	return err == nil && slices.Contains(approvals.ListSignable(), digest)
}

// Save stores the record with the edit, and text, which may be nil, under digest. An invalid edit is ignored from then on.
// The caller has held the lock since LoadApprovedFiles.
func (f *ApprovedFiles) Save(digest codec.Digest, text []byte) error {
	texts := map[codec.Digest][]byte{f.ConfiguredDigest: f.editedText}
	texts[digest] = text
	return f.directory.SaveApprovals(f.kind, f.Approvals, texts)
}

// ImportEdit stores an edit of the configured file of kind, if there is one and isAccepted holds for it.
func (d Directory) ImportEdit(kind approval.Kind, isAccepted func(*ApprovedFiles) bool) error {
	if files, err := d.LoadApprovedFiles(kind); err != nil || files.editedText == nil && files.EditErr == nil {
		return err
	}
	return d.WithLock(func() error {
		files, err := d.LoadApprovedFiles(kind)
		if err != nil || !isAccepted(files) {
			return err
		}
		return files.Save(codec.Digest{}, nil)
	})
}

// ImportEdits is ImportEdit for each kind.
func (d Directory) ImportEdits(isAccepted func(*ApprovedFiles) bool) error {
	for _, kind := range approval.Kinds {
		if err := d.ImportEdit(kind, isAccepted); err != nil {
			return err
		}
	}
	return nil
}

// IsValid reports whether the configured file has no invalid edit.
func (f *ApprovedFiles) IsValid() bool { return f.EditErr == nil }

// ReadWriteTime returns an upper bound for the time at which a file was written. An archive can give it a modification time
// at the epoch, but no change time.
func ReadWriteTime(path string) (time.Time, error) {
	const minWriteTime = 1_000_000
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return time.Time{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	if modifiedAt := time.Unix(stat.Mtim.Unix()); modifiedAt.Unix() >= minWriteTime {
		return modifiedAt, nil
	}
	return time.Unix(stat.Ctim.Unix()), nil
}

package runfile

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// A log run is the source that stands for a log without heartbeats: its follower, or that follower's pause. No gap shows the time in
// which nobody reads such a log, so the relay waits for the source in every round for as long as the file exists.
// The name is logRunPrefix, the log's hash, a hyphen and a run's name.
const logRunPrefix = "log-"

// renameInterval is the time between two checks for a new source ID during a write.
const renameInterval = 20 * time.Millisecond

func formatLogRunPrefix(logPath string) string { return logRunPrefix + hashLogPath(logPath) + "-" }

// SaveLogRun replaces the log runs of logPath with that of hello.
func (d Directory) SaveLogRun(logPath string, hello tick.Hello) error {
	return d.SaveCurrentLogRun(logPath, func() tick.Hello { return hello })
}

// SaveCurrentLogRun is SaveLogRun for a source whose ID can change during an fsync.
func (d Directory) SaveCurrentLogRun(logPath string, getHello func() tick.Hello) error {
	path := d.formatPath(formatLogRunPrefix(logPath) + formatRunName(getHello()))
	syncFile, err := d.createFile(path, time.Time{})
	if err != nil {
		return err
	}
	return d.TrackLogRun(logPath, getHello, syncFile)
}

// TrackLogRun calls write, and meanwhile renames the log runs of logPath to that of getHello, because a relay takes an ID that it
// has forgotten for a crashed source. A rename is atomic, so a log with a log run has one after any crash. The last name is durable on return.
func (d Directory) TrackLogRun(logPath string, getHello func() tick.Hello, write func() error) (err error) {
	prefix, currentName, isSynced := formatLogRunPrefix(logPath), "", true
	result := make(chan error)
	go func() { result <- write() }()
	for {
		hasReturned := false
		select {
		case writeErr := <-result:
			err, hasReturned = errors.Join(err, writeErr), true
		case <-time.After(renameInterval):
		}
		hello := getHello() // A source that has been closed has no ID.
		if name := prefix + formatRunName(hello); hello.Source != "" && name != currentName {
			hasRenamed, renameErr := d.renameFiles(prefix, name)
			err, currentName, isSynced = errors.Join(err, renameErr), name, isSynced && !hasRenamed
		}
		if hasReturned && isSynced {
			return err
		} else if hasReturned {
			isSynced = true
			go func() { result <- d.syncEntries() }()
		}
	}
}

// renameFiles gives newName to each other file that begins with prefix.
func (d Directory) renameFiles(prefix, newName string) (hasRenamed bool, err error) {
	names, err := d.listNames(prefix)
	for _, name := range names {
		if name != newName {
			hasRenamed, err = true, errors.Join(err, os.Rename(d.formatPath(name), d.formatPath(newName)))
		}
	}
	return hasRenamed, err
}

// RemoveLogRuns removes the log runs of logPath.
func (d Directory) RemoveLogRuns(logPath string) error {
	return d.removeFiles(formatLogRunPrefix(logPath))
}

// RemoveAllLogRuns makes the relay wait for no log until its follower starts again.
func (d Directory) RemoveAllLogRuns() error { return d.removeFiles(logRunPrefix) }

// ListLogRuns returns the first hello of each log run of logPath.
func (d Directory) ListLogRuns(logPath string) ([]tick.Hello, error) {
	return d.listLogRuns(formatLogRunPrefix(logPath))
}

// ListAllLogRuns is ListLogRuns for every log.
func (d Directory) ListAllLogRuns() ([]tick.Hello, error) { return d.listLogRuns(logRunPrefix) }

func (d Directory) listLogRuns(prefix string) (hellos []tick.Hello, err error) {
	names, err := d.listNames(prefix)
	for _, name := range names {
		_, runName, _ := strings.Cut(strings.TrimPrefix(name, logRunPrefix), "-")
		if hello, isValid := parseRunName(runName); isValid {
			hellos = append(hellos, hello)
		}
	}
	return hellos, err
}

func (d Directory) listNames(prefix string) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// removeFiles durably removes the files that begin with prefix. A missing directory has none.
func (d Directory) removeFiles(prefix string) error {
	names, err := d.listNames(prefix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(d.formatPath(name)), d.syncEntries())
	}
	return err
}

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

func formatLogRunPrefix(logPath string) string { return logRunPrefix + hashLogPath(logPath) + "-" }

// SaveLogRun replaces the log runs of logPath with that of hello.
func (d Directory) SaveLogRun(logPath string, hello tick.Hello) error {
	name := formatLogRunPrefix(logPath) + formatRunName(hello)
	if err := d.saveFile(d.formatPath(name), time.Time{}); err != nil {
		return err
	}
	return d.removeFiles(formatLogRunPrefix(logPath), name)
}

// RemoveLogRuns removes the log runs of logPath.
func (d Directory) RemoveLogRuns(logPath string) error {
	return d.removeFiles(formatLogRunPrefix(logPath), "")
}

// RemoveAllLogRuns makes the relay wait for no log until its follower starts again. It ends each possible log too.
func (d Directory) RemoveAllLogRuns() error {
	return errors.Join(d.removeFiles(logRunPrefix, ""), d.endPossibleLogs(possibleLogPrefix, time.Now()))
}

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

// removeFiles durably removes the files that begin with prefix, except keptName. A missing directory has none.
func (d Directory) removeFiles(prefix, keptName string) error {
	names, err := d.listNames(prefix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if name != keptName {
			err = errors.Join(err, os.RemoveAll(d.formatPath(name)), d.syncEntries())
		}
	}
	return err
}

package runfile

import (
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
)

func (l DaemonLock) acquire() error {
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

// Release also ends the lock of each process that has inherited it, and removes their record.
func (l DaemonLock) Release() error {
	directory, name := filepath.Split(l.File.Name())
	for _, record := range listDaemonRecords(directory, name) {
		if record.runID == l.RunID {
			_ = os.Remove(record.path) // findOrphanedRun replaces it after the processes' end.
		}
	}
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
}

func (l DaemonLock) hasOtherLock() bool {
	other := unix.Flock_t{Type: unix.F_WRLCK}
	return unix.FcntlFlock(l.File.Fd(), unix.F_OFD_GETLK, &other) == nil && other.Type == unix.F_RDLCK
}

// daemonRecord is an empty file in the run directory, so it needs no free block. Its name is daemonPrefix, the source's name and these
// fields, with dots between them. The directory's group can forge one, so no process is signaled by it.
type daemonRecord struct {
	path                          string
	runID, bootID, namespaceID    string
	producer, supervisor, command processIdentity
}

// RecordProcesses records the daemon that this process has started through a supervisor, which leads its own process group.
func (l DaemonLock) RecordProcesses(supervisorID, commandID int) error {
	bootID, namespaceID, err := readProcessScope()
	directory, name := filepath.Split(l.File.Name())
	fields := []string{name, l.RunID, bootID, namespaceID}
	for _, processID := range []int{os.Getpid(), supervisorID, commandID} {
		fields = append(fields, string(identifyProcess(processID)))
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(directory+daemonPrefix+strings.Join(fields, "."), os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	return file.Close()
}

func listDaemonRecords(directory, name string) (records []daemonRecord) {
	entries, _ := os.ReadDir(directory) // A producer that cannot read the directory counts nothing.
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Name(), daemonPrefix+name+".")
		if fields := strings.Split(rest, "."); hasPrefix && len(fields) == 6 && stream.IsRunID(fields[0]) {
			records = append(records, daemonRecord{
				joinPath(directory, entry.Name()), fields[0], fields[1], fields[2],
				processIdentity(fields[3]), processIdentity(fields[4]), processIdentity(fields[5]),
			})
		}
	}
	return records
}

// findOrphanedRun returns the run of a daemon of the source name that has lost its producer or supervisor, or "". It replaces the
// record of one that has ended since by a record of its end, so it returns that run only once.
func findOrphanedRun(directory, name string) (runID string, isRunning bool) {
	for _, record := range listDaemonRecords(directory, name) {
		switch bootID, namespaceID, err := readProcessScope(); {
		case err != nil || record.bootID == bootID && record.namespaceID != namespaceID:
		case record.bootID != bootID:
			_ = recordDaemonEnd(directory, name, record.path, record.bootID, math.MaxInt64) // The next call tries again.
		case record.producer.isRunning() && record.supervisor.isRunning():
		case record.supervisor.hasRunningGroup() || record.command.isRunning() || record.command.hasRunningGroup():
			runID, isRunning = record.runID, true
		case recordDaemonEnd(directory, name, record.path, bootID, bootclock.ReadUptime().Milliseconds()) == nil:
			runID = record.runID
		}
	}
	return runID, isRunning
}

// recordDaemonEnd renames the record at recordPath, and removes the source's earlier records of ends.
func recordDaemonEnd(directory, name, recordPath, bootID string, uptimeMilliseconds int64) error {
	earlierEnds := listDaemonEnds(directory, name)
	path := formatDaemonEndPath(directory, name, bootID, uptimeMilliseconds)
	if err := os.Rename(recordPath, path); err != nil {
		return err
	}
	for _, end := range earlierEnds {
		if earlierPath := formatDaemonEndPath(directory, name, end.bootID, end.uptimeMilliseconds); earlierPath != path {
			_ = os.Remove(earlierPath) // One that remains is still true.
		}
	}
	return nil
}

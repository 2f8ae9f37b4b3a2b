package runfile

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

// Recorder records one producer's runs in its source's run file. It is not safe for concurrent use.
type Recorder struct {
	socketPath string
	// requestedName is empty if any source will do. selectedName is that of the file that was last opened.
	requestedName, selectedName string
	// file is nil unless runID has been written to it.
	file  *os.File
	runID string
	// syncFile is (*os.File).Sync, except in tests. syncResult gets its result for the latest run.
	syncFile   func(*os.File) error
	syncResult chan error
}

// NewRecorder returns a Recorder for the source name of the relay that listens on socketPath. An empty name selects the
// first source whose run file no other producer has locked, or else the first.
func NewRecorder(socketPath, name string) *Recorder {
	return &Recorder{socketPath: socketPath, requestedName: name, syncFile: (*os.File).Sync}
}

// StartRun writes a new run ID to the run file, and waits up to syncTimeout for its fsync. After an error, the run has only
// its ID. The producer proceeds with that run, whose empty Source tells the relay of an unknown producer.
func (r *Recorder) StartRun(syncTimeout time.Duration) (stream.Run, error) {
	r.Close()
	r.runID = generateRunID()
	previous, source, err := r.replaceRun(syncTimeout)
	if err != nil {
		r.Close()
		return stream.Run{ID: r.runID}, fmt.Errorf("cannot record the run in the source's run file: %w", err)
	}
	return stream.Run{Source: source, ID: r.runID, Previous: previous}, nil
}

func (r *Recorder) replaceRun(syncTimeout time.Duration) (previous, source string, err error) {
	if err := r.selectFile(); err != nil {
		return "", "", err
	}
	if previous, source, err = readFile(r.file); err != nil {
		return "", "", err
	}
	if _, err := r.file.WriteAt([]byte(r.runID), 0); err != nil {
		return "", "", err
	}
	r.syncResult = make(chan error, 1)
	go func(file *os.File, result chan<- error) { result <- r.syncFile(file) }(r.file, r.syncResult)
	select {
	case err = <-r.syncResult:
	case <-time.After(syncTimeout):
	}
	return previous, source, err
}

// selectFile opens a locked file too if no other is free: a second daemon must break the first one's chain, or its
// traffic would be missing unnoticed.
func (r *Recorder) selectFile() error {
	names, err := r.listCandidates()
	if err != nil {
		return err
	}
	for _, name := range names {
		if r.openFile(name) == nil && r.lockFile() == nil {
			return nil
		}
		r.Close()
	}
	return r.openFile(names[0])
}

// listCandidates returns at least one name, in the order of preference.
func (r *Recorder) listCandidates() ([]string, error) {
	if r.requestedName != "" {
		return []string{r.requestedName}, nil
	}
	directory := GetDirectory(r.socketPath)
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if name := entry.Name(); name == r.selectedName {
			names = slices.Insert(names, 0, name)
		} else if stream.IsSourceName(name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no run file: declare the source in the relay's configuration", directory))
	}
	return names, nil
}

func (r *Recorder) openFile(name string) (err error) {
	r.selectedName = name
	r.file, err = os.OpenFile(joinPath(GetDirectory(r.socketPath), name), os.O_RDWR, 0)
	return err
}

func (r *Recorder) lockFile() error {
	return syscall.Flock(int(r.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

// IsRunCurrent reports whether the last StartRun has succeeded, and the file at the run file's path still names its run.
// The producer asks after it has read the clocks for a heartbeat. If not, it drops that heartbeat, and starts a run
// with an empty Previous.
//
// It opens no file, so it also works in a daemon that has reached its limit of descriptors.
func (r *Recorder) IsRunCurrent() bool {
	if len(r.syncResult) > 0 && <-r.syncResult != nil {
		r.Close()
	}
	if r.file == nil {
		return false
	}
	_ = r.lockFile() // Takes over the lock of a producer that has exited since StartRun.
	openInfo, openErr := r.file.Stat()
	pathInfo, pathErr := os.Stat(r.file.Name())
	runID, _, readErr := readFile(r.file)
	return cmp.Or(openErr, pathErr, readErr) == nil && os.SameFile(openInfo, pathInfo) && runID == r.runID
}

// Close releases the run file for the source's next producer.
func (r *Recorder) Close() {
	if r.file != nil {
		// A child process shares the lock between its fork and its exec, so closing alone might not release it.
		_ = syscall.Flock(int(r.file.Fd()), syscall.LOCK_UN)
		r.file.Close()
		r.file = nil
	}
}

package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
)

// logRunInterval is the time after which the file list is saved again, and a log run is created again if `kalcount reset-sources` has removed it.
const logRunInterval = 500 * time.Millisecond

// markMargin is the time by which the mark of a stop precedes the last poll, for the resolution of file times.
const markMargin = time.Second

const pauseAdvice = "rounds count only if this command starts again; to retire the log, run `kalcount reset-sources`"

// logRecord is what a follower leaves in the run directory, for the time after its stop or crash. If the relay requires the log's
// daemon, that time is a gap, and a read mark lets the next start find lines in it. Any other log has a log run, for which the relay waits.
type logRecord struct {
	sender    *eventSender
	directory runfile.Directory
	openedAt  time.Time
	// slot belongs to the background write while there is one.
	slot logSlot
	// wasRequired is set if the relay required the log's daemon in the previous run, and the log has not lost its heartbeats since.
	wasRequired bool
	// sourceID is that of the last log run, or "" without one.
	sourceID  string
	savedAt   time.Time
	writes    sync.WaitGroup
	isWriting atomic.Bool
}

func newLogRecord(sender *eventSender, directory runfile.Directory) *logRecord {
	return &logRecord{sender: sender, directory: directory, slot: logSlot{directory: directory, logPath: sender.inputName}}
}

// findEarlierRecord reports whether another follower of the log has a record. Otherwise it locks a slot for one.
func (r *logRecord) findEarlierRecord(openErr error) (isFound bool) {
	if logfile.IsFollowed(openErr) || r.slot.isLogRecorded() {
		return true
	}
	if r.slot.file == nil {
		_ = r.slot.selectSlot(func([]byte) (bool, error) { return false, nil }) // Only that function can fail.
	}
	return r.slot.hasRecord()
}

// recordFailedStart makes the relay wait for a log that cannot be opened, unless another follower of that log has a record. It returns cause.
func (r *logRecord) recordFailedStart(cause error) error {
	if r.findEarlierRecord(cause) {
		return cause
	}
	hello, err := r.savePause(time.Now().Add(-markMargin))
	if err != nil {
		return errors.Join(cause, err)
	}
	return errors.Join(fmt.Errorf("%w; %s", cause, pauseAdvice), r.savePauseRun(hello))
}

// reportMissedLines tells the relay whether the log has changed since an earlier follower last read it.
func (r *logRecord) reportMissedLines(modifiedAt, changedAt time.Time) {
	const message = "%s: the rounds from this command's previous run to the log's last change will not count\n"
	s, key := r.sender, r.slot.getKey()
	if r.slot.isAmbiguous {
		changedAt = time.Now()
	}
	readAt, pausedAt := r.directory.GetMarkTime(runfile.GetReadMark(key)), r.directory.GetMarkTime(runfile.GetPauseMark(key))
	pause := runfile.BuildPauseHello(key, pausedAt)
	runs, _ := r.directory.ListLogRuns(key) // Without the directory, the manual's limits apply.
	r.wasRequired = len(runs) == 0 && pausedAt.IsZero() && !readAt.IsZero()
	for _, run := range runs {
		if run.Source != pause.Source { // Its follower has crashed, and a writer may have appended to a file that has been rotated since.
			s.printLoss("the log has no heartbeat that the relay requires, and the previous run of this command has not stopped cleanly")
			s.source.EndEarlierSource(run.Source, time.Unix(run.Start, 0), time.Now())
		}
	}
	switch {
	case !pausedAt.IsZero():
		if changedAt.After(pausedAt) {
			fmt.Fprintf(s.stderr, message, s.inputName)
		} else {
			changedAt = time.Time{}
		}
		s.source.EndEarlierSource(pause.Source, time.Unix(pause.Start, 0), changedAt)
		_ = r.directory.RemoveMark(runfile.GetPauseMark(key)) // A mark that remains can only cost a round.
	case !readAt.IsZero() && modifiedAt.After(readAt):
		fmt.Fprintf(s.stderr, message, s.inputName)
		s.source.EndEarlierSource(rand.Text(), readAt.Add(min(markMargin, modifiedAt.Sub(readAt))), modifiedAt)
	}
}

// isRequired reports whether the relay takes a time without this log's heartbeats for a gap.
func (r *logRecord) isRequired() bool {
	status := r.sender.source.GetStatus()
	return status.IsRequired || (r.wasRequired && !status.IsOptional)
}

// update keeps the record current. It writes in the background, because a slow disk must not delay a poll.
func (r *logRecord) update(follower *logfile.Follower) {
	status, isRequired := r.sender.source.GetStatus(), r.isRequired()
	if isRequired {
		status.SourceID = ""
	}
	isNewSource := status.SourceID != r.sourceID
	if (!isNewSource && time.Since(r.savedAt) < logRunInterval) || r.isWriting.Swap(true) {
		return
	}
	r.sourceID, r.savedAt = status.SourceID, time.Now()
	fileList := follower.EncodeFileList() // Saving it only after a rotation would store the time of that.
	r.writes.Go(func() {
		defer r.isWriting.Store(false)
		r.slot.saveFileList(fileList)
		hello := tick.Hello{Source: status.SourceID, StartMilliseconds: status.StartMilliseconds, Batch: true}
		if isRequired && isNewSource {
			r.saveReadMark(r.openedAt)
		} else if !isRequired && r.directory.SaveLogRun(r.slot.getKey(), hello) == nil {
			_ = r.directory.RemoveMark(runfile.GetReadMark(r.slot.getKey())) // A mark that remains can only cost a round.
			_ = r.directory.EndPossibleLog(r.slot.getKey(), time.Now())      // The relay names a record that remains.
		}
	})
}

func (r *logRecord) saveReadMark(readAt time.Time) {
	_ = r.directory.SaveMark(runfile.GetReadMark(r.slot.getKey()), readAt) // Without it, later lines are in a gap.
	if err := r.directory.RemoveLogRuns(r.slot.getKey()); err != nil {
		fmt.Fprintf(r.sender.stderr, "%s: cannot update the run directory: %v\n", r.sender.inputName, err)
	}
}

// savePause returns the hello of the source that stands for the time from pausedAt until the next start.
func (r *logRecord) savePause(pausedAt time.Time) (tick.Hello, error) {
	mark := runfile.GetPauseMark(r.slot.getKey())
	err := r.directory.SaveMark(mark, pausedAt)
	return runfile.BuildPauseHello(r.slot.getKey(), r.directory.GetMarkTime(mark)), err // As the next start reads it.
}

// savePauseRun makes the relay wait for the pause in later rounds too, also if the log has never existed, because a job can create it.
func (r *logRecord) savePauseRun(hello tick.Hello) error {
	return r.directory.SaveLogRun(r.slot.getKey(), hello)
}

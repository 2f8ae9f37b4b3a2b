package main

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
)

// logRunInterval is the time after which a log run is created again if `kalcount reset-sources` has removed it.
const logRunInterval = 500 * time.Millisecond

// markMargin is the time by which the mark of a stop precedes the last poll, for the resolution of file times.
const markMargin = time.Second

// logRecord is what a follower leaves in the run directory, for the time after its stop or crash. If the relay requires the log's
// daemon, that time is a gap, and a read mark lets the next start find lines in it. Any other log has a log run, for which the relay waits.
type logRecord struct {
	sender    *eventSender
	directory runfile.Directory
	openedAt  time.Time
	// isEstablished is set once the log is known to exist. A mistyped path must not make the relay wait for ever.
	isEstablished bool
	// wasRequired is set if the relay required the log's daemon in the previous run, and the log has not lost its heartbeats since.
	wasRequired bool
	// sourceID is that of the last log run, or "" without one.
	sourceID  string
	savedAt   time.Time
	writes    sync.WaitGroup
	isWriting atomic.Bool
}

// reportMissedLines tells the relay whether the log has changed since an earlier follower last read it.
func (r *logRecord) reportMissedLines(modifiedAt, changedAt time.Time) {
	const message = "%s: the rounds from this command's previous run to the log's last change will not count\n"
	s := r.sender
	readAt, pausedAt := r.directory.GetMarkTime(runfile.GetReadMark(s.inputName)), r.directory.GetMarkTime(runfile.GetPauseMark(s.inputName))
	pause := runfile.BuildPauseHello(s.inputName, pausedAt)
	runs, _ := r.directory.ListLogRuns(s.inputName) // Without the directory, the manual's limits apply.
	r.isEstablished, r.wasRequired = len(runs) > 0, len(runs) == 0 && pausedAt.IsZero() && !readAt.IsZero()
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
		_ = r.directory.RemoveMark(runfile.GetPauseMark(s.inputName)) // A mark that remains can only cost a round.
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
func (r *logRecord) update() {
	status, isRequired := r.sender.source.GetStatus(), r.isRequired()
	if isRequired {
		status.SourceID = ""
	}
	isCurrent := status.SourceID == r.sourceID && (isRequired || time.Since(r.savedAt) < logRunInterval)
	if isCurrent || r.isWriting.Swap(true) {
		return
	}
	r.sourceID, r.savedAt = status.SourceID, time.Now()
	r.writes.Go(func() {
		defer r.isWriting.Store(false)
		hello := tick.Hello{Source: status.SourceID, StartMilliseconds: status.StartMilliseconds, Batch: true}
		if isRequired {
			r.saveReadMark(r.openedAt)
		} else if r.directory.SaveLogRun(r.sender.inputName, hello) == nil {
			_ = r.directory.RemoveMark(runfile.GetReadMark(r.sender.inputName)) // A mark that remains can only cost a round.
		}
	})
}

func (r *logRecord) saveReadMark(readAt time.Time) {
	_ = r.directory.SaveMark(runfile.GetReadMark(r.sender.inputName), readAt) // Without it, later lines are in a gap.
	if err := r.directory.RemoveLogRuns(r.sender.inputName); err != nil {
		fmt.Fprintf(r.sender.stderr, "%s: cannot update the run directory: %v\n", r.sender.inputName, err)
	}
}

// savePause returns the hello of the source that stands for the time from pausedAt until the next start.
func (r *logRecord) savePause(pausedAt time.Time, hasFile bool) (tick.Hello, error) {
	mark := runfile.GetPauseMark(r.sender.inputName)
	r.isEstablished = r.isEstablished || hasFile
	err := r.directory.SaveMark(mark, pausedAt)
	return runfile.BuildPauseHello(r.sender.inputName, r.directory.GetMarkTime(mark)), err // As the next start reads it.
}

// savePauseRun makes the relay wait for the pause in later rounds too.
func (r *logRecord) savePauseRun(hello tick.Hello) error {
	if !r.isEstablished {
		return r.directory.RemoveLogRuns(r.sender.inputName)
	}
	return r.directory.SaveLogRun(r.sender.inputName, hello)
}

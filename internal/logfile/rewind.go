package logfile

import (
	"bytes"
	"time"
)

// maxCreationDelay is the time after its birth for which a file is new. It exceeds the resolution of file times, and is below
// systemd's default RestartSec.
const maxCreationDelay = 50 * time.Millisecond

// isNewAt reports whether f had just been created at emptyAt. Otherwise it may have had lines, and have been truncated.
func (f *openFile) isNewAt(emptyAt time.Time) bool {
	birthTime := getBirthTime(f.file)
	return !birthTime.IsZero() && emptyAt.Sub(birthTime) <= maxCreationDelay
}

// numberedRun is the start of a daemon's run in a file.
type numberedRun struct {
	offset    int64
	startedAt time.Time
	// previousEndedAt is the time in the last heartbeat of the previous run, or zero if the file has none.
	previousEndedAt time.Time
}

// RewindToNewRun makes the first Poll begin with a numbered run that has started within maxAge and has not ended. It returns the
// time of that start, or zero without such a run. No line counts twice, because a follower that stops within a run loses its round.
func (f *Follower) RewindToNewRun(maxAge time.Duration) (startedAt time.Time, err error) {
	if !f.hadFile || len(f.files) == 0 {
		return time.Time{}, nil
	}
	file := f.files[len(f.files)-1]
	if file.offset == 0 {
		return time.Time{}, nil
	}
	start := max(file.offset-int64(len(f.buffer)), 0)
	data, err := file.readAt(f.buffer[:file.offset-start], start)
	defer clear(data)
	run := findUnfinishedRun(data, start)
	if err != nil || run == nil || time.Since(run.startedAt).Abs() > maxAge {
		return time.Time{}, err
	}
	if run.previousEndedAt.IsZero() && !file.isNewAt(run.startedAt) {
		return time.Time{}, nil
	}
	file.rewoundRun = run
	return run.startedAt, file.setOffset(run.offset)
}

// findUnfinishedRun returns the run in which data, from offset on, ends. It is nil unless that run follows a clean exit or the file's
// start, because only those date the lines before it.
func findUnfinishedRun(data []byte, offset int64) (run *numberedRun) {
	var endedAt time.Time
	isBetweenRuns := offset == 0
	splitter := Splitter{HandleLine: func(line []byte) {
		var next heartbeat
		if isHeartbeat(line) {
			next, _ = parseHeartbeat(line) // An invalid one is not numbered.
		}
		switch {
		case !next.isNumbered():
			isBetweenRuns = isBetweenRuns && !isEvent(line) && !isTorn(line)
			return
		case next.IsLast:
			run, endedAt = nil, time.UnixMilli(int64(*next.Milliseconds))
		case *next.Sequence == 0 && isBetweenRuns:
			run = &numberedRun{offset, time.UnixMilli(int64(*next.Milliseconds)), endedAt}
		}
		isBetweenRuns = next.IsLast
	}}
	defer splitter.reset(false)
	for line := range bytes.Lines(data) {
		splitter.Split(line)
		splitter.FlushObject()
		offset += int64(len(line))
	}
	return run
}

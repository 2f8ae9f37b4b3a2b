package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
)

const livePollInterval = 100 * time.Millisecond

// minDeclaredStall is the longest time between two marks that the source does not declare to the relay.
const minDeclaredStall = 500 * time.Millisecond

// computePollDelay returns the time until the next multiple of livePollInterval, so that a tick closes at its second boundary.
func computePollDelay() time.Duration {
	return livePollInterval - time.Duration(time.Now().Nanosecond())%livePollInterval
}

// waitForBacklog lets the reader of a pipe pass on the backlog of a stall since markedAt, which then lasts until the end of this wait.
// A daemon that a full pipe has blocked has a backlog of its own.
func waitForBacklog(markedAt time.Time) {
	if time.Since(markedAt) > minDeclaredStall {
		time.Sleep(livePollInterval)
	}
}

// waitForDueHeartbeat extends a stall that ends before a second's first livePollInterval has, because a heartbeat of that interval
// dates it. It reports whether it has waited, in which case the caller reads its input again. It extends no stall to s.maxLag.
func (s *eventSender) waitForDueHeartbeat() (hasWaited bool) {
	now := time.Now()
	lag, delay := now.Sub(s.markedAt), livePollInterval-time.Duration(now.Nanosecond())
	if delay <= 0 || lag <= minDeclaredStall || lag+delay+livePollInterval > s.maxLag {
		return false
	}
	time.Sleep(delay)
	return true
}

// openForwarder opens a source that starts at once, like a daemon, and lets the caller close its ticks.
func (s *eventSender) openForwarder(socketPath string, options client.Options) (err error) {
	options.MaxLag, options.OnUncounted = s.maxLag, s.printUncounted
	s.hasStarted.Store(true)
	s.source, err = client.Open(socketPath, options)
	s.markedAt = time.Now()
	return err
}

func (s *eventSender) printUncounted(reason string) {
	if reason == "" {
		fmt.Fprintln(s.stderr, "the relay counts events")
	} else {
		fmt.Fprintf(s.stderr, "the relay does not count events: %s\n", reason)
	}
}

// holdUntilMark holds the ticks from firstUnverifiedTick on, unless that is 0, and those from the last mark on. A heartbeat must
// not close the latter, because only the next mark declares a stall in them.
func (s *eventSender) holdUntilMark(firstUnverifiedTick int64) {
	markedTick := s.source.GetTick()
	s.source.HoldTicks(min(cmp.Or(firstUnverifiedTick, markedTick), markedTick))
}

// advanceTick returns the tick of the lines after a heartbeat of writtenAt. The caller has called holdUntilMark.
func (s *eventSender) advanceTick(writtenAt time.Time, isInFirstSecondOfRun bool) int64 {
	// A run that has begun before the current tick is a backlog at any delay. It has no event of an earlier second.
	if isInFirstSecondOfRun && writtenAt.Unix() < s.source.GetTick() {
		s.source.ReportBacklog(writtenAt.Truncate(time.Second))
		writtenAt = time.Time{}
	}
	return s.source.AdvanceTick(writtenAt)
}

// markCaughtUp declares any stall, and only then releases the ticks before firstUnverifiedTick, or all if that is 0.
func (s *eventSender) markCaughtUp(firstUnverifiedTick int64) {
	defer s.source.HoldTicks(firstUnverifiedTick)
	if s.markedAt = time.Now(); s.source.MarkCaughtUp() {
		s.printLoss(fmt.Sprintf("this command stalled for longer than --max-lag %v, so the times of some events are unknown", s.maxLag))
	}
}

func (s *eventSender) reportLoss(cause string) {
	s.source.ReportLoss()
	s.printLoss(cause)
}

// printLoss prints each cause once, because a cause can recur with each event, and the lines would count them.
func (s *eventSender) printLoss(cause string) {
	if slices.Contains(s.lossCauses, cause) {
		return
	}
	s.lossCauses = append(s.lossCauses, cause)
	fmt.Fprintf(s.stderr, "%s: the current round will not count: %s\n", s.inputName, cause)
}

// forwardPipe covers the time in which the input is open.
func (s *eventSender) forwardPipe(ctx context.Context, socketPath string) error {
	if s.isRegularFile {
		return fmt.Errorf("%s is a regular file, but --continuous needs a pipe: use --follow for a log", s.inputName)
	}
	if s.stdin == nil {
		return errors.New("--continuous reads standard input: redirect a FIFO with <")
	}
	backlogSince, hasBacklog := findBacklog(s.stdin)
	drainedAt := time.Now()
	if hasBacklog && !backlogSince.IsZero() {
		drainedAt = drainedAt.Add(min(backlogSince.Sub(drainedAt), 0)) // Add keeps the monotonic reading.
	}
	pipe := newDaemonPipe(s, drainedAt)
	if err := s.openForwarder(socketPath, s.buildOptions()); err != nil {
		return err
	}
	if hasBacklog && backlogSince.IsZero() {
		s.reportLoss("the pipe holds events of an unknown time; start this command with the daemon")
	} else if hasBacklog {
		s.source.ReportBacklog(backlogSince)
	}
	// A service manager signals the whole pipeline, and the daemon may still write its last events.
	var waitExpired <-chan struct{}
	markedAt := time.Now()
	for inputDone, signaled := startInput(pipe.sendLines), ctx.Done(); ; {
		select {
		case <-time.After(computePollDelay()):
			waitForBacklog(markedAt)
			markedAt = time.Now()
			pipe.markCaughtUp()
			s.source.RecordHeartbeat()
		case err := <-inputDone:
			pipe.markCaughtUp()
			if err != nil {
				s.source.ReportLoss()
			} else if file, isFile := s.stdin.(*os.File); isFile {
				markPipeEmpty(file)
			}
			return s.finishRun(ctx, err)
		case <-signaled:
			var release func()
			waitExpired, release = s.startWriterWait()
			defer release()
			signaled = nil
		case <-waitExpired:
			return s.abortRun("its writer is still running")
		}
	}
}

// markPipeEmpty sets the access time, which dates the next run's backlog, because only a read with data does. A FIFO can get a new
// writer at any time, so the time is one at which it was still empty.
func markPipeEmpty(file *os.File) {
	emptyAt := unix.NsecToTimeval(time.Now().UnixNano())
	if _, hasBacklog := findBacklog(file); !hasBacklog {
		_ = unix.Futimes(int(file.Fd()), []unix.Timeval{emptyAt, emptyAt}) // An older time can only cost a round.
	}
}

// findBacklog reports whether a pipe holds bytes. They were all written after its access time, which is that of its creation or of an
// earlier read. since is zero if that is unknown.
func findBacklog(input io.Reader) (since time.Time, hasBacklog bool) {
	file, isFile := input.(*os.File)
	if !isFile {
		return since, false
	}
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) == nil && status.Atim.Sec > 0 { // A socket may have no times.
		since = time.Unix(status.Atim.Unix())
	}
	return since, pollInput(int(file.Fd()), 0)
}

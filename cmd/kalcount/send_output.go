package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
)

func isTerminal(output io.Writer) bool {
	if queue, isQueue := output.(*queuedWriter); isQueue {
		output = queue.output
	}
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

// showsLineNumbers reports whether line numbers, which count events too, are those of a file or go to a terminal.
func (s *eventSender) showsLineNumbers() bool {
	return s.isRegularFile || isTerminal(s.stderr)
}

func (s *eventSender) formatLineError(lineNumber int64, err error) error {
	if !s.showsLineNumbers() {
		return fmt.Errorf("%s: %w", s.inputName, err)
	}
	return fmt.Errorf("%s:%d: %w", s.inputName, lineNumber, err)
}

func (s *eventSender) printOutage(reason string) {
	if reason != "" && s.hasStarted.Load() {
		fmt.Fprintf(s.stderr, "reconnecting: %s\n", reason)
	}
}

func (s *eventSender) printRejection(rejection client.Rejection) {
	if lineNumber, ok := s.lines.findLineNumber(rejection.EventIndex); ok {
		fmt.Fprintf(s.stderr, "%s:%d: %s\n", s.inputName, lineNumber, rejection.Cause)
	} else {
		fmt.Fprintf(s.stderr, "%s: a line that is no longer buffered: %s\n", s.inputName, rejection.Cause)
	}
}

func (s *eventSender) printWarning(warning client.Warning) {
	warning.Cause = "warning: " + warning.Cause
	s.printRejection(client.Rejection(warning))
}

// lineRun is the start of a sequence of events on consecutive lines.
type lineRun struct{ eventIndex, lineNumber int64 }

// lineNumberIndex maps unacknowledged events to their input lines, which blank lines shift.
type lineNumberIndex struct {
	mutex sync.Mutex
	runs  []lineRun
}

// addRun appends run and removes the runs that end before firstPendingIndex.
func (x *lineNumberIndex) addRun(run lineRun, firstPendingIndex int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.runs) > 1 && x.runs[1].eventIndex <= firstPendingIndex {
		x.runs = x.runs[1:]
	}
	x.runs = append(x.runs, run)
}

func (x *lineNumberIndex) findLineNumber(eventIndex int64) (int64, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	following, _ := slices.BinarySearchFunc(x.runs, eventIndex+1, func(run lineRun, index int64) int {
		return cmp.Compare(run.eventIndex, index)
	})
	if following == 0 {
		return 0, false
	}
	run := x.runs[following-1]
	return run.lineNumber + eventIndex - run.eventIndex, true
}

package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"golang.org/x/term"

	"github.com/kalvane/kalcount/client"
)

// exitError is a failure with its own exit status.
type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

func getExitStatus(err error) int {
	if failure, hasStatus := errors.AsType[exitError](err); hasStatus {
		return failure.status
	}
	return 1
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func (s *eventSender) printOutage(reason string) {
	if reason != "" {
		fmt.Fprintf(s.stderr, "reconnecting: %s\n", reason)
	}
}

func (s *eventSender) printUncounted(reason string) {
	if reason == "" {
		fmt.Fprintln(s.stderr, "the relay counts events")
	} else {
		fmt.Fprintf(s.stderr, "the relay does not count events: %s\n", reason)
	}
}

// showsLineNumbers is false for a log, which would keep them as counts, and for a stream, whose lines are not numbered.
func (s *eventSender) showsLineNumbers() bool { return !s.isContinuous && isTerminal(s.stderr.output) }

func (s *eventSender) printRejection(rejection client.Rejection) {
	s.rejectionToken.Store(rand.Uint64() | 1)
	if s.showsLineNumbers() {
		fmt.Fprintf(s.stderr, "%s:%d: %s\n", s.inputName, rejection.EventIndex+1, rejection.Cause)
	} else {
		s.log.LogRejection(rejection.Cause)
	}
}

func (s *eventSender) printWarning(warning client.Warning) {
	if s.showsLineNumbers() {
		fmt.Fprintf(s.stderr, "%s:%d: warning: %s\n", s.inputName, warning.EventIndex+1, warning.Cause)
	} else {
		s.log.LogWarning(warning.Cause)
	}
}

package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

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
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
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

func (s *eventSender) printRejection(rejection client.Rejection) {
	fmt.Fprintf(s.stderr, "%s:%d: %s\n", s.inputName, rejection.EventIndex+1, rejection.Cause)
}

func (s *eventSender) printWarning(warning client.Warning) {
	warning.Cause = "warning: " + warning.Cause
	s.printRejection(client.Rejection(warning))
}

// Package truetime is the clock of the test network's schedule and records. It follows the monotonic clock from the
// supervisor's start, so a step of the machine's wall clock reaches only the nodes and their sources.
package truetime

import (
	"os"
	"time"
)

// errorVariable holds the error of the wall clock at the start of a child process.
const errorVariable = "KALCOUNT_TESTNET_CLOCK_ERROR"

var (
	startTime = time.Now()
	// The supervisor has no such variable, and takes the wall clock at its start as correct.
	startError, _ = time.ParseDuration(os.Getenv(errorVariable))
)

// Now returns the true time, without a monotonic reading.
func Now() time.Time { return startTime.Round(0).Add(time.Since(startTime) - startError) }

// MeasureClockError returns how far the wall clock is ahead of the true time. One reading of both clocks gives it, so a
// stall of the process does not count.
func MeasureClockError() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(startTime.Round(0)) - now.Sub(startTime) + startError
}

// FormatVariable returns the environment variable that gives a child process the same true time.
func FormatVariable() string { return errorVariable + "=" + MeasureClockError().String() }

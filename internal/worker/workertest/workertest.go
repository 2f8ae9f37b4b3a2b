// Package workertest observes the child processes of a test.
package workertest

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// ReadUsage returns the totals of this process and its reaped children.
func ReadUsage(b *testing.B) (cpuMicroseconds, faultCount float64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		assert.RequireNoError(b, syscall.Getrusage(who, &usage))
		cpuMicroseconds += float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
		faultCount += float64(usage.Minflt)
	}
	return cpuMicroseconds, faultCount
}

// ExpectNoChildren fails t if a child process has not been reaped.
func ExpectNoChildren(t *testing.T) {
	t.Helper()
	if pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); !errors.Is(err, syscall.ECHILD) {
		t.Errorf("a child process remains: wait4 returned %d, %v", pid, err)
	}
}

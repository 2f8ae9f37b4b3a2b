package logfile

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// copyAfterChange opens a follower, which does not poll during change, and returns all that it then copies.
func copyAfterChange(t *testing.T, path string, change func()) string {
	follower, err := Open(path, time.Hour, func(err error) { t.Error(err) })
	assert.RequireNoError(t, err)
	defer follower.Close()
	change()
	follower.Stop()
	var output strings.Builder
	assert.RequireNoError(t, follower.CopyTo(t.Context(), &output))
	return output.String()
}

func TestLogWhoseDirectoryExistsOnlyBetweenTwoPollsIsCopied(t *testing.T) {
	t.Parallel()
	directory := t.TempDir() + "/daemon"
	var violation error
	if copyAfterChange(t, directory+"/events", func() {
		assert.RequireNoError(t, errors.Join(os.Mkdir(directory, 0o700), os.WriteFile(directory+"/events", []byte("{}\n"), 0o600)))
		time.Sleep(time.Second)
		assert.RequireNoError(t, os.RemoveAll(directory))
	}) == "" {
		violation = errors.New("the follower has not opened the log")
	}
	knownissue.ExpectFailure(t, "removed-log-directory-loses-short-run", violation, "has not opened the log")
}

func TestLogOfAnotherSourceIsNoRotatedFile(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/events"
	const otherLog = `["heartbeat",{"source":"second@key","run":"0123456789abcdef","sequence":0,"time_ms":0,"uptime_ms":0},0]` + "\n"
	ownLog := strings.Replace(otherLog, "second", "first", 1)
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(ownLog), 0o600), os.WriteFile(path+"-2", []byte(otherLog), 0o600)))
	var violation error
	if strings.Contains(copyAfterChange(t, path, func() {}), otherLog) {
		violation = errors.New("the follower has copied the other source's log")
	}
	knownissue.ExpectFailure(t, "second-log-passes-for-rotated-file", violation, "the other source's log")
}

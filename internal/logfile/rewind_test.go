package logfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestFollowerRewindsOnlyToANewUnfinishedRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldStart, oldEnd, endedAt := formatHeartbeat(0, 0, false)+"{}\n", formatHeartbeat(1, 1, true), time.Now()
		time.Sleep(time.Minute)
		newStart := formatHeartbeat(0, 0, false) + "{}\n"
		for name, test := range map[string]struct {
			contents           string
			isRewound          bool
			expectedModifiedAt time.Time
		}{
			"new file":           {newStart, true, time.Time{}},
			"after text":         {"starting\n" + newStart, true, time.Time{}},
			"after a clean exit": {strings.Repeat("{}\n", ReadBytes) + oldEnd + newStart, true, endedAt},
			"after a crash":      {contents: oldStart + newStart},
			"after an event":     {contents: oldStart + oldEnd + "{}\n" + newStart},
			"old run":            {contents: oldStart},
			"finished run":       {contents: newStart + formatHeartbeat(1, 1, true)},
			"rotated run":        {contents: formatHeartbeat(1, 1, false)},
		} {
			l := openTestLog(t, test.contents)
			if startedAt, err := l.follower.RewindToNewRun(time.Second); err != nil || startedAt.IsZero() == test.isRewound {
				t.Fatalf("%s: startedAt is %v with error %v", name, startedAt, err)
			}
			if !test.isRewound {
				l.expectPoll(nil)
				continue
			}
			if modifiedAt := l.follower.GetModificationTime(); !modifiedAt.Equal(test.expectedModifiedAt) {
				t.Errorf("%s: modifiedAt is %v, expected %v", name, modifiedAt, test.expectedModifiedAt)
			}
			l.expectPoll(nil, strings.Fields(newStart)...)
		}
	})
}

func TestFileThatMayHaveBeenTruncatedCountsAsModified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		info, err := os.Stat(t.TempDir())
		assert.RequireNoError(t, err)
		time.Sleep(time.Until(info.ModTime().Add(time.Hour).Truncate(time.Second))) // Each new file is now an hour old.
		for _, contents := range []string{"", formatHeartbeat(0, 0, false)} {
			path := filepath.Join(t.TempDir(), "events.jsonl")
			assert.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(contents), 0o600), os.Chtimes(path, time.Now(), time.Now())))
			follower, err := Open(path, func([]byte) {})
			assert.RequireNoError(t, err)
			t.Cleanup(follower.Close)
			startedAt, err := follower.RewindToNewRun(time.Second)
			if modifiedAt := follower.GetModificationTime(); err != nil || !startedAt.IsZero() || !modifiedAt.Equal(time.Now()) {
				t.Errorf("%q: startedAt is %v and modifiedAt is %v with error %v, expected no rewind and %v", contents, startedAt, modifiedAt, err, time.Now())
			}
		}
	})
}

func TestTruncationOfANewFileCountsAsModified(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, errors.Join(os.WriteFile(path, []byte("{}\n"), 0o600), os.Truncate(path, 0)))
	birthTime := readBirthTime(unix.AT_FDCWD, path)
	if birthTime.IsZero() {
		t.Skip("the file system has no birth times")
	}
	assert.RequireNoError(t, os.Chtimes(path, birthTime, birthTime.Add(maxCreationDelay)))
	follower, err := Open(path, func([]byte) {})
	assert.RequireNoError(t, err)
	defer follower.Close()
	var violation error
	if follower.GetModificationTime().IsZero() {
		violation = errors.New("a file that has had an event passes for unwritten")
	}
	knownissue.ExpectFailure(t, "rewind-hides-truncation", violation)
}

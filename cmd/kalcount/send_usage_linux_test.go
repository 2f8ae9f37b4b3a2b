package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
)

func TestUsageErrorDoesNotRecordALinkToAFollowedLog(t *testing.T) {
	t.Parallel()
	socketPath, path, linkPath := filepath.Join(t.TempDir(), "events.sock"), filepath.Join(t.TempDir(), "events.jsonl"), filepath.Join(t.TempDir(), "link")
	directory := runfile.FindDirectory(socketPath)
	logDirectory, err := os.Open(filepath.Dir(path))
	assert.RequireNoError(t, errors.Join(err, directory.Create(-1), os.Symlink(path, linkPath)))
	defer logDirectory.Close()
	// Unlike a Follower in this process, an open file description's lock conflicts like another process's.
	assert.RequireNoError(t, unix.FcntlFlock(logDirectory.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
	command := newSendCommand()
	command.SetErr(io.Discard)
	recordUnsentInputs(command, sendArguments{socketPath: socketPath, paths: []string{linkPath}, isFollowing: true})
	if runs, err := directory.ListAllLogRuns(); err != nil || len(runs) != 0 {
		t.Errorf("the log runs are %+v with error %v, expected none", runs, err)
	}
}

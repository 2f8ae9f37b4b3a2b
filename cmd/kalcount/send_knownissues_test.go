package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRotationWithoutLinesAfterAFollowersCrashIsNoLoss(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	directory, path := runfile.FindDirectory(relay.SocketPath), filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, errors.Join(
		directory.Create(-1), directory.SaveMark(runfile.GetStartMark(path), time.Now().Add(-time.Hour)), os.WriteFile(path, nil, 0o600),
	))
	_, violation := startFollowing(t, relay, path).stop()
	if !errors.Is(violation, client.ErrDiscarded) {
		assert.RequireNoError(t, violation)
	}
	knownissue.ExpectFailure(t, "follow-rotation-after-crash", violation)
}

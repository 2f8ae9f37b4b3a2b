package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

const heartbeatLine = `{"type": "heartbeat"}`

// followedLog is a running `send --follow`.
type followedLog struct {
	*testing.T
	relay *ticktest.Relay
	path  string
	// stop ends the command, and returns its standard error and its error.
	stop func() (string, error)
}

func startFollowing(t *testing.T, relay *ticktest.Relay, path string) *followedLog {
	ctx, cancel := context.WithCancel(t.Context())
	helloCount, done := relay.GetRecord().HelloCount, make(chan struct{})
	var stderr string
	var err error
	go func() {
		defer close(done)
		stderr, err = runSendCommand(ctx, relay, nil, "--follow", "--max-lag=4s", path)
	}()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > helloCount })
	return &followedLog{t, relay, path, func() (string, error) { cancel(); <-done; return stderr, err }}
}

func startFollowingNewLog(t *testing.T) *followedLog {
	return startFollowing(t, ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl"))
}

func (l *followedLog) appendLines(lines ...string) {
	// A child of a parallel test would hold the file open until its exec, like a second writer.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	assert.RequireNoError(l.T, err)
	defer file.Close()
	_, err = file.WriteString(strings.Join(lines, "\n") + "\n")
	assert.RequireNoError(l.T, err)
}

func (l *followedLog) waitForEvent(line string) {
	l.Helper()
	l.relay.WaitUntil(func(r ticktest.Record) bool { return slices.Contains(r.Events, line) })
}

func TestFollowCountsOnceAcrossRotationAndRelayRestart(t *testing.T) {
	t.Parallel()
	l := startFollowingNewLog(t)
	var expected []string
	appendEvents := func() {
		lines := []string{heartbeatLine}
		for range 25 {
			lines = append(lines, fmt.Sprintf(`{"n":%d}`, len(expected)+len(lines)))
		}
		l.appendLines(lines...)
		expected = append(expected, lines...)
	}
	appendEvents()
	l.relay.WaitUntil(func(r ticktest.Record) bool { return r.GoodbyeCount == 1 })
	appendEvents()
	assert.RequireNoError(t, os.Rename(l.path, l.path+".1"))
	appendEvents()
	l.relay.Stop()
	appendEvents()
	l.relay.Start()

	// The heartbeats have ended, so the stop is clean, and the silence before it is not covered.
	_, err := l.stop()
	if r := l.relay.GetRecord(); err != nil || !slices.Equal(r.Events, expected) || r.GapCount != 0 || r.CoveredTickCount < 1 || r.CoveredTickCount > 3 {
		t.Errorf("error is %v and record is %+v, expected %d events, no gap and 1 to 3 covered ticks", err, r, len(expected))
	}
}

func TestFollowDeclaresTruncationLost(t *testing.T) {
	t.Parallel()
	l := startFollowingNewLog(t)
	l.appendLines(`{"n":1}`)
	l.waitForEvent(`{"n":1}`)
	assert.RequireNoError(t, os.Truncate(l.path, 0))
	l.relay.WaitUntil(func(r ticktest.Record) bool { return r.GapCount == 1 })
	if stderr, _ := l.stop(); !strings.Contains(stderr, "will not count: lines may be lost: the file was truncated") {
		t.Errorf("stderr is %q", stderr)
	}
}

func TestFollowerRestartDuringWritesRepeatsNothingAndCostsTheRound(t *testing.T) {
	t.Parallel()
	l := startFollowingNewLog(t)
	l.appendLines(`{"n":1}`)
	l.waitForEvent(`{"n":1}`)
	if _, err := l.stop(); err == nil || !strings.Contains(err.Error(), "will not count") {
		t.Errorf("error is %v", err)
	}
	l.appendLines(`{"n":2}`)
	l = startFollowing(t, l.relay, l.path)
	l.relay.WaitUntil(func(r ticktest.Record) bool { return r.GapCount == 1 })
	time.Sleep(time.Second + 2*livePollInterval) // The lost tick ends.
	l.appendLines(`{"n":3}`)
	l.waitForEvent(`{"n":3}`)
	_, _ = l.stop()
	if r := l.relay.GetRecord(); !slices.Equal(r.Events, []string{`{"n":1}`, `{"n":3}`}) || r.GoodbyeCount != 0 || r.CoveredTickCount != 0 {
		t.Errorf("record is %+v, expected events 1 and 3, no goodbye, and no covered tick without heartbeats", r)
	}
}

func TestOnlyAStallDelaysThePipesNextMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for lag, expected := range map[time.Duration]time.Duration{2 * livePollInterval: 0, time.Second: livePollInterval} {
			start := time.Now()
			if waitForBacklog(start.Add(-lag)); time.Since(start) != expected {
				t.Errorf("lag %v: the delay is %v, expected %v", lag, time.Since(start), expected)
			}
		}
	})
}

func TestOnlyContinuousPipeCoversTime(t *testing.T) {
	t.Parallel()
	for flag, isCovering := range map[string]bool{"--continuous": true, "--continuous=false": false} {
		relay := ticktest.StartRelay(t, ticktest.Behavior{})
		reader, writer := io.Pipe()
		result := make(chan error)
		go func() {
			_, err := runSendCommand(t.Context(), relay, io.MultiReader(strings.NewReader("{}\n"), reader), flag, "--max-lag=1m")
			result <- err
		}()
		relay.WaitUntil(func(r ticktest.Record) bool { return len(r.Events) == 1 })
		writer.Close()
		if err, r := <-result, relay.GetRecord(); err != nil || (r.CoveredTickCount > 0) != isCovering || r.GoodbyeCount != 1 {
			t.Errorf("%s: error is %v and record is %+v", flag, err, r)
		}
	}
}

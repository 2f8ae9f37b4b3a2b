package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func startFollowingWithRunDirectory(t *testing.T) (*followedLog, runfile.Directory) {
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	directory := runfile.FindDirectory(relay.SocketPath)
	assert.RequireNoError(t, directory.Create(-1))
	return startFollowing(t, relay, filepath.Join(t.TempDir(), "events.jsonl")), directory
}

func (l *followedLog) waitForLogRunCount(directory runfile.Directory, expected int) {
	l.Helper()
	l.relay.WaitUntil(func(ticktest.Record) bool {
		runs, err := directory.ListAllLogRuns()
		return err == nil && len(runs) == expected
	})
}

// rotateAfterFollowerCrash returns a rotated log with one heartbeat, a relay with its crashed follower's run directory, and the heartbeat's tick.
func rotateAfterFollowerCrash(t *testing.T) (l *followedLog, relay *ticktest.Relay, writtenTick int64) {
	l, directory := startFollowingWithRunDirectory(t)
	l.waitForLogRunCount(directory, 1)
	l.appendLines(heartbeatLine)
	writtenTick = time.Now().Unix()
	l.waitForLogRunCount(directory, 0)
	// A crash would leave the run directory as it is now.
	relay = ticktest.StartRelay(t, ticktest.Behavior{})
	assert.RequireNoError(t, os.Rename(string(directory), string(runfile.FindDirectory(relay.SocketPath))))
	_, err := l.stop()
	assert.RequireNoError(t, errors.Join(err, os.Rename(l.path, l.path+".1"), os.WriteFile(l.path, nil, 0o600)))
	return l, relay, writtenTick
}

// After a crash, an earlier mark would cost rounds that precede the follower's start, and a later one could hide unread lines.
func TestReadMarkOfARunningFollowerIsItsStartTime(t *testing.T) {
	t.Parallel()
	earliest := time.Now().Truncate(time.Second) // A file system may store whole seconds.
	l, directory := startFollowingWithRunDirectory(t)
	latest := time.Now()
	l.waitForLogRunCount(directory, 1)
	l.appendLines(heartbeatLine)
	l.waitForLogRunCount(directory, 0)
	if readAt := directory.GetMarkTime(runfile.GetReadMark(l.path)); readAt.Before(earliest) || readAt.After(latest) {
		t.Errorf("readAt is %v, expected a time from %v to %v", readAt, earliest, latest)
	}
	_, err := l.stop()
	assert.RequireNoError(t, err)
}

func TestRotationWithoutLinesAfterAFollowersCrashIsNoLoss(t *testing.T) {
	t.Parallel()
	l, relay, _ := rotateAfterFollowerCrash(t)
	// The last line has the time of the read mark, and only the rotation follows it.
	readAt := runfile.FindDirectory(relay.SocketPath).GetMarkTime(runfile.GetReadMark(l.path))
	if readAt.IsZero() {
		t.Fatal("the follower has left no read mark")
	}
	assert.RequireNoError(t, os.Chtimes(l.path+".1", readAt, readAt))
	_, err := startFollowing(t, relay, l.path).stop()
	assert.RequireNoError(t, err)
}

// Nothing shows that the crashed follower has read the heartbeat, so the ticks up to that line may be lost, but no later one.
func TestLineAfterTheReadMarkOfACrashedFollowerLosesNoLaterTick(t *testing.T) {
	t.Parallel()
	l, relay, writtenTick := rotateAfterFollowerCrash(t)
	var lines sync.Map
	sender := &eventSender{inputName: l.path, stderr: io.Discard, timeout: time.Minute, maxLag: time.Hour, interrupted: t.Context()}
	sender.dial = func(ctx context.Context, socketPath string) (net.Conn, error) {
		connection, err := unixsocket.Dial(ctx, socketPath)
		return recordingConnection{connection, &lines}, err
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := sender.followLog(ctx, relay.SocketPath); !errors.Is(err, client.ErrDiscarded) {
		assert.RequireNoError(t, err)
	}
	for line := range lines.Range {
		message, _ := tick.Parse([]byte(line.(string)))
		if hello, isHello := message.(tick.Hello); isHello && hello.Acknowledged >= hello.Start && hello.Acknowledged > writtenTick {
			t.Errorf("%+v declares a tick after %d lost", hello, writtenTick)
		}
	}
}

func TestLogKeepsItsRunAfterAStopWhetherOrNotItExists(t *testing.T) {
	t.Parallel()
	l, directory := startFollowingWithRunDirectory(t)
	for stepIndex, changeLog := range []func() error{
		func() error { return nil },
		func() error { return os.WriteFile(l.path, nil, 0o600) },
		func() error { return os.Remove(l.path) },
		func() error { return nil },
	} {
		assert.RequireNoError(t, changeLog())
		_, stopErr := l.stop() // It reports a change of the log's directory.
		pause := runfile.BuildPauseHello(l.path, directory.GetMarkTime(runfile.GetPauseMark(l.path)))
		// A writer may go on in the removed file, so that stop leaves the follower's own run, as a crash does.
		isAborted := stepIndex == 2
		if runs, err := directory.ListAllLogRuns(); err != nil || len(runs) != 1 || (runs[0] == pause) == isAborted {
			t.Errorf("step %d: the log runs are %+v with errors %v and %v, and the pause is %s", stepIndex, runs, stopErr, err, pause.Source)
		}
		l = startFollowing(t, l.relay, l.path)
	}
	_, _ = l.stop()
}

func TestFollowerThatCannotOpenItsLogLeavesALogRun(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	path := t.TempDir() // It is no regular file.
	for range 2 {
		_, err := runSendCommand(t.Context(), relay, nil, "--follow", path)
		if runs, listErr := directory.ListAllLogRuns(); err == nil || listErr != nil || len(runs) != 1 {
			t.Errorf("the log runs are %+v with errors %v and %v, expected 1", runs, err, listErr)
		}
	}
}

func TestFollowerLosesTheRoundOnlyIfANumberedRunHasNoLastHeartbeat(t *testing.T) {
	t.Parallel()
	for isLast, expectedErr := range map[bool]error{true: nil, false: client.ErrDiscarded} {
		const format = `{"type":"heartbeat","sequence":%d,"event_count":%d,"time_ms":%d,"last":%t}`
		relay, path := ticktest.StartRelay(t, ticktest.Behavior{}), filepath.Join(t.TempDir(), "events.jsonl")
		ctx, stop := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() {
			_, err := runSendCommand(ctx, relay, nil, "--follow", "--max-lag=1h", path)
			result <- err
		}()
		relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > 0 })
		now := time.Now().UnixMilli()
		(&followedLog{T: t, path: path}).appendLines(fmt.Sprintf(format, 0, 0, now, false), "{}", fmt.Sprintf(format, 1, 1, now, isLast))
		stop()
		if err, r := <-result, relay.GetRecord(); !errors.Is(err, expectedErr) || (r.GapCount == 0) != isLast {
			t.Errorf("isLast %t: error is %v and record is %+v", isLast, err, r)
		}
	}
}

func TestStallWithinAPollMovesNoLine(t *testing.T) {
	t.Parallel()
	sender := &eventSender{stderr: io.Discard, maxLag: time.Hour, interrupted: t.Context()}
	assert.RequireNoError(t, sender.openForwarder(ticktest.StartRelay(t, ticktest.Behavior{}).SocketPath, client.Options{}))
	defer sender.source.Abort()
	path, filedTick, writtenTick := filepath.Join(t.TempDir(), "events.jsonl"), int64(0), int64(0)
	follower, err := logfile.Open(path, func([]byte) { filedTick = sender.source.GetTick() })
	assert.RequireNoError(t, err)
	defer follower.Close()
	_, err = sender.pollUntilIdle(t.Context(), follower, func() error {
		if writtenTick != 0 {
			return io.EOF
		}
		defer time.Sleep(time.Second)
		writtenTick = time.Now().Unix()
		return os.WriteFile(path, []byte("{}\n"), 0o600)
	})
	if !errors.Is(err, io.EOF) || filedTick == 0 || filedTick > writtenTick {
		t.Errorf("filedTick is %d with error %v, expected at most %d", filedTick, err, writtenTick)
	}
}

// recordingConnection copies each write to lines.
type recordingConnection struct {
	net.Conn
	lines *sync.Map
}

func (c recordingConnection) Write(data []byte) (int, error) {
	c.lines.Store(string(data), nil)
	return c.Conn.Write(data)
}

// Any second can be a round's boundary.
func TestUnreadLinesCostEveryTickSinceTheReadMark(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	var lines sync.Map
	sender := &eventSender{inputName: "events.jsonl", stderr: io.Discard, maxLag: time.Hour}
	assert.RequireNoError(t, sender.openForwarder(relay.SocketPath, client.Options{Dial: func(ctx context.Context, socketPath string) (net.Conn, error) {
		connection, err := unixsocket.Dial(ctx, socketPath)
		return recordingConnection{connection, &lines}, err
	}}))
	defer sender.source.Abort()
	readAt, modifiedAt := time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
	assert.RequireNoError(t, directory.SaveMark(runfile.GetReadMark(sender.inputName), readAt))
	newLogRecord(sender, directory).reportMissedLines(modifiedAt, modifiedAt)
	relay.WaitUntil(func(r ticktest.Record) bool { return r.GapCount == 1 })
	for line := range lines.Range {
		message, _ := tick.Parse([]byte(line.(string)))
		if hello, isHello := message.(tick.Hello); isHello && hello.Start == readAt.Unix()+1 && hello.Acknowledged == modifiedAt.Unix() {
			return
		}
	}
	t.Errorf("no hello declares the ticks from %d to %d lost", readAt.Unix()+1, modifiedAt.Unix())
}

package client

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// runScriptWithoutWelcome calls body with a client that has a run directory, and whose Open has timed out on its first connection.
func runScriptWithoutWelcome(t *testing.T, options Options, body func(*script)) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	assert.RequireNoError(t, runfile.FindDirectory(socketPath).Create(-1))
	synctest.Test(t, func(t *testing.T) {
		s := &script{T: t}
		options.Dial, options.OnOutage = s.dial, func(string) {}
		var err error
		s.client, err = Open(socketPath, options)
		assert.RequireNoError(t, err)
		defer s.client.Abort()
		body(s)
	})
}

func (s *script) expectRunCount(expected int) {
	s.Helper()
	if runs, err := s.client.runDirectory.ListRuns(); err != nil || len(runs) != expected {
		s.Fatalf("runs are %+v with error %v, expected %d", runs, err, expected)
	}
}

func TestOpenWithoutAWelcomeLeavesARunFile(t *testing.T) {
	for name, test := range map[string]struct {
		options       Options
		expectedCount int
	}{
		"daemon":        {Options{}, 1},
		"short timeout": {Options{ConnectTimeout: 10 * time.Millisecond}, 1},
		"pipe":          {Options{MaxLag: 2 * time.Second}, 1},
		"follower":      {Options{MaxLag: 2 * time.Second, Batch: true}, 1},
		"batch job":     {Options{Batch: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutWelcome(t, test.options, func(s *script) {
				s.expectRunCount(test.expectedCount)
				s.client.Abort()
				s.expectRunCount(test.expectedCount)
			})
		})
	}
}

func TestPipeForwarderHasARunFileWhileOpenWaits(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	directory := runfile.FindDirectory(socketPath)
	assert.RequireNoError(t, directory.Create(-1))
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Millisecond, func() {
			if runs, err := directory.ListRuns(); err != nil || len(runs) != 1 {
				t.Errorf("runs are %+v with error %v, expected 1", runs, err)
			}
		})
		c, err := Open(socketPath, Options{MaxLag: 2 * time.Second, Dial: (&script{T: t}).dial, OnOutage: func(string) {}})
		assert.RequireNoError(t, err)
		c.Abort()
	})
}

func TestRunFileExistsOnlyWhileAConnectionHasNoWelcome(t *testing.T) {
	for name, reconnect := range map[string]func(*script){
		"same ID": func(s *script) { s.getConnection().Close() },
		"next ID": func(s *script) { s.client.EndCoverage() },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutWelcome(t, Options{MaxLag: time.Hour}, func(s *script) {
				s.writeReply(tick.Welcome{Next: s.client.GetTick(), Counting: true})
				time.Sleep(time.Second)
				s.expectRunCount(0)
				reconnect(s)
				time.Sleep(time.Second)
				s.expectRunCount(1)
				s.writeReply(tick.Welcome{Next: s.client.GetTick(), Counting: true})
				s.expectRunCount(0)
			})
		})
	}
}

// pausableConnection blocks each write while isPaused is set, until resumed is closed or the connection is.
type pausableConnection struct {
	net.Conn
	isPaused   *atomic.Bool
	resumed    <-chan struct{}
	closed     <-chan struct{}
	markClosed func()
}

func (c pausableConnection) Write(data []byte) (int, error) {
	if c.isPaused.Load() {
		select {
		case <-c.resumed:
		case <-c.closed:
		}
	}
	return c.Conn.Write(data)
}

func (c pausableConnection) Close() error {
	defer c.markClosed()
	return c.Conn.Close()
}

// runScriptWithPausedRelay calls body with a welcomed client that has a run directory, and whose writes block until resumeRelay.
func runScriptWithPausedRelay(t *testing.T, blockTimeout time.Duration, body func(s *script, resumeRelay func())) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	assert.RequireNoError(t, runfile.FindDirectory(socketPath).Create(-1))
	synctest.Test(t, func(t *testing.T) {
		s, isPaused, resumed := &script{T: t}, &atomic.Bool{}, make(chan struct{})
		dial := func(ctx context.Context, path string) (net.Conn, error) {
			connection, err := s.dial(ctx, path)
			closed := make(chan struct{})
			return pausableConnection{connection, isPaused, resumed, closed, sync.OnceFunc(func() { close(closed) })}, err
		}
		var err error
		s.client, err = Open(socketPath, Options{BufferBytes: MinBufferBytes, BlockTimeout: blockTimeout, Dial: dial, OnOutage: func(string) {}})
		assert.RequireNoError(t, err)
		defer s.client.Abort()
		s.writeReply(tick.Welcome{Next: s.client.GetTick(), Counting: true})
		isPaused.Store(true)
		body(s, func() { close(resumed) })
	})
}

// The file's time would be that of the overflow, which gives the event rate.
func TestOverflowAtAPausedRelayCreatesNoRunFile(t *testing.T) {
	runScriptWithPausedRelay(t, 0, func(s *script, resumeRelay func()) {
		pausedTick := time.Now().Unix()
		for index := range int64(6) {
			s.sendEvent(largeEvent, pausedTick+index)
			time.Sleep(time.Second)
		}
		s.expectRunCount(0)
		resumeRelay()
		time.Sleep(time.Second)
		// The two connections are read concurrently.
		s.lines = slices.DeleteFunc(s.takeLines(), func(line string) bool { return !strings.HasPrefix(line, `["hello"`) })
		s.expectHello(s.client.GetStatus().StartMilliseconds/1000, pausedTick+3)
		s.expectCounts(2, 0, 0, 4)
		s.expectRunCount(1) // That hello has no welcome.
	})
}

func TestBlockTimeoutAtAPausedRelayCreatesNoRunFile(t *testing.T) {
	runScriptWithPausedRelay(t, time.Second, func(s *script, _ func()) {
		var sendErr, violation error
		for range 3 {
			_, sendErr = s.client.Send([]byte(largeEvent))
			time.Sleep(time.Second)
		}
		s.expectError(sendErr, ErrBlockTimeout)
		runs, err := s.client.runDirectory.ListRuns()
		if assert.RequireNoError(s, err); len(runs) > 0 {
			violation = errors.New("a run file has the time at which BlockTimeout expired")
		}
		knownissue.ExpectFailure(s, "run-file-time-shows-event-rate", violation)
	})
}

func TestSlowFsyncDelaysOpenButNoConnectionAttempt(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	assert.RequireNoError(t, runfile.FindDirectory(socketPath).Create(-1))
	createRun := func(directory runfile.Directory, hello tick.Hello) (func() error, error) {
		syncRun, err := directory.CreateRun(hello)
		return func() error { time.Sleep(time.Minute); return syncRun() }, err
	}
	synctest.Test(t, func(t *testing.T) {
		s, openedAt := &script{T: t}, time.Now()
		s.isDown.Store(true)
		var err error
		s.client, err = openWithRunCreator(socketPath, Options{Dial: s.dial, OnOutage: func(string) {}}, createRun)
		assert.RequireNoError(t, err)
		defer s.client.Abort()
		if elapsed := time.Since(openedAt); elapsed != DefaultConnectTimeout {
			t.Errorf("Open has waited %v for the fsync, expected %v", elapsed, DefaultConnectTimeout)
		}
		s.expectRunCount(1)
		s.startRelay()
		s.acceptHello(openedAt.Unix(), openedAt.Unix()-1)
		s.expectRunCount(0)
		s.stopRelay()
		time.Sleep(time.Second)
		s.expectRunCount(1)
		s.startRelay()
		s.acceptHello(openedAt.Unix(), openedAt.Unix()-1)
		s.expectRunCount(0)
	})
}

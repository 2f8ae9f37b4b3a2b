package main

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/tick"
)

// recordedPipe is a daemonPipe in a synctest bubble, with what its relay has received.
type recordedPipe struct {
	pipe            *daemonPipe
	mutex           sync.Mutex
	stall           tick.Stall
	closedTickCount int
}

func openRecordedPipe(t *testing.T) *recordedPipe {
	sender := &eventSender{stderr: io.Discard, maxLag: time.Hour}
	r := &recordedPipe{pipe: newDaemonPipe(sender, time.Now())}
	dial := func(context.Context, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go r.serveConnection(remote)
		return local, nil
	}
	assert.RequireNoError(t, sender.openForwarder(filepath.Join(t.TempDir(), "events.sock"), client.Options{Dial: dial}))
	t.Cleanup(sender.source.Abort)
	return r
}

func (r *recordedPipe) serveConnection(connection net.Conn) {
	defer connection.Close()
	for scanner := bufio.NewScanner(connection); scanner.Scan(); {
		message, _ := tick.Parse(scanner.Bytes())
		r.mutex.Lock()
		hello, isHello := message.(tick.Hello)
		if _, isEnd := message.(tick.End); isEnd {
			r.closedTickCount++
		} else if isHello {
			r.stall = hello.Stall
		}
		r.mutex.Unlock()
		if isHello {
			_, _ = connection.Write(tick.Append(nil, tick.Welcome{Next: hello.StartMilliseconds / 1000, Counting: true}))
		}
	}
}

// checkLines returns the relay's state once the source is idle after lines.
func (r *recordedPipe) checkLines(lines ...string) (stall tick.Stall, closedTickCount int) {
	for _, line := range lines {
		r.pipe.checkLine([]byte(line))
	}
	time.Sleep(time.Second) // The source may have to reconnect.
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stall, r.closedTickCount
}

func TestHeartbeatClosesNoTickBeforeItsStallIsDeclared(t *testing.T) {
	for _, isLast := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, first := openRecordedPipe(t), formatHeartbeat(0, 0, time.Now(), false)
			time.Sleep(1900 * time.Millisecond)
			if _, closedTickCount := r.checkLines(first, formatHeartbeat(1, 0, time.Now(), isLast)); closedTickCount != 0 {
				t.Errorf("isLast %t: closedTickCount is %d before the mark, expected 0", isLast, closedTickCount)
			}
			r.pipe.markCaughtUp()
			if stall, closedTickCount := r.checkLines(); !stall.IsUndated || closedTickCount == 0 {
				t.Errorf("isLast %t: stall is %+v and closedTickCount is %d, expected an undated stall and a closed tick", isLast, stall, closedTickCount)
			}
		})
	}
}

func TestRunThatPrecedesTheFirstTickIsAStallFromItsOwnTick(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now().Add(-delay)
				stall, _ := openRecordedPipe(t).checkLines(formatHeartbeat(0, 0, startedAt, false), formatHeartbeat(1, 0, startedAt.Add(time.Millisecond), false))
				if !stall.IsUndated || stall.First != startedAt.Unix() || stall.Last != stall.First+1 {
					t.Errorf("delay %v: stall is %+v, expected an undated one from tick %d", delay, stall, startedAt.Unix())
				}
			})
		})
	}
}

func TestStallThatEndsBeforeAnEarlyHeartbeatIsDated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, path, startedAt := openRecordedPipe(t), filepath.Join(t.TempDir(), "events.jsonl"), time.Now()
		sender := r.pipe.sender
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		assert.RequireNoError(t, err)
		defer file.Close()
		follower, err := logfile.Open(path, func([]byte) {})
		assert.RequireNoError(t, err)
		defer follower.Close()
		follower.HandleHeartbeat = func(writtenAt time.Time) int64 { return sender.advanceTick(writtenAt, false) }
		time.AfterFunc(1050*time.Millisecond, func() {
			if _, err := file.WriteString(formatHeartbeat(0, 0, time.Now(), false) + "\n"); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(1005 * time.Millisecond)
		ctx, stop := context.WithCancel(t.Context())
		stop()
		sender.interrupted = ctx // The first mark ends the loop.
		_, err = sender.pollUntilIdle(ctx, follower, func() error { return nil })
		expected := tick.Stall{First: startedAt.Unix(), Last: startedAt.Unix() + 1, Milliseconds: 1100}
		if stall, _ := r.checkLines(); stall != expected {
			t.Errorf("stall is %+v with error %v, expected %+v", stall, err, expected)
		}
	})
}

func TestWaitForAHeartbeatCausesNoStallOrLag(t *testing.T) {
	for name, test := range map[string]struct{ lag, offset, expectedDelay time.Duration }{
		"before the heartbeat": {800 * time.Millisecond, 5 * time.Millisecond, 95 * time.Millisecond},
		"after the heartbeat":  {800 * time.Millisecond, 100 * time.Millisecond, 0},
		"undeclared delay":     {500 * time.Millisecond, 5 * time.Millisecond, 0},
		"near maxLag":          {1850 * time.Millisecond, 5 * time.Millisecond, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(test.offset)
			now, expected := time.Now(), test.expectedDelay
			sender := &eventSender{maxLag: defaultMaxLag, markedAt: now.Add(-test.lag)}
			if hasWaited := sender.waitForDueHeartbeat(); time.Since(now) != expected || hasWaited != (expected > 0) {
				t.Errorf("%s: hasWaited is %t after %v, expected a wait of %v", name, hasWaited, time.Since(now), expected)
			}
		})
	}
}

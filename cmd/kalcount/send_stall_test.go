package main

import (
	"bufio"
	"context"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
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

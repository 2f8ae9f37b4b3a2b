package main

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

func TestFollowerReadsARunThatHasStartedJustBeforeIt(t *testing.T) {
	t.Parallel()
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{})
	l := &followedLog{T: t, path: filepath.Join(t.TempDir(), "events.jsonl")}
	assert.RequireNoError(t, directory.SaveMark(runfile.GetReadMark(l.path), time.Now().Add(-time.Minute)))
	l.appendLines(formatHeartbeat(0, 0, time.Now().Add(-time.Second), false) + "{}")
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := runSendCommand(ctx, relay, nil, "--follow", "--max-lag=1h", l.path)
		result <- err
	}()
	relay.WaitUntil(func(r ticktest.Record) bool { return r.HelloCount > 0 })
	l.appendLines(formatHeartbeat(1, 1, time.Now(), true))
	stop()
	if err, r := <-result, relay.GetRecord(); err != nil || r.GapCount != 0 || !slices.Contains(r.Events, "{}") || !r.HasUndatedStall {
		t.Errorf("error is %v and record is %+v, expected the event, its delay and no loss", err, r)
	}
}

func TestFollowerReportsReadinessOnceItsLogIsOpen(t *testing.T) {
	relay, _ := startRelayWithRunDirectory(t, ticktest.Behavior{})
	address := &net.UnixAddr{Name: filepath.Join(filepath.Dir(relay.SocketPath), "notify")}
	listener, err := net.ListenUnixgram("unixgram", address)
	assert.RequireNoError(t, err)
	defer listener.Close()
	assert.RequireNoError(t, listener.SetReadDeadline(time.Now().Add(time.Minute)))
	t.Setenv("NOTIFY_SOCKET", address.Name)
	l := startFollowing(t, relay, filepath.Join(t.TempDir(), "events.jsonl"))
	message := make([]byte, 64)
	byteCount, readErr := listener.Read(message)
	l.appendLines("{}")
	_, err = l.stop()
	assert.RequireNoError(t, errors.Join(readErr, err))
	if events := relay.GetRecord().Events; string(message[:byteCount]) != "READY=1" || len(events) != 1 {
		t.Errorf("the message is %q and the events are %q, expected READY=1 and one event", message[:byteCount], events)
	}
}

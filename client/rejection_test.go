package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func TestRejectionWithALongCauseIsReported(t *testing.T) {
	t.Parallel()
	relaySide, clientSide := net.Pipe()
	causes, expected := make(chan string, 1), strings.Repeat("x", 20_000)
	c, err := Open(streamtest.NewRelay(t).SocketPath, Options{
		Undated: true, HasBacklog: func() bool { return false },
		Dial:       func(context.Context, string) (net.Conn, error) { return clientSide, nil },
		OnRejected: func(rejection Rejection) { causes <- rejection.Cause },
	})
	assert.RequireNoError(t, err)
	defer c.Abort()
	_, err = relaySide.Write(stream.Append(nil, stream.EventError{Cause: expected}))
	assert.RequireNoError(t, err)
	if cause := <-causes; cause != expected {
		t.Errorf("the cause has %d bytes, expected %d", len(cause), len(expected))
	}
}

// A daemon's heap is never erased, so an object per rejection would keep their number.
func TestRejectionsWithAKnownCauseAllocateNothing(t *testing.T) {
	const rejectionCount = 10_000
	relaySide, clientSide := net.Pipe()
	rejected := make(chan struct{}, 1)
	c, err := Open(streamtest.NewRelay(t).SocketPath, Options{
		Undated: true, HasBacklog: func() bool { return false },
		Dial: func(context.Context, string) (net.Conn, error) { return clientSide, nil },
		OnRejected: func(rejection Rejection) {
			if rejection.EventIndex%rejectionCount == rejectionCount-1 {
				rejected <- struct{}{}
			}
		},
	})
	assert.RequireNoError(t, err)
	defer c.Abort()
	go func() { _, _ = bufio.NewReader(relaySide).WriteTo(io.Discard) }()
	replies := make([]byte, 0, 100*rejectionCount)
	var lines [2][]byte
	for index := range 2 * rejectionCount {
		replies = stream.AppendEventError(replies[:0], stream.EventError{Line: int64(index), Cause: "invalid"})
		lines[index/rejectionCount] = append(lines[index/rejectionCount], replies...)
	}
	runIndex := 0
	allocationCount := testing.AllocsPerRun(1, func() {
		_, err = relaySide.Write(lines[runIndex])
		assert.RequireNoError(t, err)
		<-rejected
		runIndex++
	})
	// The client's timer allocates a little.
	if allocationCount > rejectionCount/100 {
		t.Errorf("%d rejections cause %v allocations, expected none each", rejectionCount, allocationCount)
	}
}

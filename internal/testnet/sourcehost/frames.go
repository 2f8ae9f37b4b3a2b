package sourcehost

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/unixsocket"
)

// replayedFrameCount is the number of frames that a replay sends again.
const replayedFrameCount = 5

// frameFaults repeats, tears and drops the frames between a client and its relay.
type frameFaults struct {
	isTearing, isDropping atomic.Bool

	mutex sync.Mutex
	// history holds what the client has written to all its connections, and connection is the latest of those.
	history    []byte
	connection net.Conn
}

// replayFrames ends the client's connection, and returns once the relay has read the latest frames from another one.
func (f *frameFaults) replayFrames(socketPath string) {
	f.mutex.Lock()
	start := len(f.history)
	for range replayedFrameCount + 1 {
		start = max(bytes.LastIndex(f.history[:start], []byte(`["heartbeat"`)), 0)
	}
	frames := f.history[start:]
	if f.connection != nil {
		f.connection.Close()
	}
	f.mutex.Unlock()
	for sendFrames(socketPath, frames) != nil {
		time.Sleep(slotDuration)
	}
}

func sendFrames(socketPath string, frames []byte) error {
	connection, err := unixsocket.Dial(context.Background(), socketPath)
	if err != nil {
		return err
	}
	defer connection.Close()
	go func() {
		// A failed write also fails the read.
		_, _ = connection.Write(append([]byte(`["hello",{"version":2}]`+"\n"), frames...))
		_ = connection.(*net.UnixConn).CloseWrite()
	}()
	_, err = io.Copy(io.Discard, connection)
	return err
}

func (f *frameFaults) wrapConnection(inner net.Conn) net.Conn {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.connection = inner
	return &faultyConnection{halfCloser: inner.(halfCloser), faults: f}
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// faultyConnection relies on the client writing hello alone.
type faultyConnection struct {
	halfCloser
	faults       *frameFaults
	hasSentHello bool
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	switch {
	case !c.hasSentHello:
		c.hasSentHello = true
		return c.halfCloser.Write(data)
	case c.faults.isTearing.Load():
		count, _ := c.halfCloser.Write(data[:len(data)/2])
		c.Close()
		return count, io.ErrShortWrite
	case c.faults.isDropping.Load():
		// A blank line of the same size keeps the relay's byte counts valid for the client.
		data = append(bytes.Repeat([]byte(" "), len(data)), '\n')[1:]
	}
	c.faults.mutex.Lock()
	c.faults.history = append(c.faults.history, data...)
	c.faults.mutex.Unlock()
	return c.halfCloser.Write(data)
}

package unixsocket

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Drain removes the socket, and ends the input of every connection, also of those in the listen backlog. It returns once the
// server has read all that the peers have written, or after timeout. Accept must be running, and fails after the last connection.
func (l *Listener) Drain(timeout time.Duration) error {
	l.mutex.Lock()
	err := l.removeSocket()
	l.startDraining()
	err = errors.Join(err, l.inner.SetDeadline(time.Now()))
	l.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		defer cancel()
		l.unreadInputs.Wait()
	}()
	<-ctx.Done()
	return err
}

func hasBacklog(listener *net.UnixListener) (isReadable bool) {
	socket, err := listener.SyscallConn()
	return err == nil && socket.Control(func(descriptor uintptr) {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		isReadable = readyCount > 0 || err != nil
	}) == nil && isReadable
}

// trackedConnection counts in Listener.unreadInputs until it calls endInput.
type trackedConnection struct {
	EventConnection
	endInput func()
}

func (l *Listener) trackConnection(connection *net.UnixConn) net.Conn {
	l.unreadInputs.Add(1)
	stop := context.AfterFunc(l.draining, func() { _ = connection.CloseRead() }) // It fails only on a closed connection.
	return &trackedConnection{EventConnection{connection}, sync.OnceFunc(func() {
		stop()
		l.unreadInputs.Done()
	})}
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	size, err := c.EventConnection.Read(buffer)
	if err != nil {
		c.endInput()
	}
	return size, err
}

func (c *trackedConnection) Close() error {
	c.endInput()
	return c.UnixConn.Close()
}

package unixsocket

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"
)

// pathCheckInterval is the longest time for which a listener does not notice that the socket has been removed.
const pathCheckInterval = time.Second

// Listener is a net.Listener that keeps a socket at its path: from the first Accept on, it creates a removed one again.
type Listener struct {
	// OnRebind, if it is set before the first Accept, is called with nil when the socket has been created again, and
	// with the first error of each series of failed attempts.
	OnRebind func(err error)

	path    string
	mode    fs.FileMode
	groupID int

	// draining ends in Drain. unreadInputs counts the connections whose input has not ended, and one until endAccepting.
	draining                    context.Context
	startDraining, endAccepting func()
	unreadInputs                sync.WaitGroup
	watchOnce                   sync.Once

	mutex sync.Mutex
	inner *net.UnixListener
	// file identifies the socket of inner. rebindError is that of the latest attempt to replace it.
	file        fs.FileInfo
	rebindError error
	isClosed    bool
}

// Listen creates a socket at path with the given mode and group; a groupID of -1 keeps the default group.
// It replaces a socket that no process serves, and refuses any other file.
func Listen(ctx context.Context, path string, mode fs.FileMode, groupID int) (*Listener, error) {
	l := &Listener{path: path, mode: mode, groupID: groupID}
	if err := l.bindSocket(ctx); err != nil {
		return nil, err
	}
	l.draining, l.startDraining = context.WithCancel(context.Background())
	l.unreadInputs.Add(1)
	l.endAccepting = sync.OnceFunc(l.unreadInputs.Done)
	return l, nil
}

func (l *Listener) bindSocket(ctx context.Context) error {
	if err := removeStaleSocket(ctx, l.path); err != nil {
		return err
	}
	inner, err := openByShortAddress(l.path, func(address string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: address, Net: "unix"})
	})
	if err != nil {
		return err
	}
	// The short address is no longer valid when the listener closes.
	inner.SetUnlinkOnClose(false)
	file, err := os.Lstat(l.path)
	if err == nil && l.groupID >= 0 {
		err = os.Chown(l.path, -1, l.groupID)
	}
	if err = errors.Join(err, os.Chmod(l.path, l.mode)); err != nil {
		return errors.Join(err, os.Remove(l.path), inner.Close())
	}
	if l.inner != nil {
		l.inner.Close()
	}
	l.inner = inner
	l.file = file
	return nil
}

// ownsPath relies on the open socket, which keeps its inode number from being reused.
func (l *Listener) ownsPath() bool {
	file, err := os.Lstat(l.path)
	return err == nil && os.SameFile(file, l.file)
}

// watchPath creates a removed socket again, until the listener closes or drains. A deadline in Accept would cost an accept call each time.
func (l *Listener) watchPath() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed || l.draining.Err() != nil {
		return
	}
	var err error
	if !l.ownsPath() {
		if err = l.bindSocket(context.Background()); l.OnRebind != nil && (err == nil || l.rebindError == nil) {
			l.OnRebind(err)
		}
	}
	l.rebindError = err
	time.AfterFunc(ComputeAlignedDelay(pathCheckInterval), l.watchPath)
}

func (l *Listener) getInner() *net.UnixListener {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.inner
}

// ComputeAlignedDelay shortens interval so that it ends at a whole second of the wall clock, or at a multiple of a shorter interval.
// Periodic work then shares one wake-up of the process with a source's heartbeat.
func ComputeAlignedDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(time.Now().UnixNano())%min(interval, time.Second)
}

// Accept implements net.Listener. Only one goroutine may call it.
func (l *Listener) Accept() (net.Conn, error) {
	l.watchOnce.Do(l.watchPath)
	for {
		inner := l.getInner()
		// Drain interrupts an accept by a deadline, which must not keep out the backlog.
		if err := inner.SetDeadline(time.Time{}); err != nil && inner == l.getInner() {
			return nil, err
		}
		if l.draining.Err() != nil && !hasBacklog(inner) {
			l.endAccepting()
			return nil, net.ErrClosed
		}
		if connection, err := inner.AcceptUnix(); err == nil {
			return l.trackConnection(connection), nil
		} else if !errors.Is(err, os.ErrDeadlineExceeded) && inner == l.getInner() {
			return nil, err
		}
	}
}

// GetError returns why the path has no socket of this listener, or nil.
func (l *Listener) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rebindError
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return &net.UnixAddr{Name: l.path, Net: "unix"} }

// Close removes the socket, and leaves any other file at its path. Later calls do nothing.
func (l *Listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.isClosed = true
	return errors.Join(l.removeSocket(), l.inner.Close())
}

func (l *Listener) removeSocket() error {
	if !l.ownsPath() {
		return nil
	}
	return os.Remove(l.path)
}

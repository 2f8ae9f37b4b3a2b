package failpoint

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// corruptedWriteDivisor is the mean number of writes per corrupted write.
const corruptedWriteDivisor = 4

// Link stands for the network path of a set of connections. The zero value passes all traffic.
type Link struct {
	// SentBytes counts the bytes written to all connections.
	SentBytes atomic.Int64
	// IsCorrupting makes some writes carry a flipped bit.
	IsCorrupting atomic.Bool
	// healed is non-nil during a partition, and is closed when it ends.
	healed atomic.Pointer[chan struct{}]
}

// SetPartitioned starts or ends a partition. As with lost packets, connections stall and do not fail.
func (l *Link) SetPartitioned(isPartitioned bool) {
	if isPartitioned {
		l.healed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if healed := l.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

func (l *Link) waitUntilHealed(canceled <-chan struct{}) {
	if healed := l.healed.Load(); healed != nil {
		select {
		case <-*healed:
		case <-canceled:
		}
	}
}

// Dial calls dial once the link is not partitioned, and routes the connection through the link.
func (l *Link) Dial(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	l.waitUntilHealed(ctx.Done())
	return l.wrapConnection(dial())
}

// WrapListener routes the accepted connections through the link.
func (l *Link) WrapListener(inner net.Listener) net.Listener { return &listener{inner, l} }

func (l *Link) wrapConnection(inner net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &connection{Conn: inner, link: l, closed: make(chan struct{})}
	if options, isTCP := inner.(socketOptions); isTCP {
		return struct {
			*connection
			socketOptions
		}{wrapped, options}, nil
	}
	if closer, isUnix := inner.(writeCloser); isUnix {
		return struct {
			*connection
			writeCloser
		}{wrapped, closer}, nil
	}
	return wrapped, nil
}

type listener struct {
	net.Listener
	link *Link
}

func (l *listener) Accept() (net.Conn, error) { return l.link.wrapConnection(l.Listener.Accept()) }

// socketOptions has the methods of a TCP connection with which the transport sets its options.
type socketOptions interface {
	syscall.Conn
	SetKeepAliveConfig(config net.KeepAliveConfig) error
	SetLinger(seconds int) error
}

// writeCloser has the method with which a source ends its stream.
type writeCloser interface{ CloseWrite() error }

type connection struct {
	net.Conn
	link      *Link
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *connection) Read(data []byte) (int, error) {
	count, err := wire.ReadSocket(c.Conn, data)
	c.link.waitUntilHealed(c.closed)
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.link.waitUntilHealed(c.closed)
	if c.link.IsCorrupting.Load() && rand.N(corruptedWriteDivisor) == 0 {
		data = flipBit(data)
	}
	count, err := wire.WriteSocket(c.Conn, data)
	c.link.SentBytes.Add(int64(count))
	return count, err
}

func (c *connection) Close() error {
	err := c.Conn.Close()
	c.closeOnce.Do(func() { close(c.closed) })
	return err
}

// flipBit returns a copy of data with one random bit flipped.
func flipBit(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[rand.N(len(data))] ^= 1 << rand.N(8)
	}
	return data
}

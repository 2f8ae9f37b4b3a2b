package wire

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	recordHeaderSize = 5
	// SocketBufferSize is the size of the pooled buffers that batch records into system calls.
	SocketBufferSize = 32 << 10
	// writeTimeout bounds the write of one socket buffer.
	writeTimeout = time.Minute
)

// RecordConn lies between crypto/tls and the socket, and holds no buffer while the connection is idle.
//
// A tls.Conn keeps its input buffer forever, and doubles it whenever a read has left part of the next record in
// it. RecordConn never returns bytes of two records from one Read, so that buffer stays at the size of one record.
// It also means that between frames no byte waits inside crypto/tls, so WaitForRecord can bypass it.
type RecordConn struct {
	// Conn is the socket. Only the reader replaces it, and holds socketMutex and writeMutex for that.
	net.Conn
	socketMutex sync.Mutex
	// onReadable is set while the reader waits for NotifyReader. socketMutex guards it.
	onReadable func()

	// header is that of the current record. headerCount bytes of it have been received, and offset bytes of the
	// record have been returned by Read.
	header              [recordHeaderSize]byte
	headerCount, offset int
	// readAhead is the number of bytes that are expected to follow and may be read into input.
	readAhead int
	input     *[]byte
	unread    []byte
	// OnTimeout, if set, runs when the read deadline passes. It moves the deadline or returns an error.
	OnTimeout     func() error
	progressCount atomic.Uint64
	// maxBodySize, unless 0, bounds the length in a record's header.
	maxBodySize int
	// GetStallTimeout, if set, bounds stallTime, the wait for the rest of a record that has no maxBodySize. It is called
	// only after minStallTimeout.
	GetStallTimeout func() time.Duration
	stallTime       time.Duration
	readDeadline    time.Time
	// isDeadlineDeferred is set until readDeadline has been passed to the socket.
	isDeadlineDeferred bool
	hasRead            bool
	hasWritten         atomic.Bool

	// writeMutex is needed because crypto/tls also writes alerts from the goroutine that reads.
	writeMutex sync.Mutex
	// output collects records between beginBatch and endBatch.
	output *[]byte
}

// ReplaceSocket continues on socket. The previous one has been closed between two records.
func (c *RecordConn) ReplaceSocket(socket net.Conn) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	c.Conn = socket
	c.progressCount.Add(1)
}

// GetProgressCount returns the number of bytes received, plus one for each new socket. Any goroutine may call it.
func (c *RecordConn) GetProgressCount() uint64 { return c.progressCount.Load() }

// HasWritten reports whether the handshake has written a record. Any goroutine may call it.
func (c *RecordConn) HasWritten() bool { return c.hasWritten.Load() }

// BeginWait lets the reader wait without a goroutine. Unless register returns nil, the next NotifyReader or Close calls
// its result. Neither can run between the start of register and that assignment.
func (c *RecordConn) BeginWait(register func() (onReadable func())) {
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	c.onReadable = register()
}

// NotifyReader ends the wait that BeginWait has begun, if there is one.
func (c *RecordConn) NotifyReader() {
	c.socketMutex.Lock()
	onReadable := c.onReadable
	c.onReadable = nil
	c.socketMutex.Unlock()
	if onReadable != nil {
		onReadable()
	}
}

// Close closes the current socket.
func (c *RecordConn) Close() error {
	defer c.NotifyReader()
	c.socketMutex.Lock()
	defer c.socketMutex.Unlock()
	return c.Conn.Close()
}

// CountBufferedBytes returns the number of bytes that have left the socket and are yet to be read.
func (c *RecordConn) CountBufferedBytes() int { return len(c.unread) }

// IsBetweenRecords reports whether no byte of the next record has been received.
func (c *RecordConn) IsBetweenRecords() bool { return c.headerCount == 0 }

// WaitForRecord blocks until the header of the next record has arrived. It needs only a small stack.
func (c *RecordConn) WaitForRecord() error {
	for c.headerCount < recordHeaderSize {
		count, err := c.readBuffered(c.header[c.headerCount:])
		c.headerCount += count
		if err != nil {
			return err
		}
	}
	return nil
}

// ReceiveRecord is WaitForRecord for a socket that is readable. It reads the record's body in the same system call.
func (c *RecordConn) ReceiveRecord() error {
	c.readAhead = computeWireSize(RecordPayloadSize)
	defer func() { c.readAhead = 0 }()
	return c.WaitForRecord()
}

// Read returns bytes of one record. It reads the socket only if no part of the record's header is left to return.
func (c *RecordConn) Read(target []byte) (count int, err error) {
	if err := c.WaitForRecord(); err != nil {
		return 0, err
	}
	recordSize := recordHeaderSize + int(binary.BigEndian.Uint16(c.header[3:]))
	if c.maxBodySize > 0 && recordSize > recordHeaderSize+c.maxBodySize {
		return 0, errLongRecord
	}
	if c.offset == 0 {
		// target is the input buffer of crypto/tls, which has decrypted the previous record in place.
		clear(target)
	}
	if c.offset < recordHeaderSize {
		count = copy(target, c.header[c.offset:])
		// Each call costs crypto/tls an allocation, so a buffered body is returned with its header.
		if body := target[count:min(len(target), recordSize-c.offset)]; c.input != nil && len(body) > 0 {
			bodyCount, _ := c.readBuffered(body) // Only a read of the socket can fail.
			count += bodyCount
		}
	} else {
		count, err = c.readBuffered(target[:min(len(target), recordSize-c.offset)])
	}
	c.offset += count
	if c.offset == recordSize {
		c.headerCount = 0
		c.offset = 0
		c.stallTime = 0
	}
	return count, err
}

func (c *RecordConn) readBuffered(target []byte) (count int, err error) {
	if c.input == nil {
		if c.readAhead <= len(target) {
			return c.readSocket(target)
		}
		c.input = AcquireBuffer(min(c.readAhead, SocketBufferSize))
		count, err = c.readSocket(*c.input)
		c.unread = (*c.input)[:count]
	}
	count = copy(target, c.unread)
	c.unread = c.unread[count:]
	if len(c.unread) == 0 {
		ReleaseBuffer(c.input)
		c.input = nil
		c.unread = nil
	}
	return count, err
}

func (c *RecordConn) readSocket(target []byte) (int, error) {
	for {
		count, err := c.readWithStallTimeout(target)
		if count > 0 {
			c.readAhead = max(c.readAhead-count, 0)
			c.hasRead = true
			c.progressCount.Add(uint64(count))
			return count, nil // The next read repeats any error.
		}
		if c.OnTimeout == nil || !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
		if err := c.OnTimeout(); err != nil {
			return 0, err
		}
	}
}

// beginBatch makes Write collect records until endBatch.
func (c *RecordConn) beginBatch() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.output = AcquireBuffer(SocketBufferSize)
	*c.output = (*c.output)[:0]
}

// endBatch writes the records that remain.
func (c *RecordConn) endBatch() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.flush()
	ReleaseBuffer(c.output)
	c.output = nil
	return err
}

// Write takes one record while a batch is open.
func (c *RecordConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.output == nil {
		c.hasWritten.Store(true)
		return c.Conn.Write(data)
	}
	if len(*c.output)+len(data) > SocketBufferSize {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	*c.output = append(*c.output, data...)
	return len(data), nil
}

func (c *RecordConn) flush() error {
	data := *c.output
	*c.output = data[:0]
	if err := c.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := WriteSocket(c.Conn, data)
	return err
}

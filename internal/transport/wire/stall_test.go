package wire

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

// pausingConn writes the record with index pausedIndex in eleven parts over the duration pause. The first has the header.
type pausingConn struct {
	net.Conn
	pausedIndex int
	pause       time.Duration
}

func (c *pausingConn) Write(data []byte) (int, error) {
	c.pausedIndex--
	if c.pausedIndex != -1 || c.pause == 0 {
		return c.Conn.Write(data)
	}
	for part := range slices.Chunk(data[:100], 10) {
		_, _ = c.Conn.Write(part)
		time.Sleep(c.pause / 10)
	}
	_, err := c.Conn.Write(data[100:])
	return len(data), err
}

func TestStallTimeoutAppliesOnlyInsideFirstRecordOfFrame(t *testing.T) {
	for name, test := range map[string]struct {
		recordIndex         int
		pause, stallTimeout time.Duration
		expected            error
	}{
		"below the minimum":    {0, 1900 * time.Millisecond, 0, nil},
		"above the minimum":    {0, 2100 * time.Millisecond, 0, errStalledRecord},
		"below the timeout":    {0, 59 * time.Second, time.Minute, nil},
		"above the timeout":    {0, 61 * time.Second, time.Minute, errStalledRecord},
		"in the second record": {1, time.Hour, 0, nil},
		"in the last record":   {2, time.Hour, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				readerSocket, writerSocket := net.Pipe()
				pausing := &pausingConn{Conn: writerSocket}
				config := NewClientConfig(CreateCertificate(transporttest.CreateKey(0)), transporttest.AcceptAnyPeer)
				reader := &Stream{Records: RecordConn{Conn: readerSocket, GetStallTimeout: func() time.Duration { return test.stallTimeout }}}
				writer := &Stream{Records: RecordConn{Conn: pausing}}
				reader.TLS, writer.TLS = tls.Server(&reader.Records, config), tls.Client(&writer.Records, config)
				written := make(chan error)
				go func() {
					err := writer.Handshake(time.Minute)
					time.Sleep(time.Hour) // An idle connection has no timeout.
					pausing.pausedIndex = test.recordIndex
					pausing.pause = test.pause
					written <- errors.Join(err, writer.WriteFrame(1, make([]byte, 4000)))
				}()
				assert.RequireNoError(t, reader.Handshake(time.Minute))
				header, err := reader.ReadHeader()
				if err == nil {
					err = reader.ReadPayload(header, func([]byte) error { return nil })
				}
				readerSocket.Close()
				if writeErr := <-written; !errors.Is(err, test.expected) {
					t.Errorf("the read returned %v and the write %v, expected %v", err, writeErr, test.expected)
				}
			})
		})
	}
}

// A shortened record leaves the last bytes of the ClientHello, here zeros, as an incomplete header.
func TestStallTimeoutAppliesBetweenRecordsOfClientHello(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverSocket, clientSocket := net.Pipe()
		go func() { _, _ = clientSocket.Write([]byte("\x16\x03\x01\x00\x04\x01\x00\x00\x02\x00\x00")) }()
		server := &Stream{Records: RecordConn{Conn: serverSocket, GetStallTimeout: func() time.Duration { return 0 }}}
		server.TLS = tls.Server(&server.Records, &tls.Config{})
		if err := server.Handshake(time.Minute); !errors.Is(err, errStalledRecord) {
			t.Errorf("the handshake returned %v, expected %v", err, errStalledRecord)
		}
	})
}

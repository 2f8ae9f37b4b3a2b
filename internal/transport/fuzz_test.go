package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// FuzzServerFrames sends arbitrary plaintext, and checks that the server releases the connection and its budget.
func FuzzServerFrames(f *testing.F) {
	for _, message := range []protocol.Message{&protocol.StatusRequest{}, createReport(2000)} {
		payload := protocol.EncodeMessage(message)
		f.Add(append(encodeHeader(uint32(len(payload)), 1), payload...), uint16(100))
	}
	f.Add(encodeHeader(1<<31, 1), uint16(0))
	server, peer := startServer(f, echoUnlessStatus)
	f.Fuzz(func(t *testing.T, plaintext []byte, recordSize uint16) {
		stream := dialStream(t, firstRelayIndex, peer)
		for len(plaintext) > 0 {
			size := min(len(plaintext), int(recordSize)+1)
			_, _ = stream.tls.Write(plaintext[:size]) // The server may have closed the connection.
			plaintext = plaintext[size:]
		}
		_ = stream.records.Conn.(*net.TCPConn).CloseWrite()
		checkClosed(t, stream.tls)
		if !server.relayBudget.semaphore.TryAcquire(server.relayBudget.size) {
			t.Fatal("part of the budget was not released")
		}
		server.relayBudget.semaphore.Release(server.relayBudget.size)
	})
}

// FuzzDecodeRequest checks that the pooled decoder agrees with protocol.DecodeMessage on whatever it accepts.
func FuzzDecodeRequest(f *testing.F) {
	report := createReport(100)
	report.Round, report.Enrollment[3], report.Signature = 1, 2, protocol.Signature{3}
	f.Add(protocol.EncodeMessage(report))
	f.Add(protocol.EncodeMessage(&protocol.StatusRequest{Token: 1}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		request, release, err := decodeRequest(payload)
		expected, expectedErr := protocol.DecodeMessage(payload)
		if err != nil {
			if expectedErr == nil && bytes.Equal(protocol.EncodeMessage(expected), payload) {
				t.Errorf("a canonical message was refused: %v", err)
			}
			return
		}
		defer release()
		if expectedErr == nil && !bytes.Equal(protocol.EncodeMessage(request), protocol.EncodeMessage(expected)) {
			t.Errorf("decoded %v, expected %v", request, expected)
		}
	})
}

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(target []byte) (int, error) { return c.reader.Read(target) }

// FuzzRecordConn checks that the reads return the input unchanged, and that none spans two records.
func FuzzRecordConn(f *testing.F) {
	f.Add([]byte("\x17\x03\x03\x00\x02ab\x17\x03\x03\x00\x00\x17\x03\x03\x00\x09abc"), uint8(3), uint16(20))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8, readAhead uint16) {
		records := &recordConn{Conn: readerConn{reader: bytes.NewReader(input)}, readAhead: int(readAhead)}
		target := make([]byte, int(readSize)+1)
		for offset, recordEnd := 0, 0; ; {
			count, err := records.Read(target)
			if err != nil {
				if offset != len(input) && (offset != recordEnd || len(input)-offset >= recordHeaderSize) {
					t.Fatalf("error %v at offset %d of %d", err, offset, len(input))
				}
				return
			}
			if offset == recordEnd {
				recordEnd += recordHeaderSize + int(binary.BigEndian.Uint16(input[offset+3:]))
			}
			if count == 0 || offset+count > recordEnd || !bytes.HasPrefix(input[offset:], target[:count]) {
				t.Fatalf("read of %d bytes at offset %d, in a record that ends at %d", count, offset, recordEnd)
			}
			offset += count
		}
	})
}

package wire

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"
)

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c readerConn) Read(target []byte) (int, error) { return c.reader.Read(target) }

// FuzzRecordConn checks that the reads return the input unchanged, and that none spans two records.
func FuzzRecordConn(f *testing.F) {
	f.Add([]byte("\x17\x03\x03\x00\x02ab\x17\x03\x03\x00\x00\x17\x03\x03\x00\x09abc"), uint8(3), uint16(20))
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8, readAhead uint16) {
		records := &RecordConn{Conn: readerConn{reader: bytes.NewReader(input)}, readAhead: int(readAhead)}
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

func TestReceiveRecordReadsAtMostOneFullRecord(t *testing.T) {
	shortRecord := []byte("\x17\x03\x03\x00\x02ab")
	socket := bytes.NewReader(append(shortRecord, make([]byte, SocketBufferSize)...))
	records := &RecordConn{Conn: readerConn{reader: socket}}
	if err := records.ReceiveRecord(); err != nil {
		t.Fatal(err)
	}
	target := make([]byte, SocketBufferSize)
	if count, err := records.Read(target); err != nil || !bytes.Equal(target[:count], shortRecord) {
		t.Errorf("Read returned %q and %v, expected %q", target[:count], err, shortRecord)
	}
	receivedCount := int(socket.Size()) - socket.Len()
	if receivedCount != computeWireSize(RecordPayloadSize) || records.CountBufferedBytes() != receivedCount-len(shortRecord) {
		t.Errorf("%d bytes have left the socket and %d are buffered, expected one full record of which %d are read", receivedCount, records.CountBufferedBytes(), len(shortRecord))
	}
}

package peerserver

import (
	"bytes"
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

// FuzzServerFrames sends arbitrary plaintext, and checks that the server releases the connection and its budget.
func FuzzServerFrames(f *testing.F) {
	for _, message := range []protocol.Message{&protocol.StatusRequest{}, transporttest.CreateReport(2000)} {
		payload := protocol.EncodeMessage(message)
		f.Add(append(transporttest.EncodeHeader(uint32(len(payload)), 1), payload...), uint16(100))
	}
	f.Add(transporttest.EncodeHeader(1<<31, 1), uint16(0))
	server, peer := startServer(f, transporttest.EchoUnlessStatus)
	f.Fuzz(func(t *testing.T, plaintext []byte, recordSize uint16) {
		stream := dialStream(t, transporttest.FirstRelayIndex, peer)
		for len(plaintext) > 0 {
			size := min(len(plaintext), int(recordSize)+1)
			_, _ = stream.TLS.Write(plaintext[:size]) // The server may have closed the connection.
			plaintext = plaintext[size:]
		}
		_ = stream.Records.Conn.(*net.TCPConn).CloseWrite()
		checkClosed(t, stream.TLS)
		if !server.relayBudget.semaphore.TryAcquire(server.relayBudget.size) {
			t.Fatal("part of the budget was not released")
		}
		server.relayBudget.semaphore.Release(server.relayBudget.size)
	})
}

// FuzzDecodeRequest checks that the pooled decoder agrees with protocol.DecodeMessage on whatever it accepts.
func FuzzDecodeRequest(f *testing.F) {
	report := transporttest.CreateReport(100)
	report.Round = 1
	report.Enrollment[3] = 2
	report.Signature = protocol.Signature{3}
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

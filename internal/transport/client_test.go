package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

func countDials(dialCount *atomic.Int32) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestConcurrentCallsShareOneConnection(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus)
	for _, keyIndex := range []int{collectorIndex, firstRelayIndex} {
		var dialCount atomic.Int32
		client := startClient(t, keyIndex, countDials(&dialCount))
		held := beginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
		sizes := []int{0, 1, socketBufferSize, reportVectorSize, relayRequestLimit - 200}
		for size := recordPayloadSize - 170; size < recordPayloadSize; size++ {
			sizes = append(sizes, size)
		}
		calls := map[int]<-chan outcome{}
		for _, size := range sizes {
			calls[size] = beginCall(client, peer, createReport(size), testTimeout)
		}
		for size, call := range calls {
			result := <-call
			assert.RequireNoError(t, result.err)
			if !bytes.Equal(result.response.(*protocol.Report).Vector, createReport(size).Vector) {
				t.Errorf("the echo of %d bytes differs", size)
			}
		}
		if dialCount.Load() != 1 {
			t.Errorf("%d dials, expected 1", dialCount.Load())
		}
		assert.RequireNoError(t, client.Close())
		for _, call := range []<-chan outcome{held, beginCall(client, peer, createReport(1), testTimeout)} {
			if err := (<-call).err; !errors.Is(err, net.ErrClosed) {
				t.Errorf("call of a closed client returned %v", err)
			}
		}
	}
}

func TestCollectorSendsMessageLargerThanPooledBuffers(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus)
	report := createReport(5 << maxPooledClass)
	result := <-beginCall(startClient(t, collectorIndex, nil), peer, report, testTimeout)
	assert.RequireNoError(t, result.err)
	if !bytes.Equal(result.response.(*protocol.Report).Vector, report.Vector) {
		t.Error("the echo differs")
	}
}

func TestTimeoutFailsOtherCallsAndNextCallRedials(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus)
	var dialCount atomic.Int32
	client := startClient(t, firstRelayIndex, countDials(&dialCount))
	held := beginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
	assert.RequireNoError(t, (<-beginCall(client, peer, createReport(1), testTimeout)).err)
	for _, call := range []<-chan outcome{beginCall(client, peer, &protocol.StatusRequest{}, time.Millisecond), held} {
		if err := (<-call).err; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("error is %v, expected a timeout", err)
		}
	}
	assert.RequireNoError(t, (<-beginCall(client, peer, createReport(1), testTimeout)).err)
	if dialCount.Load() != 2 {
		t.Errorf("%d dials, expected 2", dialCount.Load())
	}
}

func TestHangingDialIsBoundedAndCanceled(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus)
	dials := make(chan context.Context, 1)
	client := startClient(t, firstRelayIndex, func(ctx context.Context, _, _ string) (net.Conn, error) {
		dials <- ctx
		<-ctx.Done()
		return nil, ctx.Err()
	})
	call := beginCall(client, peer, createReport(1), 48*time.Hour)
	ctx := <-dials
	if deadline, found := ctx.Deadline(); !found || time.Until(deadline) > maxDialTimeout {
		t.Errorf("the dial's deadline is %v", deadline)
	}
	assert.RequireNoError(t, client.Close())
	<-ctx.Done()
	if (<-call).err == nil {
		t.Error("the call succeeded without a connection")
	}
}

func TestClientRecoversAfterServerRestart(t *testing.T) {
	server, peer := startServer(t, echoUnlessStatus)
	var address atomic.Value
	address.Store(peer.Address)
	client := startClient(t, firstRelayIndex, func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address.Load().(string))
	})
	held := beginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
	assert.RequireNoError(t, (<-beginCall(client, peer, createReport(1), testTimeout)).err)
	assert.RequireNoError(t, server.Close())
	if (<-held).err == nil {
		t.Error("a held call succeeded after the server closed")
	}
	_, replacement := startServer(t, echoUnlessStatus)
	address.Store(replacement.Address)
	assert.RequireNoError(t, (<-beginCall(client, peer, createReport(1), testTimeout)).err)
}

func TestAuthenticationFailuresReachNoHandler(t *testing.T) {
	var log bytes.Buffer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	server := NewServer(createKey(serverIndex), handlerFunc(func(identity.PublicKey, protocol.Message, func(protocol.Message)) {
		t.Error("the handler ran")
	}), slog.New(slog.NewTextHandler(&log, nil)), testOptions)
	peer := serveListener(t, server, listener)

	unlisted := startClient(t, unlistedIndex, nil)
	for range 5 {
		if err := (<-beginCall(unlisted, peer, &protocol.StatusRequest{}, testTimeout)).err; err == nil || !strings.Contains(err.Error(), "refused this node's key") {
			t.Errorf("unlisted key: %v", err)
		}
	}
	otherPeer := peer
	otherPeer.PublicKey = collectorKey
	if err := (<-beginCall(startClient(t, firstRelayIndex, nil), otherPeer, createReport(1), testTimeout)).err; err == nil || !strings.Contains(err.Error(), "expected "+collectorKey.String()) {
		t.Errorf("wrong server key: %v", err)
	}
	for name, change := range map[string]func(*tls.Config){
		"another's certificate": func(config *tls.Config) { config.Certificates[0].PrivateKey = createKey(unlistedIndex).Ed25519() },
		"no certificate":        func(config *tls.Config) { config.Certificates = nil },
		"no ALPN":               func(config *tls.Config) { config.NextProtos = nil },
		"other version":         func(config *tls.Config) { config.NextProtos = []string{"kalcount/2"} },
		"TLS 1.2":               func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		config := newTLSConfig(createCertificate(createKey(firstRelayIndex)), nil)
		config.VerifyConnection = nil
		change(config)
		connection, err := tls.Dial("tcp", peer.Address, config)
		if err == nil {
			assert.RequireNoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
			_, err = connection.Read(make([]byte, 1))
			connection.Close()
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
	}
	assert.RequireNoError(t, server.Close())
	if count := strings.Count(log.String(), "refused a connection"); count < 1 || count > 5 || !strings.Contains(log.String(), unlistedKey.String()) {
		t.Errorf("11 refusals should give few entries, the first with the key:\n%s", &log)
	}
}

func TestClientRejectsInvalidResponses(t *testing.T) {
	confirmation := protocol.EncodeMessage(&protocol.Confirmation{})
	for expectedError, frame := range map[string][]byte{
		"exceeds the limit": encodeHeader(protocol.MaxCollectorMessageSize+1, 1),
		"no valid message":  append(encodeHeader(1, 1), 0xff),
		"not pending":       append(encodeHeader(uint32(len(confirmation)), 2), confirmation...),
	} {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", newTLSConfig(createCertificate(createKey(serverIndex)), acceptAnyPeer))
		assert.RequireNoError(t, err)
		call := beginCall(startClient(t, firstRelayIndex, nil), createPeer(listener), &protocol.StatusRequest{}, testTimeout)
		connection, err := listener.Accept()
		assert.RequireNoError(t, err)
		_, err = connection.Write(frame)
		assert.RequireNoError(t, err)
		if err := (<-call).err; err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error is %v, expected %q", err, expectedError)
		}
		connection.Close()
		listener.Close()
	}
}

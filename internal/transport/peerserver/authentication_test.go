package peerserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func TestAuthenticationFailuresReachNoHandler(t *testing.T) {
	var log bytes.Buffer
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	server := New(transporttest.CreateKey(transporttest.ServerIndex), transporttest.HandlerFunc(func(identity.PublicKey, protocol.Message, func(protocol.Message)) {
		t.Error("the handler ran")
	}), slog.New(slog.NewTextHandler(&log, nil)), testOptions)
	peer := transporttest.ServeListener(t, server, listener)

	unlisted := startClient(t, transporttest.UnlistedIndex, nil)
	for range 5 {
		if err := (<-transporttest.BeginCall(unlisted, peer, &protocol.StatusRequest{}, transporttest.Timeout)).Err; !errors.Is(err, node.ErrKeyNotListed) {
			t.Errorf("unlisted key: %v", err)
		}
	}
	otherPeer := peer
	otherPeer.PublicKey = transporttest.CollectorKey
	if err := (<-transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex, nil), otherPeer, transporttest.CreateReport(1), transporttest.Timeout)).Err; err == nil || !strings.Contains(err.Error(), "expected "+transporttest.CollectorKey.String()) {
		t.Errorf("wrong server key: %v", err)
	}
	for name, change := range map[string]func(*tls.Config){
		"another's certificate": func(config *tls.Config) {
			config.Certificates[0].PrivateKey = transporttest.CreateKey(transporttest.UnlistedIndex).Ed25519()
		},
		"no certificate": func(config *tls.Config) { config.Certificates = nil },
		"no ALPN":        func(config *tls.Config) { config.NextProtos = nil },
		"other version":  func(config *tls.Config) { config.NextProtos = []string{"kalcount/99"} },
		"TLS 1.2":        func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		config := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.FirstRelayIndex)), nil)
		config.VerifyConnection = nil
		change(config)
		connection, err := tls.Dial("tcp", peer.Address, config)
		if err == nil {
			assert.RequireNoError(t, connection.SetDeadline(time.Now().Add(transporttest.Timeout)))
			_, err = connection.Read(make([]byte, 1))
			connection.Close()
		}
		if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
	}
	assert.RequireNoError(t, server.Close())
	if count := strings.Count(log.String(), "refused a connection"); count < 1 || count > 5 || !strings.Contains(log.String(), transporttest.UnlistedKey.String()) {
		t.Errorf("11 refusals should give few entries, the first with the key:\n%s", &log)
	}
	if strings.Contains(strings.ReplaceAll(log.String(), peer.Address, ""), "127.0.0.1") {
		t.Errorf("the log has a client's address:\n%s", &log)
	}
}

func TestClientOfProtocol1IsToldToUpgrade(t *testing.T) {
	_, peer := startServer(t, func(identity.PublicKey, protocol.Message, func(protocol.Message)) { t.Error("the handler ran") })
	stream := dialStream(t, transporttest.FirstRelayIndex, peer, func(config *tls.Config) { config.NextProtos = []string{"kalcount/1+suspend", "kalcount/1"} })
	assert.RequireNoError(t, stream.WriteFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
	assert.ExpectError(t, readResponse(t, stream).(*protocol.Refusal), "upgrade kalcount on this node")
	checkClosed(t, stream.TLS)
}

func TestEveryNodeOfACollectorKeepsItsConnection(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus)
	var streams []*wire.Stream
	for range 16 {
		streams = append(streams, dialStream(t, transporttest.CollectorIndex, peer))
		checkEcho(t, streams[len(streams)-1])
	}
	checkEcho(t, streams[0])
}

func TestClientsOfProtocols2And3AreToldToUpgrade(t *testing.T) {
	for _, name := range []string{"kalcount/2", "kalcount/3"} {
		_, peer := startServer(t, func(identity.PublicKey, protocol.Message, func(protocol.Message)) { t.Error("the handler ran") })
		stream := dialStream(t, transporttest.FirstRelayIndex, peer, func(config *tls.Config) { config.NextProtos = []string{name} })
		assert.RequireNoError(t, stream.WriteFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
		assert.ExpectError(t, readResponse(t, stream).(*protocol.Refusal), "upgrade kalcount on this node, which speaks "+name)
		checkClosed(t, stream.TLS)
	}
}

package transports

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/http2"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/peerserver"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const callTimeout = 10 * time.Minute

// stack is one transport. All use the product's TLS configuration. Only the product encodes and decodes messages, and
// limits its peers; the others discard the bytes of a request, so their figures are lower bounds.
type stack struct {
	// serve starts a server on host, and returns its port.
	serve func(host string) int
	// connect opens a client with a status request that is never answered. send returns once its request is confirmed.
	connect func(keyIndex int, address string) (send func(report *protocol.Report))
}

var stacks = map[string]stack{
	"held":      {serveFrames(1 << 30), connectFrames},
	"suspended": {serveFrames(0), connectFrames},
	"on-demand": {serveOnDemand(false), connectOnDemand},
	"ticket":    {serveOnDemand(true), connectOnDemand},
	"http2":     {serveHTTP2, connectHTTP2},
	"quic":      {serveQUIC, connectQUIC},
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func require[Value any](value Value, err error) Value {
	check(err)
	return value
}

func createConfig(keyIndex int, protocolName string) *tls.Config {
	config := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(keyIndex)), transporttest.AcceptAnyPeer)
	config.NextProtos = []string{protocolName}
	return config
}

func listenTCP(host string) (listener net.Listener, port int) {
	listener = require(peerserver.Listen(context.Background(), "tcp", host+":0"))
	return listener, listener.Addr().(*net.TCPAddr).Port
}

func serveFrames(maxHeldCount int) func(string) int {
	return func(host string) int {
		handler := transporttest.HandlerFunc(func(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
			if _, isStatus := request.(*protocol.StatusRequest); !isStatus {
				respond(&protocol.Confirmation{})
			}
		})
		listener, port := listenTCP(host)
		go peerserver.New(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), peerserver.Options{
			MaxHandshakes: 1024, MaxRelaySockets: 18_000, MaxHeldConnections: maxHeldCount,
			GetPollSchedule: func() node.PollSchedule { return node.PollSchedule{Interval: time.Hour} },
		}).Serve(listener)
		return port
	}
}

func connectFrames(keyIndex int, address string) func(*protocol.Report) {
	client := transport.NewClient(transporttest.CreateKey(keyIndex), nil)
	peer := network.Collector{Address: address, PublicKey: transporttest.CreateKey(transporttest.ServerIndex).Public()}
	client.Call(peer, &protocol.StatusRequest{}, time.Hour, func(protocol.Message, error) {})
	return func(report *protocol.Report) { check((<-transporttest.BeginCall(client, peer, report, callTimeout)).Err) }
}

func serveOnDemand(hasTickets bool) func(string) int {
	return func(host string) int {
		config := createConfig(transporttest.ServerIndex, wire.ProtocolName)
		config.SessionTicketsDisabled = !hasTickets
		listener, port := listenTCP(host)
		go func() {
			for {
				connection := tls.Server(require(listener.Accept()), config)
				go func() {
					defer connection.NetConn().Close()
					require(io.Copy(io.Discard, connection))
					require(connection.Write([]byte{1}))
				}()
			}
		}()
		return port
	}
}

func connectOnDemand(keyIndex int, address string) func(*protocol.Report) {
	config := createConfig(keyIndex, wire.ProtocolName)
	config.SessionTicketsDisabled, config.ClientSessionCache, config.ServerName = false, tls.NewLRUClientSessionCache(1), "tally"
	return func(report *protocol.Report) {
		socket := require(transport.Dial(context.Background(), "tcp", address))
		defer wire.CloseWithReset(socket)
		connection := tls.Client(socket, config)
		require(connection.Write(report.Vector))
		check(connection.CloseWrite())
		require(connection.Read(make([]byte, 1)))
	}
}

func serveHTTP2(host string) int {
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			<-request.Context().Done()
		}
		_, _ = io.Copy(io.Discard, request.Body)
	})}
	check(http2.ConfigureServer(server, &http2.Server{MaxReadFrameSize: 16 << 10, MaxUploadBufferPerConnection: 4 << 20, MaxUploadBufferPerStream: 1 << 20}))
	listener, port := listenTCP(host)
	go server.Serve(tls.NewListener(listener, createConfig(transporttest.ServerIndex, http2.NextProtoTLS)))
	return port
}

func connectHTTP2(keyIndex int, address string) func(*protocol.Report) {
	socket := tls.Client(require(transport.Dial(context.Background(), "tcp", address)), createConfig(keyIndex, http2.NextProtoTLS))
	check(socket.Handshake())
	connection := require(new(http2.Transport).NewClientConn(socket))
	go connection.RoundTrip(require(http.NewRequest(http.MethodGet, "https://tally/", nil)))
	return func(report *protocol.Report) {
		response := require(connection.RoundTrip(require(http.NewRequest(http.MethodPost, "https://tally/", bytes.NewReader(report.Vector)))))
		check(response.Body.Close())
	}
}

var quicConfig = &quic.Config{MaxIdleTimeout: time.Hour, HandshakeIdleTimeout: time.Minute, InitialStreamReceiveWindow: 1 << 20, InitialConnectionReceiveWindow: 4 << 20}

func serveQUIC(host string) int {
	listener := require(quic.ListenAddr(host+":0", createConfig(transporttest.ServerIndex, wire.ProtocolName), quicConfig))
	serveStream := func(stream *quic.Stream) {
		// A status request has one byte.
		if size, err := io.Copy(io.Discard, stream); err == nil && size > 1 {
			require(stream.Write([]byte{1}))
			check(stream.Close())
		}
	}
	go func() {
		for {
			connection := require(listener.Accept(context.Background()))
			go func() {
				for {
					stream, err := connection.AcceptStream(context.Background())
					if err != nil {
						return
					}
					go serveStream(stream)
				}
			}()
		}
	}()
	return listener.Addr().(*net.UDPAddr).Port
}

func connectQUIC(keyIndex int, address string) func(*protocol.Report) {
	connection := require(quic.DialAddr(context.Background(), address, createConfig(keyIndex, wire.ProtocolName), quicConfig))
	sendRequest := func(data []byte) *quic.Stream {
		stream := require(connection.OpenStreamSync(context.Background()))
		require(stream.Write(data))
		check(stream.Close())
		return stream
	}
	sendRequest([]byte{0})
	return func(report *protocol.Report) {
		if response := require(io.ReadAll(sendRequest(report.Vector))); len(response) != 1 {
			panic(fmt.Sprintf("response has %d bytes, expected 1", len(response)))
		}
	}
}

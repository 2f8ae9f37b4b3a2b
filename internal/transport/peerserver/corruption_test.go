package peerserver

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

var flipsAllBits = flag.Bool("all-bits", false, "flip every bit of the records in TestFlippedBitStallsNoConnection, which takes a minute")

// bitFlipper flips one bit of the TLS records that are written through it.
type bitFlipper struct {
	mutex sync.Mutex
	// bitIndex counts the candidate bits that precede the one to flip. It is negative after the flip.
	bitIndex int
}

// apply takes whole records. The candidates are a record's header, and that of a handshake message in it.
func (f *bitFlipper) apply(data []byte) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	data = slices.Clone(data)
	for rest := data; len(rest) > 0 && f.bitIndex >= 0; {
		recordSize := 5 + int(binary.BigEndian.Uint16(rest[3:]))
		candidateCount := 8 * min(recordSize, 9)
		if *flipsAllBits {
			candidateCount = 8 * recordSize
		}
		if f.bitIndex < candidateCount {
			rest[f.bitIndex/8] ^= 1 << (f.bitIndex % 8)
		}
		f.bitIndex = f.bitIndex - candidateCount
		rest = rest[recordSize:]
	}
	return data
}

func (f *bitFlipper) getBitIndex() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.bitIndex
}

// flippingConn finds its flipper at each write, because a server can accept a socket before the dial has returned.
type flippingConn struct {
	net.Conn
	clientAddress string
	flippers      *sync.Map
}

func (c flippingConn) Write(data []byte) (int, error) {
	flipper, _ := c.flippers.Load(c.clientAddress)
	return c.Conn.Write(flipper.(*bitFlipper).apply(data))
}

// flippingListener passes both directions of a connection through one flipper.
type flippingListener struct {
	net.Listener
	flippers sync.Map
}

func (l *flippingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return flippingConn{socket, socket.RemoteAddr().String(), &l.flippers}, nil
}

// exchangeMessages opens a connection, and has a frame of one record and a frame of three echoed.
func (l *flippingListener) exchangeMessages(t *testing.T, flipper *bitFlipper) error {
	key := transporttest.CreateKey(transporttest.FirstRelayIndex + flipper.getBitIndex())
	client := transport.NewClient(key, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := transport.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		l.flippers.Store(socket.LocalAddr().String(), flipper)
		return flippingConn{socket, socket.LocalAddr().String(), &l.flippers}, nil
	})
	defer client.Close()
	for _, request := range []protocol.Message{transporttest.CreateReport(10), transporttest.CreateReport(3000)} {
		outcome := <-transporttest.BeginCall(client, transporttest.CreatePeer(l), request, 30*time.Second)
		if outcome.Err != nil {
			return outcome.Err
		}
		if !slices.Equal(protocol.EncodeMessage(outcome.Response), protocol.EncodeMessage(request)) {
			t.Errorf("the response is %v, expected the request", outcome.Response)
		}
	}
	return nil
}

// A flipped bit in a length used to leave the reader waiting until a call or the handshake timed out.
func TestFlippedBitStallsNoConnection(t *testing.T) {
	const concurrency = 128
	limits := computeLimits(testOptions)
	limits.handshakeTimeout = time.Hour
	limits.maxHandshakes = 4 * concurrency
	limits.addressTokenRate = rate.Inf
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	listener := &flippingListener{Listener: socket}
	handler := transporttest.HandlerFunc(transporttest.EchoUnlessStatus)
	key := transporttest.CreateKey(transporttest.ServerIndex)
	transporttest.ServeListener(t, newServerWithLimits(key, handler, slog.New(slog.DiscardHandler), limits, testOptions.GetPollSchedule), listener)

	const unreachedIndex = 1 << 30
	counter := &bitFlipper{bitIndex: unreachedIndex}
	assert.RequireNoError(t, listener.exchangeMessages(t, counter))
	candidateCount := unreachedIndex - counter.getBitIndex()
	if candidateCount < 1000 {
		t.Fatalf("the exchange has %d candidate bits, expected at least 1000", candidateCount)
	}
	t.Logf("flipping %d bits", candidateCount)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for bitIndex := range candidateCount {
		group.Go(func() error {
			err := listener.exchangeMessages(t, &bitFlipper{bitIndex: bitIndex})
			if errors.Is(err, os.ErrDeadlineExceeded) || err != nil && strings.Contains(err.Error(), "refused this node's key") {
				t.Errorf("bit %d of %d: %v", bitIndex, candidateCount, err)
			}
			return nil
		})
	}
	assert.RequireNoError(t, group.Wait())
}

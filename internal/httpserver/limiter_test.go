package httpserver

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

const (
	wholeRequest    = "GET / HTTP/1.1\r\nHost: tally\r\n\r\n"
	slowClientCount = 600
)

// pipeListener accepts the other ends of its dials, in order.
type pipeListener struct {
	net.Listener
	sockets chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.cancel()
	return nil
}

// sendText returns a connection once the server has read text from it, or has closed it.
func (l *pipeListener) sendText(text string) net.Conn {
	clientSocket, serverSocket := net.Pipe()
	context.AfterFunc(l.ctx, func() { clientSocket.Close() })
	l.sockets <- serverSocket
	_, _ = io.WriteString(clientSocket, text)
	return clientSocket
}

// runSlowClients keeps slowClientCount connections open that send text and read nothing, and replaces the evicted ones.
func (l *pipeListener) runSlowClients(text string) {
	for range slowClientCount {
		go func() {
			for l.ctx.Err() == nil {
				socket := l.sendText(text)
				for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
					err = socket.SetDeadline(time.Time{})
				}
			}
		}()
	}
}

func serveOnPipes(t *testing.T, maxConnections int, test func(t *testing.T, listener *pipeListener)) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{sockets: make(chan net.Conn, 2*slowClientCount)}
		listener.ctx, listener.cancel = context.WithCancel(t.Context())
		server := New(maxConnections, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "ok") }))
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(listener) })
		test(t, listener)
		listener.Close()
		serving.Wait()
		time.Sleep(time.Minute)
	})
}

func requireResponse(t *testing.T, socket net.Conn) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, response.Body.Close())
}

func TestSlowConnectionsLockNoVisitorOut(t *testing.T) {
	for name, test := range map[string]struct {
		text     string
		maxDelay time.Duration
	}{
		"slow header": {"GET / HTT", time.Second},
		"slow body":   {"POST / HTTP/1.1\r\nHost: tally\r\nContent-Length: 9\r\n\r\n", 3 * time.Second},
		"slow reader": {wholeRequest, 3 * time.Second},
	} {
		for _, maxConnections := range []int{16, 512} {
			serveOnPipes(t, maxConnections, func(t *testing.T, listener *pipeListener) {
				listener.runSlowClients(test.text)
				for range 3 {
					time.Sleep(100 * time.Millisecond)
					startTime := time.Now()
					requireResponse(t, listener.sendText(wholeRequest))
					if delay := time.Since(startTime); delay > test.maxDelay {
						t.Errorf("%s, %d slots: a visitor waited %s", name, maxConnections, delay)
					}
				}
			})
		}
	}
}

func TestConnectionsWithoutRequestCutOffNoDownload(t *testing.T) {
	serveOnPipes(t, 512, func(t *testing.T, listener *pipeListener) {
		download := listener.sendText(wholeRequest)
		listener.runSlowClients("GET")
		time.Sleep(5 * time.Second)
		requireResponse(t, download)
	})
}

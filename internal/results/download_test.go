package results

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stalledTransport counts requests, and fails each once resume is closed.
type stalledTransport struct {
	requestCount atomic.Int64
	resume       chan struct{}
}

func (s *stalledTransport) RoundTrip(*http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	<-s.resume
	return nil, http.ErrServerClosed
}

func TestResultsAreDownloadedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := NewClient("http://collector.invalid", nil)
		assert.RequireNoError(t, err)
		transport := &stalledTransport{resume: make(chan struct{})}
		client.httpClient.Transport = transport
		var group sync.WaitGroup
		for id := range protocol.RoundID(fetchConcurrency) {
			group.Go(func() { _, _ = client.FetchResultBytes(t.Context(), id) })
		}
		synctest.Wait()
		if count := transport.requestCount.Load(); count != 1 {
			t.Errorf("%d downloads run at once, expected 1", count)
		}
		close(transport.resume)
		group.Wait()
	})
}

// newPipeClient returns a client whose every request respond answers over a connection in memory.
func newPipeClient(t *testing.T, respond func(io.Writer)) *Client {
	client, err := NewClient("http://collector.invalid", nil)
	assert.RequireNoError(t, err)
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	transport := client.httpClient.Transport.(progressTransport)
	transport.Proxy = nil
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		servers.Go(func() {
			defer serverEnd.Close()
			if _, err := http.ReadRequest(bufio.NewReader(serverEnd)); err == nil {
				respond(serverEnd)
			}
		})
		return clientEnd, nil
	}
	return client
}

func TestOnlyAStalledDownloadTimesOut(t *testing.T) {
	const secondCount = 900
	for bytesPerSecond, isStalled := range map[int]bool{32 << 10: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			client := newPipeClient(t, func(connection io.Writer) {
				fmt.Fprint(connection, "HTTP/1.0 200 OK\r\n\r\n")
				for range secondCount {
					_, _ = connection.Write(make([]byte, bytesPerSecond))
					time.Sleep(time.Second)
				}
			})
			body, err := client.FetchResultBytes(t.Context(), 0)
			if isStalled {
				assert.ExpectError(t, err, errStalled.Error())
			} else if err != nil || len(body) != secondCount*bytesPerSecond {
				t.Errorf("received %d bytes and the error %v, expected %d", len(body), err, secondCount*bytesPerSecond)
			}
		})
	}
}

func TestRequestsOutlastARateLimit(t *testing.T) {
	for period, formatDelay := range map[time.Duration]func(time.Time) string{
		10 * time.Second: func(time.Time) string { return "" },
		20 * time.Second: func(time.Time) string { return "20" },
		25 * time.Second: func(next time.Time) string { return next.UTC().Format(http.TimeFormat) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var next time.Time
			client := newPipeClient(t, func(connection io.Writer) {
				mutex.Lock()
				status := http.StatusTooManyRequests
				if !time.Now().Before(next) {
					status = http.StatusOK
					next = time.Now().Add(period)
				}
				delay := formatDelay(next)
				mutex.Unlock()
				if status == http.StatusOK {
					// The requests that have woken with this one are refused before it succeeds.
					time.Sleep(time.Second)
				}
				fmt.Fprintf(connection, "HTTP/1.0 %d X\r\nRetry-After: %s\r\n\r\n", status, delay)
			})
			var group sync.WaitGroup
			for range fetchConcurrency {
				group.Go(func() {
					if _, err := client.fetch(t.Context(), "summary", 1); err != nil {
						t.Errorf("one request per %s: %v", period, err)
					}
				})
			}
			group.Wait()
		})
	}
}

func TestPermanentRefusalEndsARequest(t *testing.T) {
	for delay, expectedCount := range map[string]int64{"1": 31, "20": 2, "60": 1, "86400": 1, "in 20s": 2, "in 60s": 1} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			start := time.Now()
			_, err := newPipeClient(t, func(connection io.Writer) {
				requestCount.Add(1)
				header := delay
				if duration, err := time.ParseDuration(strings.TrimPrefix(delay, "in ")); err == nil {
					header = time.Now().Add(duration).UTC().Format(http.TimeFormat)
				}
				fmt.Fprintf(connection, "HTTP/1.0 429 X\r\nRetry-After: %s\r\n\r\n", header)
			}).ListRounds(t.Context())
			assert.ExpectError(t, err, "status 429")
			if requestCount.Load() != expectedCount {
				t.Errorf("%d requests with Retry-After %s, expected %d", requestCount.Load(), delay, expectedCount)
			}
			if elapsed := time.Since(start); expectedCount == 1 && elapsed > 0 {
				t.Errorf("Retry-After %s fails the request after %s of simulated time, expected at once", delay, elapsed)
			}
		})
	}
}

func TestSilentOrBusyServerEndsARequestWithin30Seconds(t *testing.T) {
	for _, response := range []string{"", "503 1", "503 20", "503 40", "503 300", "429 1", "429 20", "429 40", "429 300"} {
		status, delay, _ := strings.Cut(response, " ")
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, err := newPipeClient(t, func(connection io.Writer) {
				if delay == "" {
					time.Sleep(time.Hour)
				}
				fmt.Fprintf(connection, "HTTP/1.0 %s X\r\nRetry-After: %s\r\n\r\n", status, delay)
			}).ListRounds(t.Context())
			if elapsed := time.Since(start); err == nil || elapsed > 30*time.Second {
				t.Errorf("status and Retry-After %q give the error %v after %s of simulated time, expected one within 30s", response, err, elapsed)
			}
		})
	}
}

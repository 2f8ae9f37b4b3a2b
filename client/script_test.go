package client

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// script plays the relay's side line by line, in a synctest bubble whose clock starts at tick 100.
type script struct {
	*testing.T
	client *Client
	// isBatch is the expected Hello.Batch.
	isBatch bool
	// These fields are those of the expected hello.
	stepMilliseconds, steppedAt, lostFrom, received int64
	stall                                           tick.Stall
	isDown                                          atomic.Bool
	clockOffset                                     atomic.Int64
	dialCount                                       atomic.Int64
	writeCount                                      atomic.Int64

	mutex                          sync.Mutex
	connection, previousConnection net.Conn
	lines                          []string // received and not yet checked; "EOF" marks the end of a connection
}

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// runScript calls body with a client that has been welcomed at tick 100.
func runScript(t *testing.T, options Options, body func(*script)) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{T: t, isBatch: options.Batch}
		s.clockOffset.Store(int64(time.Until(time.Unix(100, 0))))
		options.Now = func() time.Time { return time.Now().Add(time.Duration(s.clockOffset.Load())) }
		options.Dial = s.dial
		opened := make(chan error)
		go func() {
			var err error
			s.client, err = Open("", options)
			opened <- err
		}()
		s.acceptHello(100, 99)
		if err := <-opened; err != nil {
			t.Fatal(err)
		}
		defer func() {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_ = s.client.Close(ctx)
		}()
		body(s)
	})
}

func (s *script) dial(context.Context, string) (net.Conn, error) {
	s.dialCount.Add(1)
	if s.isDown.Load() {
		return nil, errors.New("connection refused")
	}
	clientSide, relaySide := net.Pipe()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection, s.previousConnection = relaySide, s.connection
	go func() {
		scanner := bufio.NewScanner(relaySide)
		scanner.Buffer(nil, 1<<20)
		for scanner.Scan() {
			s.appendLine(scanner.Text())
		}
		if scanner.Err() == nil {
			s.recordEnd(relaySide)
		}
	}()
	return countingConnection{clientSide, &s.writeCount}, nil
}

func (s *script) appendLine(line string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lines = append(s.lines, line)
}

// recordEnd keeps the end of a connection before the hello of the next, which another goroutine may have read first.
func (s *script) recordEnd(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := len(s.lines)
	if index > 0 && connection != s.connection && strings.HasPrefix(s.lines[index-1], `["hello"`) {
		index--
	}
	s.lines = slices.Insert(s.lines, index, "EOF")
}

func (s *script) getConnection() net.Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection
}

// takeLines returns the lines received since the last call.
func (s *script) takeLines() []string {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lines := s.lines
	s.lines = nil
	return lines
}

func (s *script) expectLines(expected ...string) {
	s.Helper()
	if actual, expected := strings.Join(s.takeLines(), "\n"), strings.Join(expected, "\n"); actual != expected {
		s.Fatalf("received:\n%.500s\nexpected:\n%.500s", actual, expected)
	}
}

// expectHello checks that the last line is a hello with these fields and returns its source ID.
func (s *script) expectHello(start, acknowledged int64) string {
	s.Helper()
	lines := append([]string{""}, s.takeLines()...)
	m, _ := tick.Parse([]byte(lines[len(lines)-1]))
	hello, _ := m.(tick.Hello)
	expected := tick.Hello{Version: 1, Source: hello.Source, Start: start, Acknowledged: acknowledged, Warnings: true, Batch: s.isBatch}
	expected.StartMilliseconds, expected.StepMilliseconds, expected.SteppedAtMilliseconds = start*1000+hello.StartMilliseconds%1000, s.stepMilliseconds, s.steppedAt
	expected.NowMilliseconds, expected.Stall, expected.LostFrom = hello.NowMilliseconds, s.stall, s.lostFrom
	expected.Receipts, expected.Received = true, s.received
	if hello != expected {
		s.Fatalf("last line is %#v, expected a hello with start %d and acknowledged %d", m, start, acknowledged)
	}
	return hello.Source
}

func (s *script) acceptHello(start, acknowledged int64) string {
	s.Helper()
	source := s.expectHello(start, acknowledged)
	s.writeReply(tick.Welcome{Next: start, Counting: true})
	return source
}

func (s *script) writeReply(m tick.Message) {
	s.Helper()
	if _, err := s.getConnection().Write(tick.Append(nil, m)); err != nil {
		s.Fatal(err)
	}
	synctest.Wait()
}

// acceptGoodbye answers a goodbye that is the last of the expected lines, and returns the ID of the source that succeeds it at
// start. That source must have connected without waiting for the bye.
func (s *script) acceptGoodbye(start int64, expected ...string) string {
	s.Helper()
	lines := s.takeLines()
	index := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, `["hello"`) })
	if index < 0 {
		s.Fatalf("received %q, expected the hello of a successor", lines)
	}
	hello := lines[index]
	s.lines = slices.Delete(lines, index, index+1) // Two connections are read concurrently.
	s.expectLines(expected...)
	if _, err := s.previousConnection.Write(tick.Append(nil, tick.Bye{Counted: true})); err != nil {
		s.Fatal(err)
	}
	s.expectLines("EOF")
	s.appendLine(hello)
	return s.acceptHello(start, start-1)
}

// stopRelay closes the connection and refuses new ones.
func (s *script) stopRelay() {
	s.takeLines()
	s.isDown.Store(true)
	s.getConnection().Close()
	synctest.Wait()
}

// startRelay accepts connections again and waits for the client's next attempt.
func (s *script) startRelay() {
	synctest.Wait()
	s.isDown.Store(false)
	time.Sleep(reconnectInterval)
}

func (s *script) sendEvent(line string, expectedTick int64) {
	s.Helper()
	if actual, err := s.client.Send([]byte(line)); err != nil || actual != expectedTick {
		s.Fatalf("Send = %d, %v, expected tick %d", actual, err, expectedTick)
	}
}

// startClose calls Close with a timeout of a minute and returns a channel for its result.
func (s *script) startClose() <-chan error {
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		result <- s.client.Close(ctx)
	}()
	synctest.Wait()
	return result
}

// expectCounts checks the pending, counted, uncounted and discarded counts.
func (s *script) expectCounts(expected ...int64) {
	s.Helper()
	status := s.client.GetStatus()
	if actual := [4]int64{status.PendingCount, status.CountedCount, status.UncountedCount, status.DiscardedCount}; actual != [4]int64(expected) {
		s.Fatalf("pending, counted, uncounted, discarded = %v, expected %v", actual, expected)
	}
}

func (s *script) expectError(actual, expected error) {
	s.Helper()
	if !errors.Is(actual, expected) {
		s.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// Package ticktest provides a fake relay for the tests of event sources.
package ticktest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// Behavior selects the replies of a Relay. The zero value counts and acknowledges everything.
type Behavior struct {
	// NotCountingReason, if set, is sent in a welcome whose counting is false.
	NotCountingReason string
	// NeedsSource is sent in each welcome.
	NeedsSource bool
	// IsOptional replaces tick.Required in each welcome and ack. IsUndecided omits it.
	IsOptional, IsUndecided bool
	// UncountedReason, if set, is sent in each ack and bye, whose counted is false.
	UncountedReason string
	// OmitAcks suppresses every ack and bye.
	OmitAcks bool
	// WarningCauses maps event lines to the cause of their warning, which a source gets only on request.
	WarningCauses map[string]string
	// IgnoreEvents neither validates nor records event lines, for benchmarks.
	IgnoreEvents bool
}

func (b Behavior) getRequirement() tick.Requirement {
	switch {
	case b.IsUndecided:
		return ""
	case b.IsOptional:
		return tick.Optional
	}
	return tick.Required
}

// Record is what a Relay has observed.
type Record struct {
	// Events holds the valid lines of the applied ticks.
	Events []string
	// Sources has the ID of each hello.
	Sources    []string
	HelloCount int
	GapCount   int
	// LongestStall is the longest one that a hello has declared.
	LongestStall time.Duration
	// HasUndatedStall is set if one was undated.
	HasUndatedStall bool
	// GoodbyeCount is the number of goodbyes that follow a tick. TicklessSources has the source of each other one.
	GoodbyeCount    int
	TicklessSources []string
	// CoveredTickCount is the number of applied ticks of sources that are not batch sources.
	CoveredTickCount int64
}

// Relay serves the event protocol on a Unix socket. It applies each tick whole and once.
type Relay struct {
	// SocketPath is the path of the socket.
	SocketPath string

	t          testing.TB
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	behavior Behavior
	record   Record
	cursors  map[string]int64 // last applied tick by source ID
}

// StartRelay returns a listening Relay that stops at the end of the test.
func StartRelay(t testing.TB, behavior Behavior) *Relay {
	// A path under t.TempDir can exceed the length limit of a socket address.
	directory, err := os.MkdirTemp("", "ticktest")
	if err != nil {
		t.Fatal(err)
	}
	r := &Relay{SocketPath: filepath.Join(directory, "events.sock"), t: t, behavior: behavior, cursors: map[string]int64{}}
	t.Cleanup(func() { os.RemoveAll(directory) })
	r.Start()
	t.Cleanup(r.Stop)
	return r
}

// Start listens again after Stop. The record and the cursors survive, as after a clean restart.
func (r *Relay) Start() {
	listener, err := net.Listen("unix", r.SocketPath)
	if err != nil {
		r.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	r.stop = func() { listener.Close(); cancel() }
	r.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { connection.Close() })
			r.goroutines.Go(func() { r.serveConnection(connection) })
		}
	})
}

// Stop closes the socket and every connection.
func (r *Relay) Stop() {
	r.stop()
	r.goroutines.Wait()
}

// SetBehavior changes the later replies.
func (r *Relay) SetBehavior(behavior Behavior) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.behavior = behavior
}

// GetRecord returns a snapshot of the record.
func (r *Relay) GetRecord() Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.record
	record.Events = slices.Clip(record.Events)
	return record
}

// WaitUntil fails the test unless condition holds for the record within a minute.
func (r *Relay) WaitUntil(condition func(Record) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(r.GetRecord()); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("timeout with record %+v", r.GetRecord())
		}
	}
}

// sourceConnection is the state of one connection.
type sourceConnection struct {
	source        string
	isBatch       bool
	isOpen        bool
	open          int64
	lineCount     int
	staged        []string
	ignoreEvents  bool
	warningCauses map[string]string
}

func (r *Relay) serveConnection(connection net.Conn) {
	defer connection.Close()
	reader := bufio.NewReaderSize(connection, 2*tick.MaxLineBytes)
	var c sourceConnection
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return
		}
		var reply tick.Message
		if tick.IsControl(line) {
			reply = r.handleControl(&c, line)
		} else if !c.isOpen {
			r.t.Errorf("event line outside a tick: %q", line)
		} else if !c.ignoreEvents {
			reply = c.stageEvent(line[:len(line)-1])
		}
		if reply != nil {
			_, _ = connection.Write(tick.Append(nil, reply)) // A broken connection ends the next read.
		}
	}
}

func (c *sourceConnection) stageEvent(line []byte) tick.Message {
	rejection := tick.EventError{Tick: c.open, Line: c.lineCount}
	c.lineCount++
	switch {
	case len(line) > tick.MaxLineBytes:
		rejection.Cause = "line is too long"
	case !json.Valid(line) || bytes.TrimSpace(line)[0] != '{':
		rejection.Cause = "not a JSON object"
	default:
		c.staged = append(c.staged, string(line))
		if cause := c.warningCauses[string(line)]; cause != "" {
			return tick.Warning{Tick: rejection.Tick, Line: rejection.Line, Cause: cause}
		}
		return nil
	}
	return rejection
}

func (r *Relay) handleControl(c *sourceConnection, line []byte) tick.Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m, err := tick.Parse(line)
	var reply tick.Message
	switch m := m.(type) {
	case tick.Hello:
		r.record.HelloCount++
		r.record.LongestStall = max(r.record.LongestStall, time.Duration(m.Stall.Milliseconds)*time.Millisecond)
		r.record.HasUndatedStall = r.record.HasUndatedStall || m.Stall.IsUndated
		r.record.Sources = append(slices.Clip(r.record.Sources), m.Source)
		c.source, c.isBatch, c.ignoreEvents = m.Source, m.Batch, r.behavior.IgnoreEvents
		if m.Warnings {
			c.warningCauses = r.behavior.WarningCauses
		}
		if _, isKnown := r.cursors[m.Source]; !isKnown {
			r.cursors[m.Source] = m.Start - 1
		}
		if m.Acknowledged > r.cursors[m.Source] {
			r.record.GapCount++
			r.cursors[m.Source] = m.Acknowledged
		}
		reason := r.behavior.NotCountingReason
		return tick.Welcome{Next: r.cursors[m.Source] + 1, Counting: reason == "", Reason: reason, NeedsSource: r.behavior.NeedsSource, Requirement: r.behavior.getRequirement()}
	case tick.Begin:
		if c.isOpen {
			r.t.Errorf("tick %d begins inside tick %d", m, c.open)
		}
		c.isOpen, c.open, c.lineCount, c.staged = true, int64(m), 0, nil
	case tick.End:
		if !c.isOpen || int64(m) < c.open {
			r.t.Errorf("end %d closes no tick; the last one was %d", m, c.open)
		}
		r.applyTick(c, int64(m))
		reply = tick.Ack{Tick: int64(m), Counted: r.behavior.UncountedReason == "", Reason: r.behavior.UncountedReason, Requirement: r.behavior.getRequirement()}
	case tick.Goodbye:
		if c.open == 0 {
			r.record.TicklessSources = append(slices.Clip(r.record.TicklessSources), c.source)
		} else {
			r.applyTick(c, c.open)
			r.record.GoodbyeCount++
		}
		reply = tick.Bye{Counted: r.behavior.UncountedReason == "", Reason: r.behavior.UncountedReason}
	default:
		r.t.Errorf("unexpected control line %q (parse error: %v)", line, err)
	}
	if r.behavior.OmitAcks {
		return nil
	}
	return reply
}

func (r *Relay) applyTick(c *sourceConnection, last int64) {
	cursor := r.cursors[c.source]
	if c.isOpen && c.open > cursor {
		r.record.Events = append(r.record.Events, c.staged...)
		if c.open > cursor+1 {
			r.record.GapCount++
		}
		if !c.isBatch {
			r.record.CoveredTickCount += last - c.open + 1
		}
	}
	r.cursors[c.source] = max(cursor, last)
	c.isOpen = false
}

// Package streamtest has a relay without rounds, for the tests of producers and forwarders.
package streamtest

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/stream"
)

// Record is what a relay has verified of one source and any batches.
type Record struct {
	// Events are those of the frames that continued the chain and of the committed batches, without blank lines.
	Events []string
	// EventSeconds has the Unix second of each event's frame.
	EventSeconds []int64
	// Heartbeats are the valid ones, without repeats.
	Heartbeats []stream.Heartbeat
	// BreakCount is the number of those, after the first, that do not follow their predecessor. Each would cost a round.
	BreakCount int
	Hellos     []stream.Hello
	// BatchIDs are those of the committed batches.
	BatchIDs []string
	// UnconfirmedIDs are those of BatchIDs that await a stream.Confirm. Each would cost its round.
	UnconfirmedIDs []string
	// HasAnsweredEnd is HasEnded once the replies to that heartbeat are written.
	HasAnsweredEnd bool
}

// HasEnded reports whether the latest heartbeat is the last of its run.
func (r Record) HasEnded() bool {
	return len(r.Heartbeats) > 0 && r.Heartbeats[len(r.Heartbeats)-1].IsLast
}

// ExpectComplete fails t unless the chain is unbroken, has ended, and has exactly the expected events.
func (r Record) ExpectComplete(t testing.TB, expected ...string) {
	t.Helper()
	if r.BreakCount > 0 || !r.HasEnded() || !slices.Equal(r.Events, expected) {
		t.Errorf("the chain has %d breaks, ended = %t, and the %d events %.80q, expected a complete one with the %d events %.80q",
			r.BreakCount, r.HasEnded(), len(r.Events), r.Events[:min(len(r.Events), 8)], len(expected), expected[:min(len(expected), 8)])
	}
}

// VerifyStream returns the record of a relay that reads data on one connection.
func VerifyStream(data []byte) (record Record) {
	var reader frameReader
	for line := range bytes.Lines(data) {
		reader.consumeLine(&record, line)
	}
	return record
}

// frameReader is the state of one connection.
type frameReader struct {
	opening   stream.Heartbeat
	checksum  uint32
	staged    []string
	lineCount int64
}

// consumeLine reports whether line, which includes its newline, is a heartbeat.
func (f *frameReader) consumeLine(record *Record, line []byte) bool {
	h, isParsed, isValid := stream.ParseHeartbeat(line, f.checksum)
	if !isParsed {
		f.checksum = stream.UpdateChecksum(f.checksum, line)
		f.lineCount++
		if len(bytes.TrimSpace(line)) > 0 {
			f.staged = append(f.staged, strings.TrimSuffix(string(line), "\n"))
		}
		return false
	}
	isRepeat := slices.ContainsFunc(record.Heartbeats, func(other stream.Heartbeat) bool { return other.GetPosition() == h.GetPosition() })
	if isValid && !isRepeat {
		if len(record.Heartbeats) > 0 {
			f.closeFrame(record, h)
		}
		record.Heartbeats = append(record.Heartbeats, h)
	}
	*f = frameReader{opening: h}
	return true
}

func (f *frameReader) closeFrame(record *Record, h stream.Heartbeat) {
	cursor := record.Heartbeats[len(record.Heartbeats)-1]
	isNextFrame := h.Run == cursor.Run && h.Sequence == cursor.Sequence+1 && f.opening.GetPosition() == cursor.GetPosition()
	isNextRun := h.Sequence == 0 && h.Previous == cursor.Run && cursor.IsLast
	if h.Source == "" || !isNextFrame && !isNextRun {
		record.BreakCount++
	} else if isNextFrame {
		record.Events = append(record.Events, f.staged...)
		record.EventSeconds = append(record.EventSeconds, slices.Repeat([]int64{cursor.TimeMilliseconds / 1000}, len(f.staged))...)
	}
}

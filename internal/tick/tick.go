// Package tick encodes and parses the control lines of the event socket protocol, which
// docs/event-protocol.md specifies. Sources and relays both use it.
//
// A tick is one second of Unix time, named by its timestamp.
package tick

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
)

const (
	// Version is the protocol version that a source declares in Hello.
	Version = 1
	// MaxTick is the largest tick that Parse accepts. The smallest is 0.
	MaxTick = 1 << 40
	// MaxSourceBytes is the largest length of Hello.Source.
	MaxSourceBytes = 64
	// MaxLineBytes is the largest length of a valid line, without its newline.
	MaxLineBytes = 64 << 10
)

// Message is a control line. Its implementations are the value types of this package.
type Message interface {
	appendLine(buffer []byte) []byte
}

// Hello is a source's first line on every connection.
type Hello struct {
	Version int `json:"version"`
	// Source is a random ID that is constant for one run of the source.
	Source string `json:"source"`
	// Start is the source's first tick.
	Start int64 `json:"start"`
	// StartMilliseconds is the Unix time, within tick Start, from which the source covers time. Zero leaves it to the relay.
	StartMilliseconds int64 `json:"start_ms,omitempty"`
	// Acknowledged is the last tick that the source can no longer send, because it was
	// acknowledged or discarded. It is Start-1 at first.
	Acknowledged int64 `json:"acknowledged"`
	// Received is the last tick that the source has dropped after a Received line, and still awaits an Ack for. It is zero for none.
	Received int64 `json:"received,omitempty"`
	// Receipts asks for Received lines.
	Receipts bool `json:"receipts,omitempty"`
	// LostFrom, unless it is zero, declares that the ticks from it to Acknowledged lack events, even those that the relay has applied.
	LostFrom int64 `json:"lost_from,omitempty"`
	// Warnings asks for Warning lines. A source that does not know them would fail on one.
	Warnings bool `json:"warnings,omitempty"`
	// Batch marks a source that does not observe events as they happen, such as a file. Its events count and its lost
	// ticks cost the round, but its ticks cover no time, and it is not one of the relay's source_count daemons.
	Batch bool `json:"batch,omitempty"`
	// StepMilliseconds is the total size of the clock steps that have ended this ID and its successors. It tells a relay
	// of the steps in its downtime.
	StepMilliseconds int64 `json:"step_ms,omitempty"`
	// SteppedAtMilliseconds is the latest Unix time that the clock showed before or after one of those steps. Zero means now.
	SteppedAtMilliseconds int64 `json:"stepped_at_ms,omitempty"`
	// NowMilliseconds is the source's Unix time at this line. It tells a clock that is behind the relay's from a backlog.
	NowMilliseconds int64 `json:"now_ms,omitempty"`
	// StopTimeoutMilliseconds is the time that the source needs from a signal to its goodbye. A relay that is stopped with it waits that long.
	StopTimeoutMilliseconds int64 `json:"stop_timeout_ms,omitempty"`
	// Stall is set while a stall of a forwarder may have moved events between unacknowledged ticks.
	Stall Stall `json:"stall,omitzero"`
	// EarlierStalls has the others, because a round's boundary may lie between two.
	EarlierStalls StallList `json:"earlier_stalls,omitzero"`
}

// StallList ends at its first zero element. It is an array so that a Hello is comparable.
type StallList [16]Stall

// MarshalJSON omits the zero elements.
func (l StallList) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.DeleteFunc(l[:], func(stall Stall) bool { return stall == Stall{} }))
}

// UnmarshalJSON rejects a list that is too long.
func (l *StallList) UnmarshalJSON(data []byte) error {
	var stalls []Stall
	if err := json.Unmarshal(data, &stalls); err != nil || len(stalls) > len(l) {
		return cmp.Or(err, errors.New("too many stalls"))
	}
	copy(l[:], stalls)
	return nil
}

// Stall says that events of the ticks from First to Last may be filed up to Milliseconds from their time.
type Stall struct {
	First        int64 `json:"first"`
	Last         int64 `json:"last"`
	Milliseconds int64 `json:"ms"`
	// IsUndated is set unless the input states the times of those events. A round that starts or ends among these ticks is then lost.
	IsUndated bool `json:"undated,omitempty"`
}

// Welcome is the relay's answer to Hello.
type Welcome struct {
	// Next is the smallest tick for events that the source records from now on.
	Next int64 `json:"next"`
	// Counting reports whether an event sent now would count in a round. If not, Reason says why.
	Counting bool   `json:"counting"`
	Reason   string `json:"reason"`
	// NeedsSource tells a Batch source that waiting is useless: the relay's source_mode is continuous, and no source
	// that covers time is connected.
	NeedsSource bool        `json:"needs_source,omitempty"`
	Requirement Requirement `json:"requirement,omitempty"`
}

// Requirement tells a source that covers time whether its absence would be a gap. It is empty while that is undecided.
type Requirement string

const (
	// Optional says that the relay has enough daemons without the source.
	Optional Requirement = "optional"
	// Required says that it has not, and that the source has run for longer than a job that happens to fill a daemon's gap.
	Required Requirement = "required"
)

// Begin opens a tick. Its event lines follow.
type Begin int64

// End closes the open tick and declares the later ticks up to its own value empty.
type End int64

// Goodbye closes the open tick, if any, and ends the source, which covers no later time.
type Goodbye struct {
	// AtMilliseconds is the Unix time until which the source has covered time. Zero leaves it to the relay.
	AtMilliseconds int64 `json:"at_ms,omitempty"`
	// These are as in Hello. They tell a relay that was paused of a step after the last hello.
	StepMilliseconds      int64 `json:"step_ms,omitempty"`
	SteppedAtMilliseconds int64 `json:"stepped_at_ms,omitempty"`
}

// Ack acknowledges every tick up to and including Tick.
type Ack struct {
	Tick int64 `json:"tick"`
	// Counted is false if an event of the newly acknowledged ticks is not in a round that the
	// relay can report. Reason then says why.
	Counted     bool        `json:"counted"`
	Reason      string      `json:"reason"`
	Requirement Requirement `json:"requirement,omitempty"`
}

// Received says that the relay has applied every tick up to this one, and withholds their Ack. The source may drop their events.
type Received int64

// Bye answers Goodbye and acknowledges every tick. Counted and Reason are as in Ack.
type Bye struct {
	Counted bool   `json:"counted"`
	Reason  string `json:"reason"`
	// IsRevocation is set if a round was lost after its last Ack. Otherwise a batch source's Bye may only lack a daemon.
	IsRevocation bool `json:"revoked,omitempty"`
}

// EventError reports that the relay rejected an event line. It may repeat after a resend.
type EventError struct {
	Tick int64 `json:"tick"`
	// Line is the index of the event line in its tick, from 0.
	Line  int    `json:"line"`
	Cause string `json:"cause"`
}

// Warning reports that the relay counted an event which lacks a field. It comes once per tick and cause.
type Warning EventError

// Refused is the relay's last line before it closes a connection that it will not serve.
type Refused struct {
	Cause string `json:"cause"`
	// Retry reports whether a later connection from the same source can succeed.
	Retry bool `json:"retry"`
}

// IsControl reports whether line is a control line and not an event line.
func IsControl(line []byte) bool {
	return len(line) > 0 && line[0] == '['
}

// Append appends the line that encodes m, with its newline, to buffer.
func Append(buffer []byte, m Message) []byte {
	return append(m.appendLine(buffer), '\n')
}

// The encodings of the lines that every source exchanges once a second, up to the tick.
const (
	beginPrefix      = `["tick",`
	endPrefix        = `["end",`
	ackPrefix        = `["ack",{"tick":`
	countedAckSuffix = `,"counted":true,"reason":""}]`
)

func (m Hello) appendLine(buffer []byte) []byte      { return appendObject(buffer, "hello", m) }
func (m Welcome) appendLine(buffer []byte) []byte    { return appendObject(buffer, "welcome", m) }
func (m Bye) appendLine(buffer []byte) []byte        { return appendObject(buffer, "bye", m) }
func (m EventError) appendLine(buffer []byte) []byte { return appendObject(buffer, "error", m) }
func (m Warning) appendLine(buffer []byte) []byte    { return appendObject(buffer, "warning", m) }
func (m Refused) appendLine(buffer []byte) []byte    { return appendObject(buffer, "refused", m) }

func (m Goodbye) appendLine(buffer []byte) []byte {
	if m == (Goodbye{}) {
		return append(buffer, `["goodbye"]`...)
	}
	return appendObject(buffer, "goodbye", m)
}

func (m Begin) appendLine(buffer []byte) []byte {
	return appendTick(buffer, beginPrefix, int64(m), "]")
}

func (m End) appendLine(buffer []byte) []byte {
	return appendTick(buffer, endPrefix, int64(m), "]")
}

func (m Received) appendLine(buffer []byte) []byte {
	return appendTick(buffer, `["received",`, int64(m), "]")
}

func (m Ack) appendLine(buffer []byte) []byte {
	if m == (Ack{Tick: m.Tick, Counted: true}) {
		return appendTick(buffer, ackPrefix, m.Tick, countedAckSuffix)
	}
	return appendObject(buffer, "ack", m)
}

func appendTick(buffer []byte, prefix string, tick int64, suffix string) []byte {
	return append(strconv.AppendInt(append(buffer, prefix...), tick, 10), suffix...)
}

func appendObject(buffer []byte, name string, body any) []byte {
	line, err := json.Marshal([]any{name, body})
	if err != nil {
		panic(err) // Unreachable: every field is a string, an integer or a boolean.
	}
	return append(buffer, line...)
}

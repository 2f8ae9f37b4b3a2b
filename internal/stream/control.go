package stream

import (
	"encoding/json"
	"errors"
	"fmt"
)

// Message is a control line of the socket other than a heartbeat. Its implementations are the value types of this file.
type Message interface {
	getName() string
}

// Hello is a client's first line on a connection. A stream may omit it.
type Hello struct {
	Version int `json:"version"`
	// Warnings asks for Warning lines.
	Warnings bool `json:"warnings,omitempty"`
	// StopTimeoutMilliseconds is the time that the source needs from a signal to its last heartbeat. A relay that is
	// stopped with it waits that long.
	StopTimeoutMilliseconds int64 `json:"stop_timeout_ms,omitempty"`
	// RetentionMilliseconds is the age at which the sender discards a frame that it could not send, or 0. The relay drops a frame
	// that it reads at that age, because a socket holds more frames of an idle source than of a busy one.
	RetentionMilliseconds int64 `json:"retention_ms,omitempty"`
	// EndReceipt asks for EndOfInput, by which a sender that parses no heartbeat tells the end of a session from a crash.
	EndReceipt bool `json:"end_receipt,omitempty"`
	// Batch announces undated events and a Commit, in place of a stream.
	Batch bool `json:"batch,omitempty"`
	// BatchReceipt asks for a Received line once the relay has added the batch, if its Outcome must wait for the collectors.
	BatchReceipt bool `json:"batch_receipt,omitempty"`
	// BatchConfirmation keeps the batch's round from being reported until a connection with its ID has sent Confirm.
	BatchConfirmation bool `json:"batch_confirmation,omitempty"`
	// BatchID repeats the batch to which an earlier Welcome assigned it.
	BatchID string `json:"batch_id,omitempty"`
}

// Welcome is the relay's answer to Hello.
type Welcome struct {
	// Counting reports whether an event sent now would count in a round. If not, Reason says why.
	Counting bool   `json:"counting"`
	Reason   string `json:"reason"`
	// BatchID is the ID under which a batch can commit. Without one, the batch must connect again.
	BatchID string `json:"batch_id,omitempty"`
}

// Received is the number of further bytes, after any Hello, that the sender of a stream may drop. What remains starts
// with a heartbeat.
type Received int64

// EndOfInput is the last line of a session that has read its whole input, and sent every Ack.
const EndOfInput Received = 0

// Ack acknowledges the connection's heartbeats up to the one that it names.
type Ack struct {
	Run      string `json:"run"`
	Sequence int64  `json:"sequence"`
	// Counted is false if a newly acknowledged frame is not in a round that the relay can report. Reason then says why.
	Counted bool   `json:"counted"`
	Reason  string `json:"reason"`
	// FirstSequence is, if Counted, that of the run's first heartbeat in the round. Counted says nothing about earlier frames.
	FirstSequence int64 `json:"first_sequence,omitempty"`
	// Revoked is set if an earlier round was lost after its last Ack.
	Revoked bool `json:"revoked,omitempty"`
	// RoundEndMilliseconds is the Unix time by which the relay needs the next frames, or 0 if it needs them at once.
	RoundEndMilliseconds int64 `json:"round_end_ms,omitempty"`
}

// GetUncountedReason returns Reason, unless that only explains the revocation of an earlier round.
func (a Ack) GetUncountedReason() string {
	if a.Counted {
		return ""
	}
	return a.Reason
}

// EventError reports that the relay rejected an event line. It may repeat after a resend.
type EventError struct {
	// Sequence is that of the heartbeat before the line. It is 0 in a batch.
	Sequence int64 `json:"sequence"`
	// Line is the line's index, from 0, after that heartbeat or the batch's Hello.
	Line  int64  `json:"line"`
	Cause string `json:"cause"`
}

// Warning reports that the relay counted an event which lacks a field. It comes once per frame and cause.
type Warning EventError

// Refused is the relay's last line before it closes a connection that it will not serve.
type Refused struct {
	Cause string `json:"cause"`
	// Retry reports whether the client should connect again.
	Retry bool `json:"retry"`
}

// Commit ends a batch.
type Commit struct{}

// Confirm answers an Outcome with NeedsConfirmation. The batch will then not be sent again.
type Confirm struct{}

// BatchState is what a relay knows of a batch ID.
type BatchState string

// The states of an Outcome.
const (
	// Committed says that the ID's round has the batch.
	Committed BatchState = "committed"
	// Absent says that the round lacks the batch, and has ended or is abandoned.
	Absent BatchState = "absent"
	// Unknown says that the relay does not have that round's IDs.
	Unknown BatchState = "unknown"
)

// Outcome answers a Commit, or a Hello whose batch ID can no longer commit.
type Outcome struct {
	State BatchState `json:"state"`
	// Reason may explain a state other than Committed.
	Reason string `json:"reason,omitempty"`
	// NeedsConfirmation can be set for Committed, after a Hello with BatchConfirmation.
	NeedsConfirmation bool `json:"needs_confirmation,omitempty"`
}

func (Hello) getName() string      { return "hello" }
func (Welcome) getName() string    { return "welcome" }
func (Received) getName() string   { return "received" }
func (Ack) getName() string        { return "ack" }
func (EventError) getName() string { return "error" }
func (Warning) getName() string    { return "warning" }
func (Refused) getName() string    { return "refused" }
func (Commit) getName() string     { return "commit" }
func (Confirm) getName() string    { return "confirm" }
func (Outcome) getName() string    { return "outcome" }

var decoders = map[string]func(arguments []json.RawMessage) (Message, error){
	"hello":    decodeArgument[Hello],
	"welcome":  decodeArgument[Welcome],
	"received": decodeArgument[Received],
	"ack":      decodeArgument[Ack],
	"error":    decodeArgument[EventError],
	"warning":  decodeArgument[Warning],
	"refused":  decodeArgument[Refused],
	"commit":   decodeEmpty[Commit],
	"confirm":  decodeEmpty[Confirm],
	"outcome":  decodeArgument[Outcome],
}

// IsControl reports whether line is a heartbeat or a Message by its first byte, and so cannot be an event.
func IsControl(line []byte) bool {
	return len(line) > 0 && line[0] == '['
}

// Append appends the line that encodes m, with its newline, to buffer. It leaves copies in the heap, so the messages that
// depend on events have functions of their own, such as AppendReceived.
func Append(buffer []byte, m Message) []byte {
	if m == (Commit{}) || m == (Confirm{}) {
		return append(appendArray(buffer, m.getName()), '\n')
	}
	return append(appendArray(buffer, m.getName(), m), '\n')
}

func appendArray(buffer []byte, elements ...any) []byte {
	line, err := json.Marshal(elements)
	if err != nil {
		panic(err) // Unreachable: the elements consist of strings, integers and booleans.
	}
	return append(buffer, line...)
}

// Parse decodes a Message, with or without its newline. It accepts JSON whitespace and ignores unknown object fields.
// Its errors never quote the line, which could hold an event.
func Parse(line []byte) (Message, error) {
	var elements []json.RawMessage
	var name string
	if json.Unmarshal(line, &elements) != nil || len(elements) == 0 || json.Unmarshal(elements[0], &name) != nil {
		return nil, errors.New("control line is not a JSON array that starts with a message name")
	}
	decode, isKnown := decoders[name]
	if !isKnown {
		return nil, errors.New("control line has an unknown message name")
	}
	m, err := decode(elements[1:])
	if err != nil {
		return nil, fmt.Errorf("%s line: %w", name, err)
	}
	return m, nil
}

func decodeEmpty[M Commit | Confirm](arguments []json.RawMessage) (Message, error) {
	if len(arguments) != 0 {
		return nil, fmt.Errorf("argument count is %d, expected 0", len(arguments))
	}
	return any(M{}).(Message), nil
}

func decodeArgument[M Message](arguments []json.RawMessage) (Message, error) {
	if len(arguments) != 1 {
		return nil, fmt.Errorf("argument count is %d, expected 1", len(arguments))
	}
	var m *M
	if json.Unmarshal(arguments[0], &m) != nil || m == nil {
		return nil, errors.New("the argument or one of its fields has the wrong JSON type")
	}
	if !hasValidNumbers(*m) {
		return nil, fmt.Errorf("a number is outside 0 to %d", int64(MaxNumber))
	}
	return *m, nil
}

func hasValidNumbers(m Message) bool {
	switch m := m.(type) {
	case Hello:
		return isInRange(m.StopTimeoutMilliseconds) && isInRange(m.RetentionMilliseconds)
	case Received:
		return isInRange(int64(m))
	case Ack:
		return isInRange(m.Sequence) && isInRange(m.FirstSequence)
	case EventError:
		return isInRange(m.Sequence) && isInRange(m.Line)
	case Warning:
		return hasValidNumbers(EventError(m))
	}
	return true
}

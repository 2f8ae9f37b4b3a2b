// Package control defines the messages between the supervisor and the processes that it starts on the same
// machine. They travel as JSON Lines over each process's standard input and output.
package control

import (
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/vector"
)

// Environment variables of a process that the supervisor starts.
const (
	// NodeVariable and SourceVariable, if set, make the test binary host nodes or event sources.
	NodeVariable   = "KALCOUNT_TESTNET_NODES"
	SourceVariable = "KALCOUNT_TESTNET_SOURCES"
	// SeedVariable holds the workload's seed, from which the workers of relays derive their noise.
	SeedVariable = "KALCOUNT_TESTNET_SEED"
)

// Command is a request of the supervisor. The process answers each with an Event that has the same ID.
type Command struct {
	ID int
	// Nodes or Sources is set in the first command.
	Nodes   *NodeSpec   `json:",omitempty"`
	Sources *SourceSpec `json:",omitempty"`
	// Conditions replaces the conditions of a node process.
	Conditions *Conditions `json:",omitempty"`
	// Repeat starts a replay or a resubmission.
	Repeat *Repeat `json:",omitempty"`
	// Round is, for a source process, the first round of the workload.
	Round protocol.RoundID `json:",omitempty"`
	// BeginFault and EndFault hold the index of a fault on sources.
	BeginFault *int `json:",omitempty"`
	EndFault   *int `json:",omitempty"`
	// Sample asks for the usage, and Finish for the rest of the traffic record of a source process.
	Sample bool `json:",omitempty"`
	Finish bool `json:",omitempty"`
}

// Repeat makes nodes repeat requests, or sources repeat frames. Each that has done so sends Event.Repeated.
type Repeat struct {
	FaultIndex int
	Action     workload.Action
	Round      protocol.RoundID
}

// Repetition reports that one node or source has completed a Repeat. Relay is -1 for a collector's node.
type Repetition struct {
	FaultIndex, Relay int
}

// NodeSpec lists the nodes of a process.
type NodeSpec struct {
	ConfigPaths []string
	// RelayIndexes is parallel to ConfigPaths, or empty for a collector.
	RelayIndexes []int
	// WorkerCount is the number of mask layers that the relays of the process may create at once.
	WorkerCount int
	// KeepsRequests makes the nodes retain their latest requests for Repeat.
	KeepsRequests bool
	// IsCopy marks second copies of relays. Each has a source that sends no events, until CopySourceEnd.
	IsCopy        bool
	CopySourceEnd time.Time
	// ProfilePath, if set, receives a CPU profile.
	ProfilePath string
}

// SourceSpec lists the event sources of a process.
type SourceSpec struct {
	Workload     []byte
	RelayIndexes []int
	SocketPaths  []string
	// IsEndless continues the traffic after the workload's last round.
	IsEndless bool
	// DownSince is the time at which the machine failed, or zero.
	DownSince time.Time
}

// Conditions are the faults that a node process applies to itself.
type Conditions struct {
	Holds       []Hold
	ClockOffset time.Duration
	// BlocksInbound stalls the connections that the nodes accept, and BlocksOutbound those that they open.
	BlocksInbound, BlocksOutbound bool
	IsDiskFull                    bool
	IsFsyncFailing                bool
	CorruptsMessages              bool
	// Lies holds, by relay, the CBOR encoding of each Lie. JSON cannot carry a vector.Shape.
	Lies map[int][][]byte `json:",omitempty"`
}

// Lie is a vector that a relay adds to each report before it signs that again with the key of KeySeed.
type Lie struct {
	Shape   vector.Shape
	Vector  []byte
	KeySeed [32]byte
}

// Step is a kind of request at which a process can be held.
type Step string

// The values of Step. The last three are requests of the tally to keepers.
const (
	StepEnroll    Step = "enroll"
	StepReport    Step = "report"
	StepProposed  Step = "proposed"
	StepFirstVote Step = "first_vote"
	StepCertified Step = "certified"
)

// Hold is a failpoint. It delays the requests of one step of one round until it is removed.
type Hold struct {
	Round protocol.RoundID
	Step  Step
	// PassCount is the number of requests that pass first.
	PassCount int
}

// Event is an answer to a command, or with ID 0 an observation.
type Event struct {
	ID    int           `json:",omitempty"`
	Usage *record.Usage `json:",omitempty"`
	record.Observations
	// IsConnected reports that every relay of the process has had an answer from the tally.
	IsConnected bool `json:",omitempty"`
	// Reached reports that every node of the process has a request in this hold.
	Reached  *Hold       `json:",omitempty"`
	Repeated *Repetition `json:",omitempty"`
}

// Writer writes messages. It is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex
	encoder *json.Encoder
}

// NewWriter returns a Writer for output.
func NewWriter(output io.Writer) *Writer { return &Writer{encoder: json.NewEncoder(output)} }

// Send writes one message. It ignores errors: they mean that the peer has ended, which Receive reports.
func (w *Writer) Send(message any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.encoder.Encode(message)
}

// SendObservations writes an Event that is no answer.
func (w *Writer) SendObservations(observations record.Observations) {
	w.Send(Event{Observations: observations})
}

// Receive calls handle for each message until input ends or is malformed.
func Receive[Message any](input io.Reader, handle func(*Message)) {
	for decoder := json.NewDecoder(input); ; {
		message := new(Message)
		if decoder.Decode(message) != nil {
			return
		}
		handle(message)
	}
}

// Package record defines what one host observed during a run. The records of all hosts and the workload are the
// only inputs of the oracle.
package record

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// The states of a round that has closed. StateAbsent is for a round that no collector lists.
const (
	StatePublished   = "published"
	StateAborted     = "aborted"
	StateUnconfirmed = "unconfirmed"
	StateAbsent      = "absent"
)

// Record holds the observations of one host.
type Record struct {
	// Workload is the digest of the workload file.
	Workload             codec.Digest
	HostIndex, HostCount int
	Generations          network.Generations `json:"Chain"`
	FirstRound           protocol.RoundID
	// Rounds has one element per round of the workload, and Faults one per fault.
	Rounds []Round
	Faults []FaultSpan
	Observations
	Processes []ProcessUsage
	// LostHosts lists the hosts whose records Merge was not given.
	LostHosts []int `json:"-"`
}

// Observations holds the parts of a record that only grow.
type Observations struct {
	Segments      []Segment      `json:",omitempty"`
	Displacements []Displacement `json:",omitempty"`
	Confirmations []Confirmation `json:",omitempty"`
	Dials         []Dial         `json:",omitempty"`
	Decisions     []Decision     `json:",omitempty"`
	KeyFiles      []KeyFile      `json:",omitempty"`
	MachineFaults []MachineFault `json:",omitempty"`
	Violations    []string       `json:",omitempty"`
}

// Round is the outcome of a round as an outside client saw it.
type Round struct {
	State, Reason string
	// ResultDigest is zero unless the host has downloaded the result. Only some of those hosts keep Result.
	Result       []byte
	ResultDigest codec.Digest
	// ClosedAt is the time at which the client knew the outcome. If IsTimed, it had polled a local tally node from
	// the report deadline on, and then downloaded and verified the result.
	ClosedAt time.Time
	IsTimed  bool
	// KeyHolders lists the keeper nodes whose disk had a key file of the round after it was published.
	KeyHolders []workload.Node
	// Servers lists the nodes that have served the result, once or more each.
	Servers []workload.Node
}

// IsFinal reports whether the round is published or aborted.
func (r *Round) IsFinal() bool { return r.State == StatePublished || r.State == StateAborted }

// FaultSpan holds the time at which a fault began and at which its targets were back. Either may be zero.
type FaultSpan struct {
	Began, Ended time.Time
}

// MachineFault is a crash of a host, with the action Kill, or a period in which its wall clock was ahead by Amount.
type MachineFault struct {
	Host   int
	Action workload.Action
	Amount time.Duration
	FaultSpan
}

// Decision is a keeper's vote or release that a tally node has received. Digest is that of the proposal or of the sum.
type Decision struct {
	Keeper    int
	Round     protocol.RoundID
	IsRelease bool
	Digest    codec.Digest
}

// KeyFile is a key file that a restarted host has found on a keeper's disk, before it started the node.
type KeyFile struct {
	Node  workload.Node
	Round protocol.RoundID
	Time  time.Time
}

// Crossing is a heartbeat at which a source's clock has passed the start of the round Filed, at most max_source_gap early by the
// true time. A clock that steps back passes it again, and CrossingIndex counts those repeats. The relay's cut is one of them.
type Crossing struct {
	Filed         protocol.RoundID
	CrossingIndex int `json:",omitempty"`
}

// Segment is a range [Start, End) of a relay's events of one round of the workload, all of which its stream has
// between a Crossing and the next. A repeated crossing has at least an empty segment.
type Segment struct {
	Relay, Round int
	Start, End   uint64
	Crossing
}

// Displacement is the duration of the traffic that a relay's source handled in the round Actual, by the true time, and
// that its stream has between a Crossing and the next. Filed is 0 for traffic that no client received, and may equal Actual.
type Displacement struct {
	Relay  int
	Actual protocol.RoundID
	Crossing
	Duration time.Duration
}

// Confirmation is the tally's answer to a relay's enrollment or report.
type Confirmation struct {
	Relay    int
	Round    protocol.RoundID
	IsReport bool
	// IsHeldByAll marks no answer, but the time at which a tally node learned that every keeper holds the enrollment.
	// ForwardedAt is then the time at which that node first sent it to a keeper.
	IsHeldByAll bool      `json:",omitempty"`
	ForwardedAt time.Time `json:",omitzero"`
	Time        time.Time
	// AttemptCount is, for a report, the number of times that the relay's process has tried to send it.
	AttemptCount int `json:",omitempty"`
}

// Dial is a relay's attempt to connect to the tally.
type Dial struct {
	Relay int
	Time  time.Time
}

// Usage holds the resources that a process has used since its start.
type Usage struct {
	// CPU includes the child processes that have ended.
	CPU               time.Duration
	PeakResidentBytes int64
	SentBytes         int64
}

// ProcessUsage holds three samples of a process that no fault has ended.
type ProcessUsage struct {
	Name, Role string
	RelayCount int
	// Connected is from before the first enroll window, FirstRound from the start of round 1, and Final from the
	// time at which the last round closed.
	Connected, FirstRound, Final Usage
}

// Save writes the record as JSON.
func (r *Record) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Package record defines the record of a run: what sources sent and were told, which faults
// happened, and what readers got. A record is JSON Lines in any order, so the files of several
// machines are merged by concatenation.
package record

import (
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
)

// Record is the content of one line, of one file, or of a whole run.
type Record struct {
	Setup           *Setup           `json:"setup,omitempty"`
	Ticks           []Tick           `json:"ticks,omitempty"`
	Acknowledgments []Acknowledgment `json:"acknowledgments,omitempty"`
	Refusals        []Refusal        `json:"refusals,omitempty"`
	Batches         []Batch          `json:"batches,omitempty"`
	Faults          []Fault          `json:"faults,omitempty"`
	Listings        []Listing        `json:"listings,omitempty"`
	Results         []Result         `json:"results,omitempty"`
	Misses          []Miss           `json:"misses,omitempty"`
	Statuses        []Status         `json:"statuses,omitempty"`
	Statements      []Statement      `json:"statements,omitempty"`
	Commands        []Command        `json:"commands,omitempty"`
	KeyScans        []KeyScan        `json:"key_scans,omitempty"`
	Failures        []Failure        `json:"failures,omitempty"`
}

// Setup describes the network. Its nodes are "tally", "keeper-I" and "relay-I", with I from 0.
type Setup struct {
	RelayCount  int `json:"relay_count"`
	KeeperCount int `json:"keeper_count"`
	// MinIncludedCount is the least number of relays in a result.
	MinIncludedCount int `json:"min_included_count"`
	// CheckpointRelays have checkpoint_interval set, to less than SettleSeconds.
	CheckpointRelays []string `json:"checkpoint_relays,omitempty"`
	// DaemonRelays have a source that has run for 10 minutes, so they need not report a round without a source.
	DaemonRelays []string `json:"daemon_relays,omitempty"`

	RoundSeconds          int `json:"round_seconds"`
	GraceSeconds          int `json:"grace_seconds"`
	PublishTimeoutSeconds int `json:"publish_timeout_seconds"`
	// SettleSeconds is the time that the checker allows for a start, a reconnection or a poll.
	SettleSeconds int `json:"settle_seconds"`
	// FirstRound and RoundCount select the rounds whose outcome is checked. Every node and source
	// runs from SettleSeconds before FirstRound. Every result in the record is checked.
	FirstRound time.Time `json:"first_round"`
	RoundCount int       `json:"round_count"`
}

// Tick is the sum per bin of the events that a source filed under one tick, written before they are sent.
type Tick struct {
	Relay string        `json:"relay"`
	Tick  int64         `json:"tick"`
	Sums  map[int]int64 `json:"sums"`
}

// Acknowledgment is an ack or bye that newly covers FirstTick to LastTick. Time is after its receipt.
type Acknowledgment struct {
	Relay     string    `json:"relay"`
	Time      time.Time `json:"time"`
	FirstTick int64     `json:"first_tick"`
	LastTick  int64     `json:"last_tick"`
	Counted   bool      `json:"counted"`
}

// Refusal is an ack or bye with "counted":false that covers FirstTick to LastTick.
type Refusal struct {
	Relay     string `json:"relay"`
	FirstTick int64  `json:"first_tick"`
	LastTick  int64  `json:"last_tick"`
	Reason    string `json:"reason"`
}

// Batch is one run of `kalcount send`. It is written before the run with a zero End, and again after it.
type Batch struct {
	Relay     string    `json:"relay"`
	Bin       int       `json:"bin"`
	Begin     time.Time `json:"begin"`
	End       time.Time `json:"end,omitzero"`
	Succeeded bool      `json:"succeeded,omitempty"`
	Output    string    `json:"output,omitempty"`
}

// Action is a kind of fault.
type Action string

// The actions. Power loss is Kill, and also SourceCrash if a source runs on the machine.
const (
	Kill        Action = "kill"
	Stop        Action = "stop"
	Pause       Action = "pause"
	Partition   Action = "partition"
	DropInbound Action = "drop_inbound"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	SourceStop  Action = "source_stop"
	SourceCrash Action = "source_crash"
	Replay      Action = "replay"
	// Duplicate runs a second copy of a relay or of the tally, from the same disk.
	Duplicate Action = "duplicate"
	// CorruptLengths and CorruptPayloads flip a bit in that part of the TLS records that the node sends.
	CorruptLengths  Action = "corrupt_lengths"
	CorruptPayloads Action = "corrupt_payloads"
	// CorruptInboundLengths applies to the records that the node receives, and CorruptResponseLengths to those after a handshake.
	CorruptInboundLengths  Action = "corrupt_inbound_lengths"
	CorruptResponseLengths Action = "corrupt_response_lengths"
	// SlowLink delivers every byte, at a rate at which a report takes seconds.
	SlowLink Action = "slow_link"
)

// Fault lasts from before the action until the node is started or reconnected. A zero End means never.
type Fault struct {
	Node   string    `json:"node"`
	Action Action    `json:"action"`
	Begin  time.Time `json:"begin"`
	End    time.Time `json:"end,omitzero"`
}

// Listing is a collector's /v1/rounds, written when it changes and in the final read.
type Listing struct {
	Collector string      `json:"collector"`
	Time      time.Time   `json:"time"`
	Final     bool        `json:"final,omitempty"`
	Rounds    []api.Round `json:"rounds"`
}

// Result is one download of a round's result and totals.json. Totals is set the first time that a
// reader sees a TotalsDigest.
type Result struct {
	Collector    string      `json:"collector"`
	Round        string      `json:"round"`
	Time         time.Time   `json:"time"`
	Final        bool        `json:"final,omitempty"`
	Digest       string      `json:"digest"`
	TotalsDigest string      `json:"totals_digest"`
	Totals       *api.Totals `json:"totals,omitempty"`
}

// Miss is an HTTP status other than 200 for a result that the same collector has served before.
type Miss struct {
	Collector  string `json:"collector"`
	Round      string `json:"round"`
	StatusCode int    `json:"status_code"`
}

// Status is the first line of one run of `kalcount status` on a relay. Time is before the run.
type Status struct {
	Relay    string    `json:"relay"`
	Time     time.Time `json:"time"`
	Headline string    `json:"headline"`
}

// Statement is a line of a relay's log or status that says that its report is confirmed or, if
// IsCounted is false, that it is excluded from the round.
type Statement struct {
	// IsStatus is set for a line of `kalcount status`, whose Time is before the run.
	IsStatus  bool      `json:"is_status,omitempty"`
	Relay     string    `json:"relay"`
	Time      time.Time `json:"time"`
	Round     string    `json:"round"`
	IsCounted bool      `json:"is_counted"`
	Reason    string    `json:"reason,omitempty"`
}

// The names of commands. SeriesCommand is `results --from --to`, and VerifyAlteredCommand is `verify`
// on a result with one bit flipped.
const (
	VerifyCommand        = "verify"
	VerifyAlteredCommand = "verify-altered"
	ResultsCommand       = "results"
	SeriesCommand        = "series"
)

// Command is one run of `kalcount verify` or `kalcount results` on published rounds.
type Command struct {
	Name      string `json:"name"`
	Collector string `json:"collector"`
	Round     string `json:"round"`
	Error     string `json:"error,omitempty"`
	// MatchesTotals is whether `results` printed the content of totals.json.
	MatchesTotals bool `json:"matches_totals,omitempty"`
}

// KeyScan lists the files in a keeper's round key directory. Time is before the scan.
type KeyScan struct {
	Keeper string    `json:"keeper"`
	Time   time.Time `json:"time"`
	Files  []string  `json:"files"`
}

// Failure is a broken promise that needs no other entry to be judged, such as a node that exited.
type Failure struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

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
	RecordedSources []string         `json:"recorded_sources,omitempty"` // IDs of the sources that have written their run file
	SourceEnds      []SourceEnd      `json:"source_ends,omitempty"`
	Acknowledgments []Acknowledgment `json:"acknowledgments,omitempty"`
	Batches         []Batch          `json:"batches,omitempty"`
	Faults          []Fault          `json:"faults,omitempty"`
	Listings        []Listing        `json:"listings,omitempty"`
	Results         []Result         `json:"results,omitempty"`
	Misses          []Miss           `json:"misses,omitempty"`
	Healths         []Health         `json:"healths,omitempty"`
	Statuses        []Status         `json:"statuses,omitempty"`
	Statements      []Statement      `json:"statements,omitempty"`
	Commands        []Command        `json:"commands,omitempty"`
	KeyScans        []KeyScan        `json:"key_scans,omitempty"`
	Approvals       []Approval       `json:"approvals,omitempty"`
	Audits          []Audit          `json:"audits,omitempty"`
	Sightings       []Sighting       `json:"sightings,omitempty"`
	Failures        []Failure        `json:"failures,omitempty"`
}

// Setup describes the network. Its nodes are "tally", "keeper-I" and "relay-I", with I from 0, and
// "tally-node-J" and "keeper-I-node-J", with J from 1.
type Setup struct {
	RelayCount  int `json:"relay_count"`
	KeeperCount int `json:"keeper_count"`
	// TallyNodeCount and KeeperNodeCount are 1 if they are 0.
	TallyNodeCount  int `json:"tally_node_count,omitempty"`
	KeeperNodeCount int `json:"keeper_node_count,omitempty"`
	// MinIncludedCount is the least number of relays in a result.
	MinIncludedCount int `json:"min_included_count"`
	// Rosters holds the versions of the roster, and is empty unless the measurement has breakdowns.
	Rosters []Roster `json:"rosters,omitempty"`
	// Liar is the relay whose daemon inflates the pooled statistic, if any.
	Liar string `json:"liar,omitempty"`
	// HasPendingChanges is set if a file or a successor can lack an approval.
	HasPendingChanges bool `json:"has_pending_changes,omitempty"`

	// The enroll window is half a round.
	RoundSeconds          int `json:"round_seconds"`
	GraceSeconds          int `json:"grace_seconds"`
	PublishTimeoutSeconds int `json:"publish_timeout_seconds"`
	MaxSourceGapSeconds   int `json:"max_source_gap_seconds"`
	// SettleSeconds is the time that the checker allows for a start, a reconnection or a poll.
	SettleSeconds int `json:"settle_seconds"`
	// FirstRound and RoundCount select the rounds whose outcome is checked. Every node and source
	// runs from SettleSeconds before FirstRound. Every result in the record is checked.
	FirstRound time.Time `json:"first_round"`
	RoundCount int       `json:"round_count"`
}

// Tick is the sum of the events that a daemon handled at Time, by the true clock. It is written also
// if they are never sent.
type Tick struct {
	Relay string `json:"relay"`
	// Source is the ID of one run of the daemon that the relay declares as SourceName.
	Source     string    `json:"source"`
	SourceName string    `json:"source_name"`
	Time       time.Time `json:"time"`
	// FrameStart is the true time of the heartbeat before the events, or just after it. The next heartbeat follows the true second or ends the run.
	FrameStart time.Time `json:"frame_start"`
	// Tick is the second that the machine's wall clock showed.
	Tick int64 `json:"tick"`
	Bin  int   `json:"bin"`
	Sum  int64 `json:"sum"`
	// IsForwarded is set if `kalcount send` gets the events' acknowledgments.
	IsForwarded bool `json:"is_forwarded,omitempty"`
	// IsUndated is set if the daemon writes the events to a plain pipe.
	IsUndated bool `json:"is_undated,omitempty"`
	// WriteDuration is the time from Time to the return of that write. It excuses nothing, and shows whether the probe has stalled.
	WriteDuration time.Duration `json:"write_duration,omitempty"`
	// Events is empty unless the measurement has breakdowns.
	Events []Event `json:"events,omitempty"`
}

// SourceEnd is the true time until which a Source has carried traffic.
type SourceEnd struct {
	Source string    `json:"source"`
	Time   time.Time `json:"time"`
}

// Acknowledgment is an ack that newly covers the frames of the seconds FirstTick to LastTick. Time is after its receipt.
type Acknowledgment struct {
	Relay     string    `json:"relay"`
	Source    string    `json:"source"`
	Time      time.Time `json:"time"`
	FirstTick int64     `json:"first_tick"`
	LastTick  int64     `json:"last_tick"`
	Counted   bool      `json:"counted"`
	Reason    string    `json:"reason,omitempty"`
}

// BatchForm is a way to run `kalcount send`. The empty one is a command without a repeat.
type BatchForm string

// The values of BatchForm. Each is repeated with --batch-id while its outcome is undecided.
const (
	FileForm    BatchForm = "file"
	CommandForm BatchForm = "command"
	// KilledForm has --batch-id-file, and gets SIGKILL at a random time.
	KilledForm BatchForm = "killed"
	// PipeForm, FailingCommandForm and TornPipeForm, a command whose output ends within an event, must fail.
	PipeForm           BatchForm = "pipe"
	FailingCommandForm BatchForm = "failing_command"
	TornPipeForm       BatchForm = "torn_pipe"
)

// Batch is one run of `kalcount send`, with its repeats. It is written before the run with a zero End, and again after it.
type Batch struct {
	Relay     string    `json:"relay"`
	Bin       int       `json:"bin"`
	Begin     time.Time `json:"begin"`
	End       time.Time `json:"end,omitzero"`
	Succeeded bool      `json:"succeeded,omitempty"`
	// Failed is set for exit status 1, after which the batch must never count.
	Failed bool      `json:"failed,omitempty"`
	Form   BatchForm `json:"form,omitempty"`
	// Statuses holds each run's exit status, which is -1 after a signal.
	Statuses []int  `json:"statuses,omitempty"`
	Output   string `json:"output,omitempty"`
}

// Action is a kind of fault.
type Action string

// The actions. Power loss is Kill, and also SourceCrash if a source runs on the machine.
const (
	Kill         Action = "kill"
	Stop         Action = "stop"
	Pause        Action = "pause"
	Partition    Action = "partition"
	DropInbound  Action = "drop_inbound"
	DropOutbound Action = "drop_outbound"
	Wipe         Action = "wipe"
	// SiblingPartition cuts a collector's node off from its siblings, and CollectorPartition from all collectors' nodes
	// that do not have that fault too. Relays still reach it.
	SiblingPartition   Action = "sibling_partition"
	CollectorPartition Action = "collector_partition"
	// OldState restores an earlier state/, and Rollback also the round-keys/ of that time.
	OldState   Action = "old_state"
	Rollback   Action = "rollback"
	SourceStop Action = "source_stop"
	// SourceCrash also stands for any other break in the chain of a daemon's heartbeats.
	SourceCrash Action = "source_crash"
	// WrongSocket is a SourceStop during which the daemon carries traffic without reaching the relay.
	WrongSocket Action = "wrong_socket"
	Replay      Action = "replay"
	// WrongClock steps the wall clock of the node's machine, and steps it back at the end.
	WrongClock Action = "wrong_clock"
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
	// DiskFull fails the node's writes. It may exit, and is then restarted.
	DiskFull Action = "disk_full"
	// Blocked lasts while the relay is in blocked_relays at a node of the tally.
	Blocked Action = "blocked"
	// Unlisted lasts from the zero time until `kalcount node add` has created the node, and that listens.
	Unlisted Action = "unlisted"
)

// Fault lasts from before the action until the node is started or reconnected. A zero End means never.
type Fault struct {
	Node   string    `json:"node"`
	Action Action    `json:"action"`
	Begin  time.Time `json:"begin"`
	End    time.Time `json:"end,omitzero"`
}

// Listing is a node's /v1/rounds, written when it changes and in the final read.
type Listing struct {
	Node   string      `json:"node"`
	Time   time.Time   `json:"time"`
	Final  bool        `json:"final,omitempty"`
	Rounds []api.Round `json:"rounds"`
}

// Result is one download of a round's result and totals.json. Totals is set the first time that a
// reader sees a TotalsDigest.
type Result struct {
	Node         string      `json:"node"`
	Round        string      `json:"round"`
	Time         time.Time   `json:"time"`
	Final        bool        `json:"final,omitempty"`
	Digest       string      `json:"digest"`
	TotalsDigest string      `json:"totals_digest"`
	Totals       *api.Totals `json:"totals,omitempty"`
	// CSVDigest is that of totals.csv, in the final read.
	CSVDigest string `json:"csv_digest,omitempty"`
}

// Miss is an HTTP status other than 200 for a result that the same node has served before.
type Miss struct {
	Node       string `json:"node"`
	Round      string `json:"round"`
	StatusCode int    `json:"status_code"`
}

// The paths of a Health.
const (
	HealthPath  = "/healthz"
	MetricsPath = "/metrics"
)

// Health is one answer of a collector's node on Path. Time is before the request.
type Health struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
	Path string    `json:"path"`
	// Problems holds their kinds.
	Problems []string `json:"problems,omitempty"`
	// MissingNodeCount is the number of its own collector's nodes that /metrics lists but does not count as reachable.
	MissingNodeCount int `json:"missing_node_count,omitempty"`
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
// on a result with one bit flipped. VerifySummaryCommand is `verify` on a summary.
const (
	VerifyCommand        = "verify"
	VerifyAlteredCommand = "verify-altered"
	VerifySummaryCommand = "verify-summary"
	ResultsCommand       = "results"
	SeriesCommand        = "series"
)

// Command is one run of `kalcount verify` or `kalcount results` on published rounds.
type Command struct {
	Name  string `json:"name"`
	Node  string `json:"node"`
	Round string `json:"round"`
	Error string `json:"error,omitempty"`
	// MatchesTotals is whether `results` printed the content of totals.json.
	MatchesTotals bool `json:"matches_totals,omitempty"`
}

// KeyScan lists the files in a keeper node's round key directory. Time is before the scan.
type KeyScan struct {
	Node  string    `json:"node"`
	Time  time.Time `json:"time"`
	Files []string  `json:"files"`
}

// Failure is a broken promise that needs no other entry to be judged, such as a node that exited.
type Failure struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}

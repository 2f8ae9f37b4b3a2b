package workload

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/textfile"
)

// Phase is a part of a round.
type Phase string

// The values of Phase.
const (
	Enrolling Phase = "enrolling"
	Counting  Phase = "counting"
	Reporting Phase = "reporting"
	Voting    Phase = "voting"
	Releasing Phase = "releasing"
	Published Phase = "published"
)

// Phases lists the phases of a round in order.
var Phases = []Phase{Enrolling, Counting, Reporting, Voting, Releasing, Published}

// Target is the kind of node that a fault selects.
type Target string

// The values of Target.
const (
	Relay  Target = "relay"
	Keeper Target = "keeper"
	Tally  Target = "tally"
	// Operator selects all relays of the chosen operators.
	Operator Target = "operator"
	// Source selects the event sources of the chosen relays.
	Source Target = "source"
)

var targets = []Target{Relay, Keeper, Tally, Operator, Source}

// IsCollector reports whether the target is a keeper or the tally.
func (t Target) IsCollector() bool { return t == Keeper || t == Tally }

// Action is what a fault does to its target.
type Action string

// The values of Action.
const (
	Kill           Action = "kill"
	Stop           Action = "stop"
	Pause          Action = "pause"
	Partition      Action = "partition"
	Wipe           Action = "wipe"
	Rollback       Action = "rollback"
	Replay         Action = "replay"
	Resubmit       Action = "resubmit"
	Skew           Action = "skew"
	DiskFull       Action = "disk_full"
	FsyncError     Action = "fsync_error"
	Corrupt        Action = "corrupt"
	CorruptMessage Action = "corrupt_message"
	Duplicate      Action = "duplicate"
	TearFrames     Action = "tear_frames"
	DropFrames     Action = "drop_frames"
	Lie            Action = "lie"
)

var (
	nodeActions = []Action{
		Kill, Stop, Pause, Partition, Wipe, Rollback, Replay, Resubmit, Skew, DiskFull, FsyncError, Corrupt, CorruptMessage, Duplicate, Lie,
	}
	// A source stores only its run file, and sends no report.
	sourceActions = []Action{Kill, Stop, Pause, Partition, Rollback, Replay, Skew, Duplicate, TearFrames, DropFrames}
)

// EndsProcess reports whether the target's process does not exist during the fault.
func (a Action) EndsProcess() bool {
	return slices.Contains([]Action{Kill, Stop, Wipe, Rollback, Corrupt}, a)
}

// LosesState reports whether the target returns without some of its files.
func (a Action) LosesState() bool { return a == Wipe || a == Rollback || a == Corrupt }

// IsInstant reports whether the action has no duration.
func (a Action) IsInstant() bool { return a == Replay || a == Resubmit }

// Direction selects the connections that a partition stalls. The empty value selects all.
type Direction string

// The values of Direction.
const (
	// Inbound selects the connections that others open to the target, and Outbound those that the target opens.
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)

// Fault is one table [[faults]].
type Fault struct {
	Round    int                `toml:"round"`
	Phase    Phase              `toml:"phase"`
	Offset   *textfile.Duration `toml:"offset"`
	Target   Target             `toml:"target"`
	Fraction float64            `toml:"fraction"`
	Indexes  []int              `toml:"indexes"`
	// Nodes selects nodes of each selected collector, and all of them if it is empty.
	Nodes  []int  `toml:"nodes"`
	Action Action `toml:"action"`
	// Direction limits a partition of collector nodes.
	Direction Direction `toml:"direction"`
	// Duration is nil if the target never returns.
	Duration *textfile.Duration `toml:"duration"`
	Amount   Amount             `toml:"amount"`
	// Selected holds the ascending indexes of the keepers, of the relays, or of the tally. The plan sets it.
	Selected []int `toml:"-"`
	// SelectedNodes holds the nodes of a fault on collectors. The plan sets it.
	SelectedNodes []Node `toml:"-"`
}

// GetOffset returns the time from the start of the phase to the fault.
func (f *Fault) GetOffset() time.Duration {
	if f.Offset == nil {
		return 0
	}
	return f.Offset.Duration
}

// String describes the fault in a few words.
func (f *Fault) String() string {
	subject := fmt.Sprintf("%d %ss", len(f.Selected), f.Target)
	switch {
	case len(f.SelectedNodes) == 1 && len(f.Nodes) > 0:
		subject = fmt.Sprintf("node %d of %s", f.SelectedNodes[0].Index, f.SelectedNodes[0].GetCollectorName())
	case len(f.Nodes) > 0:
		subject = fmt.Sprintf("%d %s nodes", len(f.SelectedNodes), f.Target)
	case f.Target == Tally:
		subject = "the tally"
	case f.Target == Operator:
		subject = fmt.Sprintf("%d relays of the selected operators", len(f.Selected))
	case len(f.Selected) == 1:
		subject = fmt.Sprintf("%s-%d", f.Target, f.Selected[0])
	}
	return fmt.Sprintf("%s %s (round %d, %s)", f.Action, subject, f.Round, f.Phase)
}

// Amount is a number, or a duration that may be negative, such as "-3s".
type Amount struct {
	// Duration is the clock offset of the action skew.
	time.Duration
	// Multiple is that of each expected_total which the action lie adds, or 0 for random words.
	Multiple float64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) (err error) {
	const maxMultiple = 1e6
	if a.Multiple, err = strconv.ParseFloat(strings.ReplaceAll(string(text), "_", ""), 64); err != nil {
		a.Duration, err = time.ParseDuration(string(text))
	} else if size := math.Abs(a.Multiple); size == 0 || size > maxMultiple || math.IsNaN(size) {
		err = fmt.Errorf("amount is %s, expected a duration, or a multiple other than 0 of at most %g", text, maxMultiple)
	}
	return err
}

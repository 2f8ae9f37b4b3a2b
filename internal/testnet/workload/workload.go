// Package workload reads workload files, and derives from a file's seed everything that all hosts of a run must
// agree on: roles, operators, fault targets, process groups and the measurement.
package workload

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/textfile"
)

// Workload is a workload file. docs/testing.md describes every key.
type Workload struct {
	Name           string             `toml:"name"`
	Seed           int64              `toml:"seed"`
	RoundCount     int                `toml:"rounds"`
	RoundDuration  textfile.Duration  `toml:"round_duration"`
	EnrollWindow   *textfile.Duration `toml:"enroll_window"`
	ReportGrace    textfile.Duration  `toml:"report_grace"`
	PublishTimeout textfile.Duration  `toml:"publish_timeout"`
	MaxSourceGap   *textfile.Duration `toml:"max_source_gap"`
	Privacy        Privacy            `toml:"privacy"`
	Network        Network            `toml:"network"`
	Traffic        Traffic            `toml:"traffic"`
	Surge          *Surge             `toml:"surge"`
	Faults         []Fault            `toml:"faults"`
	Expectations   []Expectation      `toml:"expect"`
}

// Privacy is the table [privacy].
type Privacy struct {
	MinIncludedFraction float64 `toml:"min_included_fraction"`
	// NoiseFraction is a number or "auto", as in a measurement file.
	NoiseFraction any `toml:"noise_fraction"`
}

// Network is the table [network].
type Network struct {
	Topology
	RelayCount    int `toml:"relays"`
	OperatorCount int `toml:"operators"`
	// CounterCount is 0 for the default measurement.
	CounterCount       int     `toml:"counters"`
	GuardFraction      float64 `toml:"guard_fraction"`
	ExitFraction       float64 `toml:"exit_fraction"`
	BridgeFraction     float64 `toml:"bridge_fraction"`
	CountryCount       int     `toml:"countries"`
	RelaysPerProcess   int     `toml:"relays_per_process"`
	MaxHeldConnections int     `toml:"max_held_connections"`
}

// Traffic is the table [traffic]. The skews are Zipf exponents.
type Traffic struct {
	EventsPerRound  int     `toml:"events_per_round"`
	ClientCount     int     `toml:"clients"`
	GuardsPerClient int     `toml:"guards_per_client"`
	RelaySkew       float64 `toml:"relay_skew"`
	CounterSkew     float64 `toml:"counter_skew"`
	ClientSkew      float64 `toml:"client_skew"`
}

// Surge is the table [surge]. From Round on, the country of rank Country has Factor times its clients.
type Surge struct {
	Round   int     `toml:"round"`
	Country int     `toml:"country"`
	Factor  float64 `toml:"factor"`
}

// Outcome is the expected end of a round.
type Outcome string

// The values of Outcome.
const (
	ExpectPublished Outcome = "published"
	ExpectNoResult  Outcome = "no_result"
	ExpectEither    Outcome = "either"
)

// Expectation is one table [[expect]].
type Expectation struct {
	Round               int     `toml:"round"`
	Outcome             Outcome `toml:"outcome"`
	MinIncludedFraction float64 `toml:"min_included_fraction"`
}

// Load reads the workload file at path.
func Load(path string) (*Plan, error) {
	text, err := textfile.Read(path, textfile.MaxTOMLBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse returns the plan of a workload file. Errors cite name.
func Parse(name string, text []byte) (*Plan, error) {
	w := Workload{
		Name: "unnamed", RoundCount: 1,
		Privacy: Privacy{MinIncludedFraction: 0.85, NoiseFraction: 0.93},
		Network: Network{Topology: Topology{KeeperCount: 3, TallyNodeCount: 1, KeeperNodeCount: 1}, GuardFraction: 1, ExitFraction: 1, RelaysPerProcess: 1},
		Traffic: Traffic{GuardsPerClient: 3, RelaySkew: 0.6, CounterSkew: 1.2, ClientSkew: 0.8},
	}
	if err := textfile.ParseTOML(name, text, &w); err != nil {
		return nil, err
	}
	w.Network.OperatorCount = min(cmp.Or(w.Network.OperatorCount, w.Network.RelayCount), w.Network.RelayCount)
	if err := w.validate(); err != nil {
		if line := textfile.FindTOMLLine(text, err.table, err.index, err.key); line > 0 {
			return nil, fmt.Errorf("%s:%d: %w", name, line, err)
		}
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	plan, err := newPlan(w, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return plan, nil
}

// GetSchedule returns the durations of a round's phases.
func (w *Workload) GetSchedule() measurement.Schedule {
	schedule := measurement.NewSchedule(w.RoundDuration.Duration, w.ReportGrace.Duration, w.PublishTimeout.Duration)
	if w.EnrollWindow != nil {
		schedule.EnrollWindow = w.EnrollWindow.Duration
	}
	// As in a measurement file, a stated default leaves the digest unchanged, and a stated zero is invalid.
	if w.MaxSourceGap != nil && w.MaxSourceGap.Duration != schedule.GetMaxSourceGap() {
		schedule.MaxSourceGap = cmp.Or(w.MaxSourceGap.Duration, time.Nanosecond)
	}
	return schedule
}

// ComputePhaseOffset returns the scheduled time from the start of round 1 to the start of a phase. The phases
// after the report deadline have no scheduled time of their own and give that deadline.
func (w *Workload) ComputePhaseOffset(round int, phase Phase) time.Duration {
	schedule := w.GetSchedule()
	start := time.Duration(round-1) * schedule.RoundDuration
	switch phase {
	case Enrolling:
		return start - schedule.EnrollWindow
	case Counting:
		return start
	case Reporting:
		return start + schedule.RoundDuration
	default:
		return start + schedule.RoundDuration + schedule.ReportGrace
	}
}

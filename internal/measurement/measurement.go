// Package measurement defines what a round measures: its schedule, privacy budget, statistics and
// distinct counts, and the TOML file that states them.
package measurement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// RejectedEventsName names the last statistic of every measurement, which counts bad event lines.
const RejectedEventsName = "rejected_events"

// Measurement is the canonical form of a measurement file: equivalent files give equal digests.
// Call Validate on a decoded value before any other method.
type Measurement struct {
	Schedule Schedule `cbor:"schedule"`
	Privacy  Privacy  `cbor:"privacy"`
	// Statistics are in file order, followed by rejected_events. Their bins, in this order, are a result's counters.
	Statistics []Statistic `cbor:"statistics"`
	// Distincts are in file order.
	Distincts []Distinct `cbor:"distincts,omitempty"`
	// Ratios are in file order.
	Ratios []Ratio `cbor:"ratios,omitempty"`
	// Audit is nil unless the audit is enabled.
	Audit *Audit `cbor:"audit,omitempty"`
}

// Schedule holds the durations of a round's phases.
type Schedule struct {
	// RoundDuration is a whole number of seconds.
	RoundDuration time.Duration `cbor:"round_duration"`
	// EnrollWindow runs from the opening of enrollment to the round's start.
	EnrollWindow time.Duration `cbor:"enroll_window"`
	// ReportGrace runs from the round's end to the report deadline.
	ReportGrace time.Duration `cbor:"report_grace"`
	// PublishTimeout runs from the report deadline to expiry.
	PublishTimeout time.Duration `cbor:"publish_timeout"`
	// MaxSourceGap is zero for the default. Read it through GetMaxSourceGap.
	MaxSourceGap time.Duration `cbor:"max_source_gap,omitempty"`
}

// GetMaxSourceGap returns the time of a round that a relay's sources may leave uncovered.
func (s Schedule) GetMaxSourceGap() time.Duration {
	return cmp.Or(s.MaxSourceGap, max(s.RoundDuration/100, 2*time.Second))
}

// NewSchedule returns a schedule with the default enroll window: the lesser of 1h and half a round.
func NewSchedule(roundDuration, reportGrace, publishTimeout time.Duration) Schedule {
	return Schedule{RoundDuration: roundDuration, EnrollWindow: min(time.Hour, roundDuration/2), ReportGrace: reportGrace, PublishTimeout: publishTimeout}
}

// SetSchedule replaces the schedule, and updates each statistic's number of intervals.
func (m *Measurement) SetSchedule(schedule Schedule) {
	m.Schedule = schedule
	for index := range m.Statistics {
		if statistic := &m.Statistics[index]; statistic.Interval > 0 {
			statistic.IntervalCount = int(schedule.RoundDuration / statistic.Interval)
		}
	}
}

// Privacy holds the counters' budget for one round and the thresholds for the included set.
type Privacy struct {
	Epsilon              Decimal `cbor:"epsilon"`
	Delta                Decimal `cbor:"delta"`
	MinIncludedFraction  Decimal `cbor:"min_included_fraction"`
	MinRoleFraction      Decimal `cbor:"min_role_fraction"`
	MaxColludingFraction Decimal `cbor:"max_colluding_fraction"`
	// NoiseFraction is AutoNoiseFraction, a number, or empty for the default. Read it through GetNoiseFraction.
	NoiseFraction Decimal `cbor:"noise_fraction,omitempty"`
}

// defaultNoiseFraction has no encoding, so that a file has one digest whether it states or omits it.
const defaultNoiseFraction Decimal = "0.93"

// AutoNoiseFraction makes each segment's share follow recent results.
const AutoNoiseFraction Decimal = "auto"

// GetNoiseFraction returns the share of a segment's relays below which the collectors add noise. For AutoNoiseFraction,
// that is the share before the first result.
func (p *Privacy) GetNoiseFraction() Decimal {
	if p.IsNoiseAdaptive() {
		return defaultNoiseFraction
	}
	return cmp.Or(p.NoiseFraction, defaultNoiseFraction)
}

// IsNoiseAdaptive reports whether noise_fraction is "auto".
func (p *Privacy) IsNoiseAdaptive() bool { return p.NoiseFraction == AutoNoiseFraction }

// ComputeDigest returns the digest by which collectors approve m. It ignores the order of the statistics, distinct
// counts and ratios, which decides only the layout: a round has the order of its descriptor.
func (m *Measurement) ComputeDigest() codec.Digest {
	sorted := *m
	sorted.Statistics = slices.SortedFunc(slices.Values(m.Statistics), func(a, b Statistic) int { return cmp.Compare(a.Name, b.Name) })
	sorted.Distincts = slices.SortedFunc(slices.Values(m.Distincts), func(a, b Distinct) int { return cmp.Compare(a.Name, b.Name) })
	sorted.Ratios = slices.SortedFunc(slices.Values(m.Ratios), func(a, b Ratio) int { return cmp.Compare(a.Name, b.Name) })
	return codec.HashValue(&sorted)
}

// GetCounterCount returns the number of bins of all statistics.
func (m *Measurement) GetCounterCount() int {
	counterCount := 0
	for index := range m.Statistics {
		counterCount += m.Statistics[index].GetBinCount()
	}
	return counterCount
}

// GetSketchWordCount returns the number of 64-bit words of all sketches.
func (m *Measurement) GetSketchWordCount() int {
	wordCount := 0
	for index := range m.Distincts {
		wordCount += m.Distincts[index].Bits / 64
	}
	return wordCount
}

package measurement

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// Limits of a measurement.
const (
	MaxCounterCount   = 1 << 17
	MaxStatisticCount = 4096
	MaxDistinctCount  = 16
	// MaxDistinctBinCount includes the bin "other".
	MaxDistinctBinCount = 4096
	// MaxFileBytes admits a million ranges of IPv6 addresses.
	MaxFileBytes = roster.MaxFileBytes
	// MaxEncodedBytes bounds the encoding that every descriptor, result and summary repeats. The limits of messages follow from it.
	MaxEncodedBytes = 24 << 20
	// MaxSketchBits applies to all distinct counts together.
	MaxSketchBits = 1 << 24
	// MaxFieldCount bounds the different event fields that a measurement reads, besides "type".
	MaxFieldCount = 4095
	// MaxNameBytes applies to statistic names, class names, event types, fields and string values.
	MaxNameBytes = 128
	// MaxInteger bounds the magnitude of values and edges.
	MaxInteger   = 999_999_999_999_999_999
	MaxUserBound = 1 << 48

	maxSumFieldCount    = 16
	maxFilterCount      = 16
	maxGroupingCount    = 3
	maxQuantileCount    = 100
	maxDescriptionBytes = 1024
	maxDuration         = 366 * 24 * time.Hour
	// minParameter and maxParameter keep the noise calibration within the range of a float64.
	minParameter, maxParameter = 1e-9, 1e18
)

// Validate checks the parameters, the limits and the canonical form. It is safe on any decoded value.
func (m *Measurement) Validate() error {
	switch {
	case m == nil || len(m.Statistics) == 0 || len(m.Statistics)+len(m.Distincts) == 1:
		return errors.New("measurement has no [[statistic]] and no [[distinct]]")
	case len(m.Statistics)-1 > MaxStatisticCount:
		return fmt.Errorf("measurement has %d statistics, more than the limit of %d", len(m.Statistics)-1, MaxStatisticCount)
	case len(m.Distincts) > MaxDistinctCount:
		return fmt.Errorf("measurement has %d distinct counts, more than the limit of %d", len(m.Distincts), MaxDistinctCount)
	}
	if err := cmp.Or(m.Schedule.Validate(), m.Audit.validate()); err != nil {
		return err
	}
	if err := m.Privacy.validate(); err != nil {
		return err.setTable("privacy", 0, "")
	}
	names := map[string]bool{}
	lastIndex := len(m.Statistics) - 1
	for index := range m.Statistics[:lastIndex] {
		statistic := &m.Statistics[index]
		if err := cmp.Or(addName(names, statistic.Name), statistic.validate(m.Schedule.RoundDuration)); err != nil {
			return err.setTable("statistic", index, statistic.Name)
		}
	}
	if err := m.Statistics[lastIndex].validateRejectedEvents(); err != nil {
		return err.setTable(RejectedEventsName, 0, "")
	}
	for index := range m.Distincts {
		distinct := &m.Distincts[index]
		if err := cmp.Or(addName(names, distinct.Name), distinct.validate()); err != nil {
			return err.setTable("distinct", index, distinct.Name)
		}
	}
	if err := m.validateSize(); err != nil {
		return err
	}
	return m.validateRatios(names)
}

// validateSize checks the limits on totals. No total overflows, because each term has been checked.
func (m *Measurement) validateSize() error {
	if count := m.GetCounterCount(); count > MaxCounterCount {
		return fmt.Errorf("measurement has %d counters, more than the limit of %d", count, MaxCounterCount)
	}
	if bits := m.GetSketchWordCount() * 64; bits > MaxSketchBits {
		return fmt.Errorf("distinct counts have %d bits together, more than the limit of %d", bits, MaxSketchBits)
	}
	tableBytes := 0
	for _, table := range m.ListDetachedTables(AllRoles) {
		tableBytes += table.Size
	}
	if tableBytes > MaxTableBytes {
		return fmt.Errorf("address tables have %d bytes together, more than the limit of %d", tableBytes, MaxTableBytes)
	}
	fields := map[string]bool{}
	for index := range m.Statistics {
		for _, field := range m.Statistics[index].ListFields() {
			fields[field] = true
		}
	}
	for index := range m.Distincts {
		for _, field := range m.Distincts[index].ListFields() {
			fields[field] = true
		}
	}
	if len(fields) > MaxFieldCount {
		return fmt.Errorf("measurement reads %d event fields, more than the limit of %d", len(fields), MaxFieldCount)
	}
	return nil
}

// checkEncodedSize is not part of Validate, because stored descriptors must stay valid.
func (m *Measurement) checkEncodedSize() error {
	if size := len(codec.Encode(m)); size > MaxEncodedBytes {
		return fmt.Errorf("measurement takes %d bytes in every descriptor, more than the limit of %d: shorten its descriptions or lists", size, MaxEncodedBytes)
	}
	return nil
}

func addName(names map[string]bool, name string) *keyError {
	switch {
	case name == RejectedEventsName:
		return failKey("name", "is reserved: every measurement already has this statistic")
	case names[name]:
		return failKey("name", "is used twice")
	}
	names[name] = true
	return checkName("name", name)
}

func checkName(key, name string) *keyError {
	return checkKey(key, textfile.ValidateName(name, MaxNameBytes))
}

func checkRole(role roster.Role) *keyError { return checkKey("role", role.Validate()) }

// Validate checks the durations.
func (s Schedule) Validate() error {
	err := cmp.Or(
		checkDuration("round_duration", s.RoundDuration, 2*time.Second, maxDuration),
		checkDuration("enroll_window", s.EnrollWindow, time.Millisecond, s.RoundDuration),
		checkDuration("report_grace", s.ReportGrace, time.Millisecond, maxDuration),
		checkDuration("max_source_gap", s.GetMaxSourceGap(), time.Millisecond, max(s.RoundDuration, 2*time.Second)),
		checkDuration("publish_timeout", s.PublishTimeout, time.Millisecond, maxDuration),
	)
	if err == nil && s.RoundDuration%time.Second != 0 {
		err = failKey("round_duration", "%v is not a whole number of seconds", s.RoundDuration)
	}
	if err != nil {
		return err.setTable("schedule", 0, "")
	}
	return nil
}

func checkDuration(key string, value, low, high time.Duration) *keyError {
	if value < low || value > high {
		return failKey(key, "must be from %v to %v, not %v", low, high, value)
	}
	return nil
}

func (p *Privacy) validate() *keyError {
	err := cmp.Or(
		p.Epsilon.checkRange("epsilon", minParameter, maxParameter),
		p.Delta.checkRange("delta", 1e-100, 0.5),
		p.MinIncludedFraction.checkRange("min_included_fraction", minParameter, 1),
		p.MinRoleFraction.checkRange("min_role_fraction", minParameter, 1),
		p.MaxColludingFraction.checkRange("max_colluding_fraction", minParameter, 1),
		p.GetNoiseFraction().checkRange("noise_fraction", minParameter, 1),
	)
	switch colluding := p.MaxColludingFraction.ToFloat(); {
	case err != nil:
		return err
	case colluding >= p.MinIncludedFraction.ToFloat():
		return failKey("max_colluding_fraction", "%s must be less than min_included_fraction, %s, or every included relay may collude",
			p.MaxColludingFraction, p.MinIncludedFraction)
	case p.NoiseFraction == defaultNoiseFraction:
		return failKey("noise_fraction", "the default, %s, must be encoded as an absent field", p.NoiseFraction)
	case p.NoiseFraction != "" && !p.IsNoiseAdaptive() && p.NoiseFraction.ToFloat() <= colluding:
		return failKey("noise_fraction", "%s must be greater than max_colluding_fraction, %s, or no relay's noise is secret", p.NoiseFraction, p.MaxColludingFraction)
	}
	return nil
}

func (p *Presentation) validate() *keyError {
	switch {
	case p.Scale == "1":
		return failKey("scale", "the default, 1, must be encoded as an absent field")
	case p.Description != "":
		// Persian, Indic scripts and emoji need the two invisible joiners.
		if err := textfile.ValidateName(strings.NewReplacer("\u200c", "---", "\u200d", "---").Replace(p.Description), maxDescriptionBytes); err != nil {
			return checkKey("description", err)
		}
	}
	return cmp.Or(checkName("unit", cmp.Or(p.Unit, "none")), cmp.Or(p.Scale, "1").checkRange("scale", 1/maxParameter, maxParameter))
}

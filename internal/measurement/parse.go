package measurement

import (
	"cmp"
	_ "embed" // for DefaultTOML
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/textfile"
)

// DefaultTOML is the shipped measurement file, with its comments.
//
//go:embed default.toml
var DefaultTOML string

// The file types mirror the TOML document. A pointer tells an omitted key from a zero, which is an error.
type (
	measurementFile struct {
		Schedule       scheduleTable       `toml:"schedule"`
		Privacy        privacyTable        `toml:"privacy"`
		Audit          *auditTable         `toml:"audit,omitempty"`
		Statistics     []statisticTable    `toml:"statistic,omitempty"`
		Distincts      []distinctTable     `toml:"distinct,omitempty"`
		Ratios         []ratioTable        `toml:"ratio,omitempty"`
		Tables         namedTables         `toml:"table,omitempty"`
		RejectedEvents rejectedEventsTable `toml:"rejected_events,omitempty"`
	}
	scheduleTable struct {
		RoundDuration  textfile.Duration  `toml:"round_duration"`
		EnrollWindow   *textfile.Duration `toml:"enroll_window,omitempty"`
		ReportGrace    textfile.Duration  `toml:"report_grace"`
		PublishTimeout textfile.Duration  `toml:"publish_timeout"`
		MaxSourceGap   *textfile.Duration `toml:"max_source_gap,omitempty"`
	}
	privacyTable struct {
		Epsilon              *float64 `toml:"epsilon"`
		Delta                *float64 `toml:"delta"`
		MinIncludedFraction  *float64 `toml:"min_included_fraction"`
		MinRoleFraction      *float64 `toml:"min_role_fraction"`
		MaxColludingFraction *float64 `toml:"max_colluding_fraction"`
		NoiseFraction        any      `toml:"noise_fraction"`
	}
	rejectedEventsTable struct {
		UserBound any `toml:"user_bound,omitempty"`
	}
)

// NewDefault returns a new copy of the measurement in DefaultTOML.
func NewDefault() *Measurement {
	measurement, err := Parse("default.toml", []byte(DefaultTOML))
	if err != nil {
		panic(err)
	}
	return measurement
}

// Load is Parse for the file at path.
func Load(path string, edits ...func(*Measurement)) (*Measurement, error) {
	data, err := textfile.Read(path, MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data, edits...)
}

// Parse parses and validates the contents of a measurement file. Errors cite name, the line and the key.
// edits apply before the validation.
func Parse(name string, data []byte, edits ...func(*Measurement)) (*Measurement, error) {
	text, err := textfile.DecodeCanonicalText(name, data)
	if err != nil {
		return nil, err
	}
	var file measurementFile
	file.Schedule.RoundDuration.Duration = 24 * time.Hour
	file.Schedule.ReportGrace.Duration = 10 * time.Minute
	file.Schedule.PublishTimeout.Duration = 20 * time.Hour
	if err := textfile.ParseTOML(name, text, &file); err != nil {
		return nil, err
	}
	measurement, err := file.buildMeasurement()
	if err == nil {
		measurement.Audit, err = file.Audit.buildAudit()
	}
	if err == nil {
		for _, edit := range edits {
			edit(measurement)
		}
		err = measurement.Validate()
	}
	if err == nil {
		err = measurement.checkEncodedSize()
	}
	if err == nil {
		return measurement, nil
	}
	if keyErr, ok := errors.AsType[*keyError](err); ok {
		if line := textfile.FindTOMLLine(text, keyErr.table, keyErr.index, keyErr.listKeyParts()...); line > 0 {
			return nil, fmt.Errorf("%s:%d: %w", name, line, err)
		}
	}
	return nil, fmt.Errorf("%s: %w", name, err)
}

func (f *measurementFile) buildMeasurement() (*Measurement, error) {
	schedule := f.Schedule
	privacy := f.Privacy
	measurement := &Measurement{
		Schedule: NewSchedule(schedule.RoundDuration.Duration, schedule.ReportGrace.Duration, schedule.PublishTimeout.Duration),
		Privacy: Privacy{
			Epsilon:              toDecimal(privacy.Epsilon),
			Delta:                toDecimal(privacy.Delta),
			MinIncludedFraction:  cmp.Or(toDecimal(privacy.MinIncludedFraction), "0.85"),
			MinRoleFraction:      cmp.Or(toDecimal(privacy.MinRoleFraction), "0.6"),
			MaxColludingFraction: cmp.Or(toDecimal(privacy.MaxColludingFraction), "0.25"),
		},
	}
	// A file that states the default has the digest of one that omits it. A stated zero stays invalid.
	if gap := schedule.MaxSourceGap; gap != nil && gap.Duration != measurement.Schedule.GetMaxSourceGap() {
		measurement.Schedule.MaxSourceGap = cmp.Or(gap.Duration, time.Nanosecond)
	}
	if fraction, err := ParseNoiseFraction(privacy.NoiseFraction); err != nil {
		return nil, checkKey("noise_fraction", err).setTable("privacy", 0, "")
	} else if fraction != defaultNoiseFraction {
		measurement.Privacy.NoiseFraction = fraction
	}
	if schedule.EnrollWindow != nil {
		measurement.Schedule.EnrollWindow = schedule.EnrollWindow.Duration
	}
	builder := &groupingBuilder{tables: f.Tables, built: map[[2]string]Grouping{}}
	for index, table := range f.Statistics {
		statistic, err := table.buildStatistic(builder)
		if err != nil {
			return nil, err.setTable("statistic", index, table.Name)
		}
		measurement.Statistics = append(measurement.Statistics, statistic)
	}
	for index, table := range f.Distincts {
		distinct, err := table.buildDistinct(builder)
		if err != nil {
			return nil, err.setTable("distinct", index, table.Name)
		}
		measurement.Distincts = append(measurement.Distincts, distinct)
	}
	for _, table := range f.Ratios {
		measurement.Ratios = append(measurement.Ratios, Ratio{table.Name, table.Numerator, table.Denominator, table.buildPresentation()})
	}
	measurement.SetSchedule(measurement.Schedule)
	rejectedBound := deriveRejectedEventsBound(measurement.Statistics, measurement.Distincts)
	if f.RejectedEvents.UserBound != nil {
		var err *keyError
		rejectedBound, err = parseUserBound(f.RejectedEvents.UserBound)
		if err != nil {
			return nil, err.setTable(RejectedEventsName, 0, "")
		}
	}
	measurement.Statistics = append(measurement.Statistics, NewRejectedEventsStatistic(rejectedBound))
	return measurement, nil
}

// convertInteger accepts 1000, 1000.0 and 1e3. It reads a float by its shortest decimal, because a float64 rounds integers above 2^53.
func convertInteger(value any) (int64, error) {
	switch value := value.(type) {
	case int64:
		return value, nil
	case float64:
		if integer, isInteger := ParseInteger(strconv.FormatFloat(value, 'f', -1, 64)); isInteger {
			return integer, nil
		}
		return 0, fmt.Errorf("%v is not an integer of at most 18 digits", value)
	}
	return 0, fmt.Errorf("%.40q is not a number", fmt.Sprint(value))
}

// parseUserBound accepts 400_000_000 and 4e8.
func parseUserBound(value any) (uint64, *keyError) {
	switch value := value.(type) {
	case nil:
		return 0, failKey("user_bound", "is missing")
	case int64:
		return uint64(value), checkUserBound(float64(value))
	case float64:
		return uint64(value), checkUserBound(value)
	}
	return 0, failKey("user_bound", "must be a number, not %.40q", fmt.Sprint(value))
}

func toDecimal(value *float64) Decimal {
	if value == nil {
		return ""
	}
	return NewDecimal(*value)
}

// ParseNoiseFraction converts the TOML value of noise_fraction, which is nil if the key is absent.
func ParseNoiseFraction(value any) (Decimal, error) {
	switch value := value.(type) {
	case nil:
		return "", nil
	case int64:
		return NewDecimal(float64(value)), nil
	case float64:
		return NewDecimal(value), nil
	}
	if !strings.EqualFold(fmt.Sprint(value), string(AutoNoiseFraction)) {
		return "", fmt.Errorf("%.40q is neither \"auto\" nor a number without quotes", fmt.Sprint(value))
	}
	return AutoNoiseFraction, nil
}

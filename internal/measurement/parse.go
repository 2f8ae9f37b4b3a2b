package measurement

import (
	"cmp"
	_ "embed" // for DefaultTOML
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/internal/roster"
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
		Statistics     []statisticTable    `toml:"statistic,omitempty"`
		Distincts      []distinctTable     `toml:"distinct,omitempty"`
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
		NoiseFraction        *float64 `toml:"noise_fraction"`
	}
	statisticTable struct {
		Name          string           `toml:"name"`
		Event         string           `toml:"event"`
		Role          string           `toml:"role,omitempty"`
		Sum           []string         `toml:"sum,omitempty"`
		UserBound     any              `toml:"user_bound"`
		BudgetWeight  *float64         `toml:"budget_weight,omitempty"`
		ExpectedTotal *float64         `toml:"expected_total,omitempty"`
		GroupBy       string           `toml:"group_by,omitempty"`
		Classes       map[string][]any `toml:"classes,omitempty,inline"`
		Values        []any            `toml:"values,omitempty"`
		ValueRanges   []string         `toml:"value_ranges,omitempty"`
		Edges         []any            `toml:"edges,omitempty"`
	}
	distinctTable struct {
		Name          string   `toml:"name"`
		Event         string   `toml:"event"`
		Role          string   `toml:"role,omitempty"`
		Field         string   `toml:"field"`
		Epsilon       *float64 `toml:"epsilon"`
		Bits          any      `toml:"bits"`
		ExpectedTotal *float64 `toml:"expected_total"`
	}
	rejectedEventsTable struct {
		UserBound any `toml:"user_bound,omitempty"`
	}
)

// Default returns a new copy of the measurement in DefaultTOML.
func Default() *Measurement {
	measurement, err := Parse("default.toml", []byte(DefaultTOML))
	if err != nil {
		panic(err)
	}
	return measurement
}

// Load reads and validates the measurement file at path.
func Load(path string) (*Measurement, error) {
	data, err := textfile.Read(path, textfile.MaxTOMLBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse parses and validates the contents of a measurement file. Errors cite name, the line and the key.
func Parse(name string, data []byte) (*Measurement, error) {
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
		err = measurement.Validate()
	}
	if err == nil {
		return measurement, nil
	}
	if keyErr, ok := errors.AsType[*keyError](err); ok {
		if line := textfile.FindTOMLLine(text, keyErr.table, keyErr.index, keyErr.key); line > 0 {
			return nil, fmt.Errorf("%s:%d: %w", name, line, err)
		}
	}
	return nil, fmt.Errorf("%s: %w", name, err)
}

func (f *measurementFile) buildMeasurement() (*Measurement, error) {
	schedule, privacy := f.Schedule, f.Privacy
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
	if fraction := toDecimal(privacy.NoiseFraction); fraction != defaultNoiseFraction {
		measurement.Privacy.NoiseFraction = fraction
	}
	if schedule.EnrollWindow != nil {
		measurement.Schedule.EnrollWindow = schedule.EnrollWindow.Duration
	}
	for index, table := range f.Statistics {
		statistic, err := table.buildStatistic()
		if err != nil {
			return nil, err.setTable("statistic", index, table.Name)
		}
		measurement.Statistics = append(measurement.Statistics, statistic)
	}
	for index, table := range f.Distincts {
		role, err := roster.ParseRole(table.Role)
		if err != nil {
			return nil, checkKey("role", err).setTable("distinct", index, table.Name)
		}
		bitCount, err := convertInteger(cmp.Or(table.Bits, any(int64(1<<19))))
		if err != nil {
			return nil, checkKey("bits", err).setTable("distinct", index, table.Name)
		}
		measurement.Distincts = append(measurement.Distincts, Distinct{
			Name: table.Name, Event: table.Event, Role: role, Field: table.Field,
			Epsilon: toDecimal(table.Epsilon), ExpectedTotal: toDecimal(table.ExpectedTotal), Bits: int(bitCount),
		})
	}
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

// assumedEventBound is a user's most events of one type if no statistic counts them: the largest such bound in DefaultTOML.
const assumedEventBound = 30_000

// deriveRejectedEventsBound returns the largest bound on a user's events of one type. A defective source or a wrong
// role can have all of them rejected, and rejected_events then counts what that type's statistics protect.
func deriveRejectedEventsBound(statistics []Statistic, distincts []Distinct) (bound uint64) {
	isCounted := map[string]bool{}
	for _, statistic := range statistics {
		isCounted[statistic.Event] = isCounted[statistic.Event] || len(statistic.Sum) == 0
	}
	for _, statistic := range statistics {
		if len(statistic.Sum) == 0 {
			bound = max(bound, statistic.UserBound)
		} else if !isCounted[statistic.Event] {
			// An event that adds to a sum adds at least 1.
			bound = max(bound, min(statistic.UserBound, assumedEventBound))
		}
	}
	for _, distinct := range distincts {
		// A malformed line has no type, so it counts as rejected even if only a distinct count reads its events.
		if _, isRead := isCounted[distinct.Event]; !isRead {
			bound = max(bound, assumedEventBound)
		}
	}
	return cmp.Or(bound, assumedEventBound)
}

func (t *statisticTable) buildStatistic() (Statistic, *keyError) {
	role, roleErr := roster.ParseRole(t.Role)
	userBound, boundErr := parseUserBound(t.UserBound)
	statistic := Statistic{
		Name: t.Name, Event: t.Event, Role: role, Sum: slices.Sorted(slices.Values(t.Sum)), UserBound: userBound,
		BudgetWeight: cmp.Or(toDecimal(t.BudgetWeight), "1"), ExpectedTotal: toDecimal(t.ExpectedTotal),
		GroupBy: t.GroupBy,
	}
	for _, item := range t.Edges {
		edge, err := convertInteger(item)
		if err != nil {
			return statistic, checkKey("edges", err)
		}
		statistic.Edges = append(statistic.Edges, edge)
	}
	if t.Sum != nil && len(t.Sum) == 0 {
		return statistic, failKey("sum", "is empty: omit it to count events")
	}
	for _, name := range slices.Sorted(maps.Keys(t.Classes)) {
		class := Class{Name: name}
		if err := class.Members.addItems(t.Classes[name], true); err != nil {
			return statistic, failKey("classes", "class %.128q: %w", name, err)
		}
		class.Members.normalize()
		statistic.Classes = append(statistic.Classes, class)
	}
	for _, text := range t.ValueRanges {
		integers, ok := parseRange(text)
		if !ok {
			return statistic, failKey("value_ranges", `%.40q is not a range such as "1-1023"`, text)
		}
		statistic.Values.Ranges = append(statistic.Values.Ranges, integers)
	}
	valuesErr := statistic.Values.addItems(t.Values, false)
	statistic.Values.normalize()
	return statistic, cmp.Or(checkKey("role", roleErr), boundErr, checkKey("values", valuesErr))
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

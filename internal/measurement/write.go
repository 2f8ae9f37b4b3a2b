package measurement

import (
	"io"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/textfile"
)

// WriteTOML writes a valid measurement as a file that Parse reads back to an equal value.
func (m *Measurement) WriteTOML(output io.Writer) error {
	if err := m.Validate(); err != nil {
		return err
	}
	file := measurementFile{
		Schedule: scheduleTable{
			RoundDuration:  textfile.Duration{Duration: m.Schedule.RoundDuration},
			EnrollWindow:   &textfile.Duration{Duration: m.Schedule.EnrollWindow},
			ReportGrace:    textfile.Duration{Duration: m.Schedule.ReportGrace},
			MaxSourceGap:   &textfile.Duration{Duration: m.Schedule.GetMaxSourceGap()},
			PublishTimeout: textfile.Duration{Duration: m.Schedule.PublishTimeout},
		},
		Privacy: privacyTable{
			Epsilon:              toFloat(m.Privacy.Epsilon),
			Delta:                toFloat(m.Privacy.Delta),
			MinIncludedFraction:  toFloat(m.Privacy.MinIncludedFraction),
			MinRoleFraction:      toFloat(m.Privacy.MinRoleFraction),
			MaxColludingFraction: toFloat(m.Privacy.MaxColludingFraction),
			NoiseFraction:        toFloat(m.Privacy.GetNoiseFraction()),
		},
	}
	statistics, rejected := m.Statistics[:len(m.Statistics)-1], m.Statistics[len(m.Statistics)-1]
	for index := range statistics {
		file.Statistics = append(file.Statistics, statistics[index].buildTable())
	}
	if !m.HasDefaultRejectedEventsBound() {
		file.RejectedEvents.UserBound = rejected.UserBound
	}
	for _, distinct := range m.Distincts {
		file.Distincts = append(file.Distincts, distinctTable{
			Name: distinct.Name, Event: distinct.Event, Role: distinct.Role.String(), Field: distinct.Field,
			Epsilon: toFloat(distinct.Epsilon), Bits: &distinct.Bits, ExpectedTotal: toFloat(distinct.ExpectedTotal),
		})
	}
	return toml.NewEncoder(output).Encode(file)
}

func (s *Statistic) buildTable() statisticTable {
	table := statisticTable{
		Name: s.Name, Event: s.Event, Role: s.Role.String(), Sum: s.Sum, UserBound: s.UserBound,
		BudgetWeight: toFloat(s.BudgetWeight), ExpectedTotal: toFloat(s.ExpectedTotal),
		GroupBy: s.GroupBy, Classes: map[string][]any{},
	}
	for _, edge := range s.Edges {
		table.Edges = append(table.Edges, edge)
	}
	for _, class := range s.Classes {
		for _, integers := range class.Members.Ranges {
			table.Classes[class.Name] = append(table.Classes[class.Name], integers.String())
		}
		for _, text := range class.Members.Strings {
			table.Classes[class.Name] = append(table.Classes[class.Name], text)
		}
	}
	for _, integers := range s.Values.Ranges {
		if integers.Low == integers.High {
			table.Values = append(table.Values, integers.Low)
		} else {
			table.ValueRanges = append(table.ValueRanges, integers.String())
		}
	}
	for _, text := range s.Values.Strings {
		table.Values = append(table.Values, text)
	}
	return table
}

func toFloat(value Decimal) *float64 {
	if value == "" {
		return nil
	}
	return new(value.Float())
}

// HasDefaultRejectedEventsBound reports whether the user_bound of rejected_events is that of a file without the key.
func (m *Measurement) HasDefaultRejectedEventsBound() bool {
	lastIndex := len(m.Statistics) - 1
	return m.Statistics[lastIndex].UserBound == deriveRejectedEventsBound(m.Statistics[:lastIndex], m.Distincts)
}

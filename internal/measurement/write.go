package measurement

import (
	"fmt"
	"io"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/textfile"
)

// WriteTOML writes a valid measurement as a file that Parse reads back to an equal value. A decoded measurement lacks its
// detached address tables, whose classes are then written empty.
func (m *Measurement) WriteTOML(output io.Writer) error {
	if err := m.Validate(); err != nil {
		return err
	}
	tables := namedTables{}
	file := measurementFile{
		Tables: tables,
		Schedule: scheduleTable{
			RoundDuration:  textfile.Duration{Duration: m.Schedule.RoundDuration},
			EnrollWindow:   &textfile.Duration{Duration: m.Schedule.EnrollWindow},
			ReportGrace:    textfile.Duration{Duration: m.Schedule.ReportGrace},
			MaxSourceGap:   &textfile.Duration{Duration: m.Schedule.GetMaxSourceGap()},
			PublishTimeout: textfile.Duration{Duration: m.Schedule.PublishTimeout},
		},
		Audit: m.Audit.buildTable(),
		Privacy: privacyTable{
			Epsilon:              toFloat(m.Privacy.Epsilon),
			Delta:                toFloat(m.Privacy.Delta),
			MinIncludedFraction:  toFloat(m.Privacy.MinIncludedFraction),
			MinRoleFraction:      toFloat(m.Privacy.MinRoleFraction),
			MaxColludingFraction: toFloat(m.Privacy.MaxColludingFraction),
			NoiseFraction:        toFloat(m.Privacy.GetNoiseFraction()),
		},
	}
	if m.Privacy.IsNoiseAdaptive() {
		file.Privacy.NoiseFraction = string(AutoNoiseFraction)
	}
	statistics := m.Statistics[:len(m.Statistics)-1]
	rejected := m.Statistics[len(m.Statistics)-1]
	for index := range statistics {
		file.Statistics = append(file.Statistics, statistics[index].buildTable(tables))
	}
	if !m.HasDefaultRejectedEventsBound() {
		file.RejectedEvents.UserBound = rejected.UserBound
	}
	for index := range m.Distincts {
		file.Distincts = append(file.Distincts, m.Distincts[index].buildTable(tables))
	}
	for _, ratio := range m.Ratios {
		file.Ratios = append(file.Ratios, ratioTable{ratio.Name, ratio.Numerator, ratio.Denominator, ratio.buildPresentationKeys()})
	}
	return toml.NewEncoder(output).Encode(file)
}

func (s *Statistic) buildTable(tables namedTables) statisticTable {
	table := statisticTable{
		Name: s.Name, Event: s.Event, Role: s.Role.String(), Sum: s.Sum, UserBound: s.UserBound,
		BudgetWeight: toFloat(s.BudgetWeight), ExpectedTotal: toFloat(s.ExpectedTotal), SmallestBin: toFloat(s.SmallestBin),
		Where: buildWhereTable(s.Where), presentationKeys: s.buildPresentationKeys(),
	}
	if s.Interval > 0 {
		table.Interval = &textfile.Duration{Duration: s.Interval}
	}
	for _, quantile := range s.Quantiles {
		table.Quantiles = append(table.Quantiles, quantile.ToFloat())
	}
	if len(s.Subgroupings) == 0 {
		table.GroupBy = s.GroupBy
		table.binKeys = s.buildBinKeys(tables)
		return table
	}
	for _, grouping := range s.ListGroupings() {
		table.Groups = append(table.Groups, groupTable{grouping.GroupBy, grouping.buildBinKeys(tables)})
	}
	return table
}

func (d *Distinct) buildTable(tables namedTables) distinctTable {
	table := distinctTable{
		Name: d.Name, Event: d.Event, Role: d.Role.String(), Field: d.Field,
		Epsilon: toFloat(d.Epsilon), Bits: d.Bits, ExpectedTotal: toFloat(d.ExpectedTotal), ExpectedTotals: map[string]float64{},
		Where: buildWhereTable(d.Where), presentationKeys: d.buildPresentationKeys(), GroupBy: d.GroupBy, binKeys: d.buildBinKeys(tables),
	}
	for bin, total := range d.ExpectedTotals {
		table.ExpectedTotals[bin] = total.ToFloat()
	}
	return table
}

func (p *Presentation) buildPresentationKeys() presentationKeys {
	return presentationKeys{p.Description, p.Unit, toFloat(p.Scale)}
}

func buildWhereTable(filters []Grouping) map[string]any {
	where := map[string]any{}
	for _, filter := range filters {
		where[filter.GroupBy] = filter.listClassItems()[filterClassName]
		if filter.Match != MatchExact {
			where[filter.GroupBy] = map[string]any{"match": filter.Match, "values": where[filter.GroupBy]}
		}
	}
	return where
}

// buildBinKeys adds the classes of a detached address table to tables, so that a file has them once.
func (g *Grouping) buildBinKeys(tables namedTables) binKeys {
	keys := binKeys{Match: string(g.Match)}
	if g.Table != nil && g.Table.IsDetached() && len(g.Classes) > 0 {
		keys.Table = fmt.Sprintf("addresses_%.12s", codec.HashValue([]any{g.Classes, g.Table}))
		if tables[keys.Table] == nil {
			tables[keys.Table] = g.listClassItems()
		}
		return keys
	}
	keys.Classes = g.listClassItems()
	for _, edge := range g.Edges {
		keys.Edges = append(keys.Edges, edge)
	}
	for _, integers := range g.Values.Ranges {
		if integers.Low == integers.High {
			keys.Values = append(keys.Values, integers.Low)
		} else {
			keys.ValueRanges = append(keys.ValueRanges, integers.String())
		}
	}
	for _, text := range g.Values.Strings {
		keys.Values = append(keys.Values, text)
	}
	return keys
}

// listClassItems returns the members of each class. They are empty if the address table's data is absent.
func (g *Grouping) listClassItems() map[string][]any {
	items := map[string][]any{}
	for _, class := range g.Classes {
		items[class.Name] = []any{}
		for _, integers := range class.Members.Ranges {
			items[class.Name] = append(items[class.Name], integers.String())
		}
		for _, text := range class.Members.Strings {
			items[class.Name] = append(items[class.Name], text)
		}
	}
	if g.Table == nil {
		return items
	}
	if table, err := g.Table.Decode(g.Table.GetData()); err == nil {
		for entry := range table.ListEntries() {
			if entry.Bin < len(g.Classes) {
				items[g.Classes[entry.Bin].Name] = append(items[g.Classes[entry.Bin].Name], entry.String())
			}
		}
	}
	return items
}

func toFloat(value Decimal) *float64 {
	if value == "" {
		return nil
	}
	return new(value.ToFloat())
}

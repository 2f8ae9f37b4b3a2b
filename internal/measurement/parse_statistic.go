package measurement

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

type (
	statisticTable struct {
		Name          string             `toml:"name"`
		Event         string             `toml:"event"`
		Role          string             `toml:"role,omitempty"`
		Sum           []string           `toml:"sum,omitempty"`
		UserBound     any                `toml:"user_bound"`
		BudgetWeight  *float64           `toml:"budget_weight,omitempty"`
		ExpectedTotal *float64           `toml:"expected_total,omitempty"`
		SmallestBin   *float64           `toml:"smallest_bin,omitempty"`
		Where         map[string]any     `toml:"where,omitempty,inline"`
		Interval      *textfile.Duration `toml:"interval,omitempty"`
		Quantiles     []float64          `toml:"quantiles,omitempty"`
		presentationKeys
		GroupBy string `toml:"group_by,omitempty"`
		binKeys
		Groups []groupTable `toml:"group,omitempty"`
	}
	groupTable struct {
		By string `toml:"by"`
		binKeys
	}
	distinctTable struct {
		Name           string             `toml:"name"`
		Event          string             `toml:"event"`
		Role           string             `toml:"role,omitempty"`
		Field          string             `toml:"field"`
		Epsilon        *float64           `toml:"epsilon"`
		Bits           any                `toml:"bits"`
		ExpectedTotal  *float64           `toml:"expected_total"`
		ExpectedTotals map[string]float64 `toml:"expected_totals,omitempty,inline"`
		Where          map[string]any     `toml:"where,omitempty,inline"`
		presentationKeys
		GroupBy string `toml:"group_by,omitempty"`
		binKeys
	}
	ratioTable struct {
		Name        string `toml:"name"`
		Numerator   string `toml:"numerator"`
		Denominator string `toml:"denominator"`
		presentationKeys
	}
	presentationKeys struct {
		Description string   `toml:"description,omitempty"`
		Unit        string   `toml:"unit,omitempty"`
		Scale       *float64 `toml:"scale,omitempty"`
	}
)

func (t *statisticTable) buildStatistic(builder *groupingBuilder) (Statistic, *keyError) {
	role, roleErr := roster.ParseRole(t.Role)
	userBound, boundErr := parseUserBound(t.UserBound)
	filters, filterErr := builder.buildFilters(t.Where)
	grouping, groupingErr := builder.buildGrouping(t.GroupBy, t.binKeys)
	statistic := Statistic{
		Name: t.Name, Event: t.Event, Role: role, Sum: slices.Sorted(slices.Values(t.Sum)), UserBound: userBound,
		BudgetWeight: cmp.Or(toDecimal(t.BudgetWeight), "1"), ExpectedTotal: toDecimal(t.ExpectedTotal), SmallestBin: toDecimal(t.SmallestBin),
		Where: filters, Grouping: grouping, Presentation: t.buildPresentation(),
	}
	if t.Sum != nil && len(t.Sum) == 0 {
		return statistic, failKey("sum", "is empty: omit it to count events")
	}
	if t.Interval != nil {
		// A stated zero stays invalid.
		statistic.Interval = cmp.Or(t.Interval.Duration, time.Nanosecond)
	}
	for _, quantile := range slices.Sorted(slices.Values(t.Quantiles)) {
		statistic.Quantiles = append(statistic.Quantiles, NewDecimal(quantile))
	}
	if len(t.Groups) > 0 && !grouping.isZero() {
		return statistic, failKey("group_by", "is the short form of one [[statistic.group]]: move it and its bins to such a table")
	}
	for index, group := range t.Groups {
		grouping, err := builder.buildGrouping(group.By, group.binKeys)
		if err := cmp.Or(checkName("by", group.By), err, grouping.validate("by")); err != nil {
			return statistic, err.moveToGroup(index)
		}
		if index == 0 {
			statistic.Grouping = grouping
		} else {
			statistic.Subgroupings = append(statistic.Subgroupings, grouping)
		}
	}
	return statistic, cmp.Or(checkKey("role", roleErr), boundErr, filterErr, groupingErr)
}

func (t *distinctTable) buildDistinct(builder *groupingBuilder) (Distinct, *keyError) {
	role, roleErr := roster.ParseRole(t.Role)
	bitCount, bitsErr := convertInteger(cmp.Or(t.Bits, any(int64(1<<19))))
	filters, filterErr := builder.buildFilters(t.Where)
	grouping, groupingErr := builder.buildGrouping(t.GroupBy, t.binKeys)
	distinct := Distinct{
		Name: t.Name, Event: t.Event, Role: role, Field: t.Field,
		Epsilon: toDecimal(t.Epsilon), ExpectedTotal: toDecimal(t.ExpectedTotal), Bits: int(bitCount),
		Where: filters, Grouping: grouping, Presentation: t.buildPresentation(),
	}
	if len(t.ExpectedTotals) > 0 {
		distinct.ExpectedTotals = map[string]Decimal{}
	}
	for bin, total := range t.ExpectedTotals {
		distinct.ExpectedTotals[bin] = NewDecimal(total)
	}
	return distinct, cmp.Or(checkKey("role", roleErr), checkKey("bits", bitsErr), filterErr, groupingErr)
}

func (k presentationKeys) buildPresentation() Presentation {
	// A description may be wrapped over several lines of the file.
	presentation := Presentation{Description: strings.Join(strings.Fields(k.Description), " "), Unit: k.Unit}
	if scale := toDecimal(k.Scale); scale != "1" {
		presentation.Scale = scale
	}
	return presentation
}

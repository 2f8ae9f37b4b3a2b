package event

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
)

// compiler builds a Classifier.
type compiler struct {
	*Classifier
	// ruleIndexes maps a plan and a field to the index of their rule.
	ruleIndexes map[[2]int]int
	tables      map[codec.Digest]*addresstable.Table
	// latestBinnings has the filters, the groupings and the interval of each plan's latest statistic.
	latestBinnings map[int][]any
}

// NewClassifier compiles a valid measurement for the vector of a relay with the given roles. sketches holds the
// parameters of each of m.Distincts.
func NewClassifier(m *measurement.Measurement, sketches []sketch.Parameters, roles roster.RoleSet) *Classifier {
	layout := m.ComputeLayout(roles)
	lastIndex := len(m.Statistics) - 1
	c := compiler{
		Classifier:  &Classifier{rejectedCounter: layout.FirstCounters[lastIndex], detachedMatchers: map[codec.Digest][]*matcher{}},
		ruleIndexes: map[[2]int]int{}, tables: map[codec.Digest]*addresstable.Table{}, latestBinnings: map[int][]any{},
	}
	c.fields.addName("type")
	for index, firstCounter := range layout.FirstCounters[:lastIndex] {
		if firstCounter != measurement.Absent {
			c.addStatistic(&m.Statistics[index], firstCounter)
		}
	}
	for index, firstWord := range layout.FirstWords {
		if firstWord != measurement.Absent {
			c.addDistinct(&m.Distincts[index], firstWord, sketches[index])
		}
	}
	for _, statistic := range m.Statistics[:lastIndex] {
		c.rejectIfUncounted(statistic.Event, statistic.Role)
		c.acceptStrings(statistic.Event, statistic.ListMatchers())
		if statistic.BoundsAllEvents() {
			c.plans[c.addPlan(statistic.Event)].hasUserBound = true
		}
	}
	for _, distinct := range m.Distincts {
		c.rejectIfUncounted(distinct.Event, distinct.Role)
		c.acceptStrings(distinct.Event, distinct.ListMatchers())
	}
	return c.Classifier
}

func (c compiler) addStatistic(statistic *measurement.Statistic, firstCounter int) {
	planIndex := c.addPlan(statistic.Event)
	plan := &c.plans[planIndex]
	counter := statisticCounter{
		firstCounter: firstCounter, filters: c.addFilters(planIndex, statistic.Where),
		intervalSeconds: int(statistic.Interval / time.Second), intervalCount: statistic.IntervalCount,
	}
	for _, fieldName := range statistic.Sum {
		counter.sumFields = append(counter.sumFields, c.addUse(planIndex, fieldName, useSum, true))
	}
	for _, grouping := range statistic.ListGroupings() {
		dimension := c.addMatcher(planIndex, grouping, len(grouping.Edges) > 0)
		counter.dimensions = append(counter.dimensions, dimension)
		plan.addQuotedIntegers(statistic.Event, statistic.Name, grouping, dimension)
	}
	if statistic.Interval > 0 {
		plan.undatedError = fmt.Errorf("%s event: statistic %q %w", statistic.Event, statistic.Name, ErrUndated)
	}
	binning := []any{statistic.Where, statistic.ListGroupings(), statistic.Interval}
	counter.hasPreviousBins = reflect.DeepEqual(binning, c.latestBinnings[planIndex])
	c.latestBinnings[planIndex] = binning
	plan.statistics = append(plan.statistics, counter)
}

func (c compiler) addDistinct(distinct *measurement.Distinct, firstWord int, parameters sketch.Parameters) {
	planIndex := c.addPlan(distinct.Event)
	counter := distinctCounter{
		field: c.addUse(planIndex, distinct.Field, useString, true), filters: c.addFilters(planIndex, distinct.Where),
		firstWord: firstWord, hasher: sketch.NewHasher(parameters, distinct.GetSketchShape()),
	}
	if distinct.IsGroupedByIdentifier() {
		counter.identifierGroups = c.buildMatcher(&distinct.Grouping, counter.field)
	} else if distinct.GroupBy != "" {
		counter.fieldGroups = c.addMatcher(planIndex, &distinct.Grouping, false)
		c.plans[planIndex].addQuotedIntegers(distinct.Event, distinct.Name, &distinct.Grouping, counter.fieldGroups)
	}
	c.plans[planIndex].distincts = append(c.plans[planIndex].distincts, counter)
}

func (c compiler) addFilters(planIndex int, where []measurement.Grouping) (filters []*matcher) {
	for index := range where {
		filters = append(filters, c.addMatcher(planIndex, &where[index], true))
	}
	return filters
}

// addMatcher compiles a grouping, and adds the use of its field.
func (c compiler) addMatcher(planIndex int, grouping *measurement.Grouping, isRequired bool) *matcher {
	use := useGroup
	if len(grouping.Edges) > 0 {
		use = useEdges
	} else if grouping.Match != measurement.MatchExact {
		use = useString
	}
	return c.buildMatcher(grouping, c.addUse(planIndex, grouping.GroupBy, use, isRequired))
}

func (c compiler) buildMatcher(grouping *measurement.Grouping, field int) *matcher {
	m := newMatcher(grouping, field)
	if grouping.Table != nil {
		c.addTable(m, grouping.Table)
	}
	return m
}

// acceptStrings lets a field hold strings if one of groupings matches any. That holds whatever the relay's roles, so that
// a statistic of all relays counts the same events at each.
func (c compiler) acceptStrings(eventType string, groupings []measurement.Grouping) {
	planIndex := c.addPlan(eventType)
	hasStrings := func(class measurement.Class) bool { return len(class.Members.Strings) > 0 }
	for _, grouping := range groupings {
		if grouping.Table == nil && len(grouping.Values.Strings) == 0 && !slices.ContainsFunc(grouping.Classes, hasStrings) {
			continue
		}
		if ruleIndex, hasRule := c.ruleIndexes[[2]int{planIndex, c.fields.addName(grouping.GroupBy)}]; hasRule {
			c.plans[planIndex].rules[ruleIndex].uses |= useGroupByString
		}
	}
}

// rejectIfUncounted rejects the events of a type that role reads, unless a segment of this relay reads them too.
func (c compiler) rejectIfUncounted(eventType string, role roster.Role) {
	planIndex := c.addPlan(eventType)
	if plan := &c.plans[planIndex]; len(plan.statistics) == 0 && len(plan.distincts) == 0 {
		plan.roleError = fmt.Errorf("%s event: only %s relays count it, and the roster does not give this relay that role", eventType, role)
	}
}

// addPlan returns the index of eventType's plan, which it creates if needed.
func (c compiler) addPlan(eventType string) int {
	index := c.types.addName(eventType)
	if index == len(c.plans) {
		warning := fmt.Sprintf("an event's type resembles %q, but no statistic uses it, so the event adds nothing", eventType)
		c.plans = append(c.plans, typePlan{similarTypeWarning: warning})
	}
	return index
}

// addUse adds a use to the rule of a field, and returns the field's index.
func (c compiler) addUse(planIndex int, fieldName string, use fieldUse, isRequired bool) int {
	plan := &c.plans[planIndex]
	field := c.fields.addName(fieldName)
	ruleIndex, hasRule := c.ruleIndexes[[2]int{planIndex, field}]
	if !hasRule {
		ruleIndex = len(plan.rules)
		plan.rules = append(plan.rules, fieldRule{field: field})
		c.ruleIndexes[[2]int{planIndex, field}] = ruleIndex
	}
	rule := &plan.rules[ruleIndex]
	rule.uses |= use
	rule.isRequired = rule.isRequired || isRequired
	consequence := "adds nothing to the statistics that read it"
	if !rule.isRequired {
		consequence = `counts in the bin "` + measurement.OtherBinName + `"`
	}
	rule.warning = fmt.Sprintf("%s event: field %q is missing, so it %s", c.types.names[planIndex], fieldName, consequence)
	return field
}

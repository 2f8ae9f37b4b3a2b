package event

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
)

// compiler builds a Classifier.
type compiler struct {
	*Classifier
	// ruleIndexes maps a plan and a field to the index of their rule.
	ruleIndexes map[[2]int]int
}

// NewClassifier compiles a valid measurement for the vector of a relay with the given roles. sketches holds the
// parameters of each of m.Distincts.
func NewClassifier(m *measurement.Measurement, sketches []sketch.Parameters, roles roster.Role) *Classifier {
	layout, lastIndex := m.ComputeLayout(roles), len(m.Statistics)-1
	c := compiler{&Classifier{rejectedCounter: layout.FirstCounters[lastIndex]}, map[[2]int]int{}}
	c.fields.addName("type")
	for index, firstCounter := range layout.FirstCounters[:lastIndex] {
		if firstCounter != measurement.Absent {
			c.addStatistic(&m.Statistics[index], firstCounter)
		}
	}
	for index, firstWord := range layout.FirstWords {
		if distinct := &m.Distincts[index]; firstWord != measurement.Absent {
			planIndex := c.addPlan(distinct.Event)
			counter := distinctCounter{c.addUse(planIndex, distinct.Field, useDistinct), firstWord, sketch.NewHasher(sketches[index], distinct.Bits)}
			c.plans[planIndex].distincts = append(c.plans[planIndex].distincts, counter)
		}
	}
	for index := range m.Statistics[:lastIndex] {
		c.rejectIfUncounted(m.Statistics[index].Event, m.Statistics[index].Role)
		c.acceptStrings(&m.Statistics[index])
		c.plans[c.addPlan(m.Statistics[index].Event)].hasUserBound = true
	}
	for index := range m.Distincts {
		c.rejectIfUncounted(m.Distincts[index].Event, m.Distincts[index].Role)
	}
	return c.Classifier
}

func (c compiler) addStatistic(statistic *measurement.Statistic, firstCounter int) {
	planIndex := c.addPlan(statistic.Event)
	counter := statisticCounter{firstCounter: firstCounter}
	for _, fieldName := range statistic.Sum {
		counter.sumFields = append(counter.sumFields, c.addUse(planIndex, fieldName, useSum))
	}
	if statistic.GroupBy != "" {
		use := useGroup
		if len(statistic.Edges) > 0 {
			use = useEdges
		}
		counter.bins, counter.groupField = newBinTable(statistic, firstCounter), c.addUse(planIndex, statistic.GroupBy, use)
		c.plans[planIndex].addQuotedIntegers(statistic, counter)
	}
	c.plans[planIndex].statistics = append(c.plans[planIndex].statistics, counter)
}

// acceptStrings lets a field hold strings if statistic lists one for it. That holds whatever the relay's roles, so that
// a statistic of all relays counts the same events at each.
func (c compiler) acceptStrings(statistic *measurement.Statistic) {
	hasStrings := len(statistic.Values.Strings) > 0
	for _, class := range statistic.Classes {
		hasStrings = hasStrings || len(class.Members.Strings) > 0
	}
	if !hasStrings {
		return
	}
	planIndex := c.addPlan(statistic.Event)
	if ruleIndex, hasRule := c.ruleIndexes[[2]int{planIndex, c.fields.addName(statistic.GroupBy)}]; hasRule {
		c.plans[planIndex].rules[ruleIndex].uses |= useGroupByString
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
func (c compiler) addUse(planIndex int, fieldName string, use fieldUse) int {
	plan, field := &c.plans[planIndex], c.fields.addName(fieldName)
	ruleIndex, hasRule := c.ruleIndexes[[2]int{planIndex, field}]
	if !hasRule {
		ruleIndex = len(plan.rules)
		plan.rules, c.ruleIndexes[[2]int{planIndex, field}] = append(plan.rules, fieldRule{field: field}), ruleIndex
	}
	rule := &plan.rules[ruleIndex]
	rule.uses |= use
	consequence := "adds nothing to the statistics that read it"
	if rule.uses&(useSum|useEdges|useDistinct) == 0 {
		consequence = `counts in the bin "` + measurement.OtherBinName + `"`
	}
	rule.warning = fmt.Sprintf("%s event: field %q is missing, so it %s", c.types.names[planIndex], fieldName, consequence)
	return field
}

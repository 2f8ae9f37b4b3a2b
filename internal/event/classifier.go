// Package event turns one line of JSON into increments of a measurement's counters and sketches.
//
// It keeps no state between events, allocates nothing for an ordinary valid one, and never copies
// an identifier except into memory that it erases. docs/measurement.md specifies the format.
package event

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
)

// MaxLineBytes is the length limit of an event, without its line terminator.
const MaxLineBytes = 64 << 10

// ErrLineTooLong is the cause of rejection for a line of more than MaxLineBytes.
var ErrLineTooLong = errors.New("event line is longer than 64 KiB")

// ErrUndated is the cause of rejection for an event without a date whose type a statistic with an interval reads.
var ErrUndated = errors.New("has an interval, so it needs the event's time")

// Undated is the second of an event that has no date.
const Undated = -1

var errCounterOverflow = errors.New("would take a counter to 2^63 within one tick")

// typeField is the index of "type" in Classifier.fields.
const typeField = 0

// maxStackFieldCount keeps the field values within the stack that confine.Run erases.
const maxStackFieldCount = 256

// Classifier is a compiled measurement. It is safe for concurrent use.
type Classifier struct {
	fields nameIndex
	types  nameIndex
	// plans holds the plan of each name in types.
	plans           []typePlan
	rejectedCounter int
	// declaredTypes has the argument of DeclareTypes.
	declaredTypes nameIndex
	// detachedMatchers has the matchers that get their address table from AttachTable.
	detachedMatchers map[codec.Digest][]*matcher

	// heapValues holds the field values of a line if there are more than maxStackFieldCount. Between lines it is zero.
	heapMutex  sync.Mutex
	heapValues []fieldValue
}

// typePlan is everything that the measurement does with the events of one type.
type typePlan struct {
	rules      []fieldRule
	statistics []statisticCounter
	distincts  []distinctCounter
	// quotedIntegers is empty unless a statistic lists strings that look like integers.
	quotedIntegers []quotedIntegers
	// roleError is set if only statistics and distinct counts of roles that the relay lacks read the type.
	roleError error
	// undatedError wraps ErrUndated if a statistic has an interval.
	undatedError error
	// similarTypeWarning is the warning for an unused type that resembles this one.
	similarTypeWarning string
	// hasUserBound is false if only distinct counts and filtered statistics read the type. They protect a user with any number of
	// its events, so no counter may grow with that number, not even rejected_events.
	hasUserBound bool
}

// CountRejected counts a line that the caller has discarded, such as one that overflowed its buffer.
func (c *Classifier) CountRejected(counters []uint64) { counters[c.rejectedCounter]++ }

// CountEvent is CountEventAt for an event without a date.
func (c *Classifier) CountEvent(line []byte, counters, touched []uint64, warn func(cause string)) error {
	return c.CountEventAt(line, Undated, counters, touched, warn)
}

// CountEventAt adds the event in line, of the given second of the round, to counters, and sets the bit of each sampled identifier in touched.
// They have the layout of the relay's vector. line may end in CR, LF or both.
//
// A blank line and an event of an unused type change nothing. A null field, except "type", adds nothing to the
// statistics that need it. A bad line changes only rejected_events, and gets an error that names the cause and quotes
// nothing from line. A line is also bad if it would take one of counters to 2^63, or if only other roles count its type.
//
// An event that does not match the measurement is no error. It counts in every statistic that can read it, and adds 1 to
// rejected_events, so that the result shows the mismatch. warn, unless it is nil, gets each cause: an absent field that
// a statistic reads, an unused type that resembles a used one, or an integer that the measurement lists as a string.
//
// An event of a type that only distinct counts and filtered statistics read never adds to rejected_events.
func (c *Classifier) CountEventAt(line []byte, second int, counters, touched []uint64, warn func(cause string)) (err error) {
	if len(line) > MaxLineBytes {
		line = trimSuffix(trimSuffix(line, '\n'), '\r')
	}
	// The field values are in the smallest of three arrays that fits the measurement.
	switch fieldCount := len(c.fields.names); {
	case len(line) > MaxLineBytes:
		err = c.rejectLine(nil, counters, ErrLineTooLong)
	case fieldCount <= 16:
		var values [16]fieldValue
		err = c.countLine(line, second, values[:fieldCount], counters, touched, warn)
		confine.Erase(values[:fieldCount])
	case fieldCount <= maxStackFieldCount:
		var values [maxStackFieldCount]fieldValue
		err = c.countLine(line, second, values[:fieldCount], counters, touched, warn)
		confine.Erase(values[:fieldCount])
	default:
		err = c.countLineOnHeap(line, second, counters, touched, warn)
	}
	return err
}

// rejectLine counts a line in rejected_events, and returns cause. plan is nil if the line's type is unknown.
func (c *Classifier) rejectLine(plan *typePlan, counters []uint64, cause error) error {
	if plan == nil || plan.hasUserBound {
		c.CountRejected(counters)
	}
	return cause
}

func (c *Classifier) countLineOnHeap(line []byte, second int, counters, touched []uint64, warn func(string)) error {
	c.heapMutex.Lock()
	defer c.heapMutex.Unlock()
	if c.heapValues == nil {
		c.heapValues = make([]fieldValue, len(c.fields.names))
	}
	defer confine.Erase(c.heapValues)
	return c.countLine(line, second, c.heapValues, counters, touched, warn)
}

func trimSuffix(line []byte, suffix byte) []byte {
	if hasByte(line, len(line)-1, suffix) {
		return line[:len(line)-1]
	}
	return line
}

// countLine changes only rejected_events if it returns an error.
func (c *Classifier) countLine(line []byte, second int, values []fieldValue, counters, touched []uint64, warn func(string)) error {
	offset := skipSpace(line, 0)
	if offset == len(line) {
		return nil
	}
	if line[offset] != '{' {
		return c.rejectLine(nil, counters, errors.New("malformed event: the line is not a JSON object"))
	}
	offset = scanObject(line, offset, &c.fields, values)
	if offset < 0 {
		return c.rejectLine(nil, counters, fmt.Errorf("malformed event: invalid JSON, invalid UTF-8 or nesting beyond %d levels at byte %d", maxDepth, ^offset+1))
	}
	offset = skipSpace(line, offset)
	if offset < len(line) {
		return c.rejectLine(nil, counters, fmt.Errorf("malformed event: text follows the JSON object at byte %d", offset+1))
	}

	eventType := &values[typeField]
	if !eventType.isString() {
		return c.rejectLine(nil, counters, fmt.Errorf(`malformed event: field "type" %w`, getTypeError(eventType)))
	}
	planIndex := c.types.findText(line[eventType.start:eventType.end], eventType.kind)
	if planIndex < 0 {
		if index := c.findSimilarType(line[eventType.start:eventType.end]); index >= 0 {
			if warn != nil {
				warn(c.plans[index].similarTypeWarning)
			}
			return c.rejectLine(&c.plans[index], counters, nil)
		}
		c.checkDeclared(line, eventType, warn)
		return nil
	}
	plan := &c.plans[planIndex]
	if plan.roleError != nil {
		return c.rejectLine(plan, counters, plan.roleError)
	}
	if second == Undated && plan.undatedError != nil {
		return c.rejectLine(plan, counters, plan.undatedError)
	}
	mayMismatch := len(plan.quotedIntegers) > 0
	for index := range plan.rules {
		rule := &plan.rules[index]
		value := &values[rule.field]
		if value.kind == kindAbsent {
			mayMismatch = true
		} else if err := rule.checkValue(line, value); err != nil {
			return c.rejectLine(plan, counters, fmt.Errorf("%s event: field %q %w", c.types.names[planIndex], c.fields.names[rule.field], err))
		}
	}
	if plan.addToCounters(line, second, values, counters, 1) {
		plan.addToCounters(line, second, values, counters, -1)
		return c.rejectLine(plan, counters, fmt.Errorf("%s event: it %w", c.types.names[planIndex], errCounterOverflow))
	}
	plan.markIdentifiers(line, values, touched)
	if mayMismatch && plan.reportMismatches(values, warn) {
		return c.rejectLine(plan, counters, nil)
	}
	return nil
}

func (p *typePlan) markIdentifiers(line []byte, values []fieldValue, touched []uint64) {
	for index := range p.distincts {
		distinct := &p.distincts[index]
		value := &values[distinct.field]
		if value.isAbsent() || !matchesFilters(distinct.filters, line, values) {
			continue
		}
		group := 0
		if distinct.fieldGroups != nil {
			group = distinct.fieldGroups.findBin(line, values)
		}
		// The kind is kindInteger if a statistic also groups by this field and the string spells an integer.
		if text := line[value.start:value.end]; value.kind == kindString {
			distinct.markIdentifier(text, group, touched)
		} else {
			distinct.markEscapedIdentifier(text, group, touched)
		}
	}
}

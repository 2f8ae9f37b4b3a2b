package event

import (
	"errors"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// maxSummedValue is the largest value of a summed field.
const maxSummedValue = 1 << 48

// fieldUse is the set of ways in which the statistics of one event type read a field.
type fieldUse uint8

const (
	useSum fieldUse = 1 << iota
	useEdges
	// useGroup is grouping by classes or values. useGroupByString is set too if any of them is a string.
	useGroup
	useGroupByString
	// useString is that of an identifier, a host name or an address.
	useString
)

// fieldRule is what the events of one type must satisfy in one field.
type fieldRule struct {
	field int
	uses  fieldUse
	// isRequired is set if a statistic or distinct count gets nothing from an event without the field.
	isRequired bool
	// warning is the cause that a source gets for an event without the field.
	warning string
}

// The causes of rejection never quote a value, which could identify a user.
var (
	errMissing       = errors.New("is missing or null")
	errDuplicate     = errors.New("occurs more than once")
	errNotSummable   = errors.New("is not an integer from 0 to 2^48")
	errQuotedNumber  = errors.New("is a string, expected a number: write it without quotes")
	errNotNumber     = errors.New("is not a number")
	errNotString     = errors.New("is not a string")
	errNotInteger    = errors.New("is not an integer")
	errStringValue   = errors.New("is not an integer: it is a string, and only plain digits may be in quotes")
	errNotGroupValue = errors.New("is not a string, an integer or a boolean")
)

// checkValue returns why value does not satisfy every use. An absent value satisfies all of them.
// For grouping, it turns "443" into 443.
func (r *fieldRule) checkValue(line []byte, value *fieldValue) error {
	kind := value.kind
	switch {
	case kind == kindDuplicate:
		return errDuplicate
	case value.isAbsent():
		return nil
	case value.isString() && r.uses&(useSum|useEdges) != 0:
		return errQuotedNumber
	case r.uses&useSum != 0 && (kind != kindInteger || uint64(value.integer) > maxSummedValue):
		return errNotSummable
	case r.uses&useEdges != 0 && kind != kindInteger && kind != kindFraction:
		return errNotNumber
	case r.uses&useString != 0 && !value.isString():
		return errNotString
	case r.uses&useGroup == 0 || kind == kindInteger || (value.isString() && value.convertToInteger(line)):
		return nil
	case r.uses&useGroupByString == 0 && value.isString():
		return errStringValue
	case r.uses&useGroupByString == 0:
		return errNotInteger
	case kind == kindFraction || kind == kindComposite:
		return errNotGroupValue
	}
	return nil
}

// getTypeError returns the cause of rejection for a value of the field "type" that is not a string.
func getTypeError(value *fieldValue) error {
	switch {
	case value.kind == kindDuplicate:
		return errDuplicate
	case value.isAbsent():
		return errMissing
	}
	return errNotString
}

// isAbsent reports whether the field is missing or null. v.integer is then 0.
func (v *fieldValue) isAbsent() bool { return v.kind <= kindNull }

func (v *fieldValue) isString() bool { return v.kind == kindString || v.kind == kindEscapedString }

// convertToInteger makes a string that spells an integer, with or without surrounding spaces, that integer. It keeps start and end.
func (v *fieldValue) convertToInteger(line []byte) (ok bool) {
	var scratch nameScratch
	v.integer, ok = measurement.ParseInteger(unescapeText(scratch[:], trimText(line[v.start:v.end], v.kind)))
	confine.Erase(scratch[:])
	if ok {
		v.kind = kindInteger
	}
	return ok
}

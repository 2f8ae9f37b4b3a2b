package measurement

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// keyError is a defect of one key. Parse finds its line from table, index and key.
type keyError struct {
	table string
	index int
	// name is the name of the statistic or distinct count, if any.
	name string
	// key is dotted if it is in a nested table.
	key string
	// groupNumber counts from 1 if key is in a [[statistic.group]].
	groupNumber int
	cause       error
}

func (e *keyError) Error() string {
	if e.groupNumber > 0 {
		return fmt.Sprintf("%s %.128q: group %d: %s: %v", e.table, e.name, e.groupNumber, e.key, e.cause)
	}
	if e.name != "" {
		return fmt.Sprintf("%s %.128q: %.160s: %v", e.table, e.name, e.key, e.cause)
	}
	return fmt.Sprintf("%s.%s: %v", e.table, e.key, e.cause)
}

// listKeyParts returns the last argument of textfile.FindTOMLLine.
func (e *keyError) listKeyParts() (parts []string) {
	if e.groupNumber > 0 {
		parts = []string{"group", strconv.Itoa(e.groupNumber - 1)}
	}
	return append(parts, strings.SplitN(e.key, ".", 2)...)
}

// checkKey attributes cause to key. It returns nil if cause is nil.
func checkKey(key string, cause error) *keyError {
	if cause == nil {
		return nil
	}
	return &keyError{key: key, cause: cause}
}

func failKey(key, format string, arguments ...any) *keyError {
	return checkKey(key, fmt.Errorf(format, arguments...))
}

func (e *keyError) setTable(table string, index int, name string) error {
	e.table = table
	e.index = index
	e.name = name
	return e
}

// moveToGroup attributes e, unless it is nil, to the [[statistic.group]] at index.
func (e *keyError) moveToGroup(index int) *keyError {
	if e != nil {
		e.groupNumber = index + 1
	}
	return e
}

// moveToFilter attributes e, unless it is nil, to the filter of field, whose class the file does not name.
func (e *keyError) moveToFilter(field string) *keyError {
	if e == nil {
		return nil
	}
	if classErr, isInClass := errors.AsType[*classError](e.cause); isInClass {
		return checkKey("where."+field, classErr.cause)
	}
	return checkKey("where."+field, e.cause)
}

// classError is a defect of one class.
type classError struct {
	name  string
	cause error
}

func (e *classError) Error() string { return fmt.Sprintf("class %.128q: %v", e.name, e.cause) }

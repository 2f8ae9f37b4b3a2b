package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxErrorsPerKind bounds the output, and keeps a frequent kind of error from hiding a rare one.
const maxErrorsPerKind = 10

// errorKind describes, in the plural, the rows that have one kind of error.
type errorKind string

const (
	malformedRows      errorKind = "malformed rows"
	invalidNames       errorKind = "invalid names"
	duplicateNames     errorKind = "duplicate names"
	invalidKeys        errorKind = "invalid public keys"
	duplicateKeys      errorKind = "duplicate public keys"
	missingOperators   errorKind = "missing operators"
	invalidOperators   errorKind = "invalid operators"
	respelledOperators errorKind = "operators with another spelling"
	invalidRoles       errorKind = "invalid roles"
	invalidWeights     errorKind = "invalid weights"
)

// repairableKinds lists what Import repairs.
var repairableKinds = []errorKind{invalidNames, duplicateNames, missingOperators, invalidOperators, respelledOperators}

type lineError struct {
	line  int
	cause error
}

// errorList collects the errors of one file.
type errorList struct {
	fileName string
	listed   []lineError
	counts   map[errorKind]int
}

func (l *errorList) add(kind errorKind, line int, cause error) {
	if l.counts == nil {
		l.counts = map[errorKind]int{}
	}
	if l.counts[kind]++; l.counts[kind] <= maxErrorsPerKind {
		l.listed = append(l.listed, lineError{line, cause})
	}
}

// join returns nil, or one error with a line for each listed error and the number of omitted ones by kind.
func (l *errorList) join() error {
	slices.SortStableFunc(l.listed, func(a, b lineError) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for _, listed := range l.listed {
		errs = append(errs, fmt.Errorf("%s:%d: %w", l.fileName, listed.line, listed.cause))
	}
	var totals []string
	hint := ""
	for kind, count := range l.counts {
		if count <= maxErrorsPerKind {
			continue
		}
		totals = append(totals, fmt.Sprintf("%d %s", count, kind))
		if slices.Contains(repairableKinds, kind) {
			hint = "; kalcount roster import repairs names and operators"
		}
	}
	if len(totals) > 0 {
		slices.SortFunc(totals, CompareNames)
		errs = append(errs, fmt.Errorf("%s: only the first %d are listed of: %s%s", l.fileName, maxErrorsPerKind, strings.Join(totals, ", "), hint))
	}
	return errors.Join(errs...)
}

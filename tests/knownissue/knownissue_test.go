package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyTheExpectedCausePasses(t *testing.T) {
	wrongTotal := errors.New("the total is 5, expected 12")
	for _, test := range []struct {
		violation error
		cause     string
		isFailure bool
	}{
		{wrongTotal, "total is 5,", false},
		{wrongTotal, "total is 7,", true},
		{wrongTotal, "", true},
		{nil, "total is 5,", true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", test.violation, test.cause)
		if recorder.hasFailed != test.isFailure {
			t.Errorf("hasFailed is %t for the violation %v and the cause %q", recorder.hasFailed, test.violation, test.cause)
		}
	}
}

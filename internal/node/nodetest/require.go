package nodetest

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireError ends the test unless the text of err contains cause. An empty cause requires a nil err.
func RequireError(t testing.TB, err error, cause string) {
	t.Helper()
	if (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
		t.Fatalf("error is %v, expected cause %q", err, cause)
	}
}

// RequireRefusal is RequireError for a message. An empty cause requires an answer that is not a refusal.
func RequireRefusal(t testing.TB, answer protocol.Message, cause string) {
	t.Helper()
	refusal, isRefusal := answer.(*protocol.Refusal)
	hasOtherCause := isRefusal && !strings.Contains(refusal.Reason, cause)
	if answer == nil || isRefusal != (cause != "") || hasOtherCause {
		t.Fatalf("answer is %T (refusal: %v), expected refusal cause %q", answer, refusal, cause)
	}
}

// RequireAnswer ends the test unless answer has type *Response.
func RequireAnswer[Response any](t testing.TB, answer protocol.Message) *Response {
	t.Helper()
	RequireRefusal(t, answer, "")
	response, isExpected := answer.(*Response)
	if !isExpected {
		t.Fatalf("answer is %T, expected %T", answer, response)
	}
	return response
}

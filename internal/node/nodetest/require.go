package nodetest

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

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

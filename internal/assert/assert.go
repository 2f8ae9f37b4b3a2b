// Package assert holds the assertions that tests share. A Require function ends the test, and an Expect function
// lets it continue.
package assert

import (
	"strings"
	"testing"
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
	hasOtherCause := err != nil && !strings.Contains(err.Error(), cause)
	if (err == nil) != (cause == "") || hasOtherCause {
		t.Fatalf("error is %v, expected cause %q", err, cause)
	}
}

// ExpectError fails the test unless the text of err contains expected.
func ExpectError(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one that contains %q", err, expected)
	}
}

// ExpectText fails the test unless text contains every element of expected.
func ExpectText(t testing.TB, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("text lacks %q:\n%s", part, text)
		}
	}
}

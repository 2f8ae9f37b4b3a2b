// Package knownissue marks the test of an open bug as expected to fail.
package knownissue

import (
	"strings"
	"testing"
)

// ExpectFailure passes while the bug of journal/bugs/NAME.md shows, and fails once it no longer does or another one shows instead.
// violation describes the broken promise, and is nil if the promise held. Its text names the observed cause,
// and must contain expectedText, which must not be empty. A failed set-up is not a violation: the caller reports it through t.
// name must be a string literal, which tests/architecture matches with the README.
func ExpectFailure(t testing.TB, name string, violation error, expectedText string) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not show: if it is fixed, assert the promise and remove its line from the README", name)
		return
	}
	if expectedText == "" || !strings.Contains(violation.Error(), expectedText) {
		t.Errorf("the violation does not match expectedText %q, so its cause is not known issue %q", expectedText, name)
	}
	t.Logf("known issue %q, expected to fail: %v", name, violation)
}

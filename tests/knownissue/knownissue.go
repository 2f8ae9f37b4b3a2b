// Package knownissue marks the test of an open bug as expected to fail.
package knownissue

import (
	"strings"
	"testing"
)

// ExpectFailure passes while the bug of journal/bugs/NAME.md shows, and fails once it no longer does or another one shows instead.
// violation describes the broken promise, and is nil if the promise held. If it can have several causes, its text names the observed
// one, and must contain each of expectedTexts. A failed set-up is not a violation: the caller reports it through t.
// name must be a string literal, which tests/architecture matches with the README.
func ExpectFailure(t testing.TB, name string, violation error, expectedTexts ...string) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not show: if it is fixed, assert the promise and remove its line from the README", name)
		return
	}
	for _, text := range expectedTexts {
		if !strings.Contains(violation.Error(), text) {
			t.Errorf("the violation lacks %q, so its cause is not known issue %q", text, name)
		}
	}
	t.Logf("known issue %q, expected to fail: %v", name, violation)
}

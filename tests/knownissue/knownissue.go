// Package knownissue marks the test of an open bug as expected to fail.
package knownissue

import "testing"

// ExpectFailure passes while the bug of journal/bugs/NAME.md shows, and fails once it no longer does.
// violation describes the broken promise, and is nil if the promise held. A failed set-up is not a violation:
// the caller reports it through t. name must be a string literal, which tests/architecture matches with the README.
func ExpectFailure(t testing.TB, name string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %q did not show: if it is fixed, assert the promise and remove its line from the README", name)
		return
	}
	t.Logf("known issue %q, expected to fail: %v", name, violation)
}

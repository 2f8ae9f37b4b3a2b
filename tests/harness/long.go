package harness

import (
	"os"
	"testing"
)

// longTestsVariable names the environment variable that enables the long process tests. .ci/run sets it.
const longTestsVariable = "KALCOUNT_LONG_TESTS"

// RequireLongTests skips a process test that is too long or too heavy for 2 cores, unless longTestsVariable is 1.
func RequireLongTests(t testing.TB) {
	t.Helper()
	if os.Getenv(longTestsVariable) != "1" {
		t.Skipf("long process test: set %s=1 to run it", longTestsVariable)
	}
}

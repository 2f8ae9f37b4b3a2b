// Package paths_test follows the manual as each kind of user does: with the kalcount binary alone, outside the
// checkout, and with events that must arrive in verified totals.
package paths_test

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/tests/harness"
)

// networksPerCore limits the parallel tests, unless -parallel is given. A network averages 5% of a core, but all have their
// bursts at the same round boundaries, and go test runs another package beside this one.
const networksPerCore = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(networksPerCore*runtime.GOMAXPROCS(0))); err != nil {
		panic(err)
	}
	harness.StoreNodesInMemory()
	os.Exit(harness.RunMain(m))
}

func expectText(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			t.Errorf("expected %q in:\n%s", fragment, text)
		}
	}
}

// requireTools skips the test if one of the commands is not installed. If CI is "true", it fails instead.
func requireTools(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "true" {
			t.Fatalf("%s is not installed, and CI=true forbids skipping this test", name)
		} else if err != nil {
			t.Skipf("%s is not installed; .ci/run installs it", name)
		}
	}
}

func getRepository(t *testing.T) string {
	t.Helper()
	return strings.TrimSpace(harness.RunTool(t, "", "go", "list", "-m", "-f", "{{.Dir}}"))
}

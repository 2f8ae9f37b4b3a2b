package erasure

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/harness"
)

// expectTallyErasure searches the tally's memory once the round's files are gone, and two further rounds have been described.
// A longer wait would let other data overwrite what the tally has not erased.
func (f *fixture) expectTallyErasure(t *testing.T, secrets ...secret) {
	t.Helper()
	listFiles := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(f.Tally.Directory, "state", pattern))
		assert.RequireNoError(t, err)
		return paths
	}
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the tally has deleted the round's enrollments", func() bool {
		return len(listFiles("enrollments/"+f.round.ID.String()+"*")) == 0
	}))
	roundCount := len(listFiles("rounds/2*Z"))
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the tally has described two rounds", func() bool { return len(listFiles("rounds/2*Z")) > roundCount+1 }))
	expectAbsent(t, "memory of the tally after the result", captureMemory(t, f.Tally), secrets...)
}

// The keepers could unmask a report, so the memory of an honest tally must not keep one.
func TestReportsLeaveTheTallysMemoryWithTheirRound(t *testing.T) {
	f := startFixture(t)
	// A preemption would save the registers with words of a report, but in only about one of 100 runs.
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", f.Tally.GetProcessID()))
	assert.RequireNoError(t, err)
	if !bytes.Contains(environment, []byte("asyncpreemptoff=1")) {
		t.Error("the tally runs without asyncpreemptoff=1")
	}
	var reports [][]byte
	for index, r := range f.relays {
		if index == len(f.relays)-1 {
			expectPresent(t, "memory of the tally before the last report", captureMemory(t, f.Tally), f.buildSumSecret(t, reports))
		}
		reports = append(reports, f.reportRound(t, r).Vector)
	}
	// The sum without the last report gives that report, together with the result.
	f.expectTallyErasure(t, newRandomSecret("a masked report", reports...), f.buildSumSecret(t, reports[:len(reports)-1]))
}

func (f *fixture) buildSumSecret(t *testing.T, reports [][]byte) secret {
	sum := vector.New(f.round.Shape)
	for _, report := range reports {
		masked, err := vector.FromBytes(f.round.Shape, report)
		assert.RequireNoError(t, err)
		sum.Add(masked)
	}
	return newRandomSecret("a partial sum of reports", sum.Bytes())
}

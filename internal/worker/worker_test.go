package worker

import (
	"os"
	"os/exec"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// Outside Linux, a parent of v0.1.0 starts the upgraded executable, whose layers have other segments and key derivation.
func TestWorkerRefusesParentOfFirstRelease(t *testing.T) {
	for _, version := range []string{"layer/1", "round-key/2"} {
		output, err := exec.CommandContext(t.Context(), os.Args[0], argumentPrefix+version).CombinedOutput()
		assert.ExpectError(t, err, "exit status 1")
		assert.ExpectText(t, string(output), "from another release")
	}
}

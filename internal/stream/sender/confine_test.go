package sender

import (
	"testing"

	"github.com/kalvane/kalcount/internal/confine"
)

// Only a caller in another package shows this.
func TestConfinedFunctionLeavesItsVariablesOnTheStack(t *testing.T) {
	addOne := func() {
		var byteCount int64
		confine.Run(func() { byteCount++ })
	}
	if count := testing.AllocsPerRun(10, addOne); count > 0 {
		t.Errorf("a call takes %v allocations, expected 0", count)
	}
}

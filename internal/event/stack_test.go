package event

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"unsafe"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// isStackMoved reports whether process outgrows the stack of confine.Run, with 8 KiB in use for its callers. A stack that
// moves leaves a copy that nothing erases.
func isStackMoved(process func()) bool {
	// A collection could shrink the stack.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	result := make(chan bool)
	go confine.Run(func() {
		var callers [8 << 10]byte
		confine.Erase(callers[:])
		address := getAddress(&callers[0])
		process()
		result <- address != getAddress(&callers[0])
	})
	return <-result
}

//go:noinline
func getAddress(pointer *byte) uintptr { return uintptr(unsafe.Pointer(pointer)) }

func TestEveryLineIsCountedWithinTheErasedStack(t *testing.T) {
	for _, fieldCount := range []int{1, 255, measurement.MaxFieldCount} {
		m := parseMeasurement(t, testTOML)
		statistic := m.Statistics[0]
		statistic.Event = "wide"
		statistic.GroupBy = ""
		statistic.Sum = nil
		for index := range fieldCount {
			statistic.Sum = append(statistic.Sum, fmt.Sprint("f", index))
		}
		m.Statistics = []measurement.Statistic{statistic, m.Statistics[len(m.Statistics)-1]}
		m.Distincts = nil
		state := newTestState(m)
		for _, value := range []string{
			"0", strings.Repeat(`{"a":`, maxDepth-1) + "0" + strings.Repeat("}", maxDepth-1), strings.Repeat("[", maxDepth-1) + strings.Repeat("]", maxDepth-1),
		} {
			var err error
			isMoved := isStackMoved(func() { err = state.countEvent([]byte(`{"type":"wide","f0":1,"nested":` + value + "}")) })
			if isMoved || err != nil {
				t.Errorf("%d fields and the value %.12s: the stack has moved: %t, error %v", fieldCount, value, isMoved, err)
			}
		}
	}
}

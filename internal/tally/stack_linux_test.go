package tally_test

import (
	"bytes"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"unsafe"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const capturedStackSize = 128 << 10

// captureStack calls process, and returns the part of the stack that it has used.
func captureStack(t *testing.T, process func()) []byte {
	// A collection would shrink the stack.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	memory, err := os.Open("/proc/self/mem")
	assert.RequireNoError(t, err)
	defer memory.Close()
	stack := make([]byte, capturedStackSize)
	var address uintptr
	// This blocks the signals, as the tally's GODEBUG does. The padding exceeds the frame that it erases.
	confine.Run(func() {
		callBelowPadding(clearStack)
		address = callBelowPadding(process)
	})
	_, err = memory.ReadAt(stack, int64(address-capturedStackSize))
	assert.RequireNoError(t, err)
	return stack
}

//go:noinline
func clearStack() {
	var frame [capturedStackSize]byte
	confine.Erase(frame[:])
}

// callBelowPadding returns the lowest address of a padding, which keeps later calls from overwriting the frames of process.
//
//go:noinline
func callBelowPadding(process func()) uintptr {
	var padding [32 << 10]byte
	confine.Erase(padding[:])
	process()
	return uintptr(unsafe.Pointer(&padding))
}

func containsWord(stack, secret []byte) bool {
	return slices.ContainsFunc(slices.Collect(slices.Chunk(secret, 8)), func(word []byte) bool { return bytes.Contains(stack, word) })
}

// No garbage collection overwrites a stack, so words of a report would outlast its round there.
func TestReportLeavesNoWordOnTheStack(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	report := c.contributions[0].Report
	control := captureStack(t, func() {
		var copied [64]byte
		copy(copied[:], report.Vector)
		confine.Erase(copied[8:])
	})
	if !containsWord(control, report.Vector) {
		t.Fatal("positive control: a word that was copied to the stack is not found")
	}
	receiver := c.nodes[c.listRunningSlots(0)[0]].tally
	var answer protocol.Message
	for _, step := range []struct {
		name    string
		process func()
	}{
		{"the handler", func() {
			receiver.Handle(nodetest.GetRelayKey(0).Public(), report, func(message protocol.Message) { answer = message })
		}},
		// The sum of one report equals that report.
		{"the commit", func() { c.advanceBy(c.Measurement.Schedule.ReportGrace / 4) }},
	} {
		if containsWord(captureStack(t, step.process), report.Vector) {
			t.Errorf("%s has left a word of the report on the stack", step.name)
		}
	}
	nodetest.RequireAnswer[protocol.Confirmation](t, answer)
}

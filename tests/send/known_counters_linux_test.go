package send_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestFollowersTotalsDoNotShowTheSizeOfItsLog(t *testing.T) {
	t.Parallel()
	const paddingSize = 4 << 20
	relay := startRelay(t)
	start, rest := encodeRun()
	send := startSend(t, relay, "--follow", writeFile(t, strings.Repeat(strings.Repeat(" ", 1023)+"\n", paddingSize/1024)+start+rest))
	relay.WaitUntil(streamtest.Record.HasEnded)
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", send.command.Process.Pid))
	if err != nil {
		t.Skip("it needs root, and a kernel with I/O accounting")
	}
	var readByteCount int
	_, err = fmt.Sscanf(string(text), "rchar: %d", &readByteCount)
	assert.RequireNoError(t, err)
	var violation error
	if readByteCount >= paddingSize {
		violation = fmt.Errorf("rchar is %d, which includes the log", readByteCount)
	}
	knownissue.ExpectFailure(t, "process-counters-show-volume", violation, "includes the log")
}

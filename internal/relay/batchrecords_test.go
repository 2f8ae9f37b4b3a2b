package relay_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
)

// createBatchRecord creates the locked record of a batch that starts now, and has ended now unless source is "", which stands for "pipe".
func (f *fixture) createBatchRecord(directory runfile.Directory, source string) *os.File {
	name := fmt.Sprintf("batch-run-%d-0-pipe", f.readClock().UnixMilli())
	if source != "" {
		name = fmt.Sprintf("batch-run-%d-%[1]d-%s", f.readClock().UnixMilli(), source)
	}
	file, err := os.Create(filepath.Join(string(directory), name))
	assert.RequireNoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	assert.RequireNoError(f.t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	return file
}

// abandonBatch does not close file, because a child process of a parallel test may hold its descriptor.
func (f *fixture) abandonBatch(file *os.File) {
	assert.RequireNoError(f.t, syscall.Flock(int(file.Fd()), syscall.LOCK_UN))
}

func TestKilledBatchCostsOnlyTheRoundsUntilItIsFound(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(10)
	hello := tick.Hello{Version: tick.Version, Source: "pipe", Batch: true, Start: startTick + 10, Acknowledged: startTick + 9}
	f.connectSource(formatLine(hello) + formatTicks(10, 10, 1) + goodbye) // As after a clock step.
	f.abandonBatch(f.createBatchRecord(directory, ""))
	f.requireCounts(noReport, 0)
}

func TestRunningBatchWithholdsARoundOnlyWhileItIsDisconnected(t *testing.T) {
	for isConnected, expected := range map[bool]int64{false: noReport, true: 1} {
		f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
		f.advanceTo(10)
		f.sendBatch(1)
		f.createBatchRecord(directory, "")
		hello := tick.Hello{Version: tick.Version, Source: "follower", Batch: true, Start: startTick + 10, Acknowledged: startTick + 9}
		if isConnected {
			hello.Source = "pipe"
		}
		session := f.connectSource(formatLine(hello))
		f.advanceTo(60.5)
		sendChunks(session, formatTicks(10, 59, 0), 1)
		f.requireCounts(expected)
	}
}

func TestBatchWithoutAByeCostsItsRoundUnlessTheRelayHasItsGoodbye(t *testing.T) {
	for isDelivered, expected := range map[bool]int64{false: noReport, true: 1} {
		f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
		f.advanceTo(10)
		source := f.sendBatch(1).hello.Source
		if !isDelivered {
			source = "unknown"
		}
		f.abandonBatch(f.createBatchRecord(directory, source))
		f.requireCounts(expected, 0)
	}
}

func TestNothingIsConfirmedInTheRoundOfAnAbandonedBatch(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(5)
	f.sendBatch(1)
	f.advanceTo(10)
	record := f.createBatchRecord(directory, "failed")
	f.abandonBatch(record)
	hello := tick.Hello{Version: tick.Version, Source: "next", Batch: true, Start: startTick + 10, Acknowledged: startTick + 9}
	output := readOutput(f.connectSource(formatLine(hello) + formatTicks(10, 10, 0) + goodbye))
	if strings.Count(output, filepath.Base(record.Name())) != 3 || strings.Contains(output, "true") {
		t.Errorf("output is %q, expected a welcome, an ack and a bye that name the record", output)
	}
	assert.RequireNoError(t, os.Remove(record.Name()))
	hello.Source = "repetition"
	requireOutput(t, f.connectSource(formatLine(hello)+formatTicks(10, 10, 5)+goodbye), `["bye",{"counted":true`, false)
	f.requireCounts(6)
}

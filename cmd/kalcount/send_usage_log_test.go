package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// refusedCommand is a command line that has failed twice, with path in place of FILE.
type refusedCommand struct {
	relay     *ticktest.Relay
	directory runfile.Directory
	path      string
}

// runRefusedCommand sets os.Args, so its test must not be parallel.
func runRefusedCommand(t *testing.T, commandLine string) refusedCommand {
	defer func(arguments []string) { os.Args = arguments }(os.Args)
	relay, directory := startRelayWithRunDirectory(t, ticktest.Behavior{IsOptional: true})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	assert.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	os.Args = []string{"kalcount", "send", "--socket", relay.SocketPath}
	for argument := range strings.FieldsSeq(commandLine) {
		os.Args = append(os.Args, strings.ReplaceAll(argument, "FILE", path))
	}
	for range 2 {
		command := newRootCommand()
		if command.SetErr(io.Discard); executeCommand(command) == nil {
			t.Fatalf("%s: expected a usage error", commandLine)
		}
	}
	return refusedCommand{relay, directory, path}
}

// countLastingRecords counts the records that cost later rounds: log runs in either mode, and batches in batch mode.
func (c refusedCommand) countLastingRecords(t *testing.T) (logRunCount, batchCount int) {
	runs, err := c.directory.ListAllLogRuns()
	assert.RequireNoError(t, err)
	hasEnded := func(record tick.BatchRecord) bool { return !record.EndedAt.After(time.Now()) }
	return len(runs), len(slices.DeleteFunc(listFailedBatches(t, c.directory), hasEnded))
}

func TestPossibleLogCostsLaterRoundsOnlyInBatchMode(t *testing.T) {
	for _, commandLine := range []string{"--format json", "--log-level=debug", "--quiet FILE", "--continuous FILE"} {
		command := runRefusedCommand(t, commandLine)
		if logRunCount, batchCount := command.countLastingRecords(t); logRunCount != 0 || batchCount != 1 {
			t.Errorf("%s: logRunCount is %d and batchCount is %d, expected 0 and 1", commandLine, logRunCount, batchCount)
		}
		assert.RequireNoError(t, command.directory.RemoveAllLogRuns())
		if _, batchCount := command.countLastingRecords(t); batchCount != 0 {
			t.Errorf("%s: batchCount is %d after a reset, expected 0", commandLine, batchCount)
		}
	}
}

func TestPossibleLogEndsAtTheStartOfItsOwnFollower(t *testing.T) {
	commandLines := []string{"--tail FILE", "FILE --tail", "--tail=FILE", "--tail FILE.absent", "--continuous FILE", "--tail FILE --max-lag 5 s"}
	for _, commandLine := range commandLines {
		command := runRefusedCommand(t, commandLine)
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			recordCount := len(listFailedBatches(t, command.directory))
			for index, path := range []string{command.path + ".other", command.path + filepath.Ext(commandLine)} {
				_, _ = startFollowing(t, command.relay, path).stop() // The log's creation may count as a recent write.
				_, batchCount := command.countLastingRecords(t)
				if records := listFailedBatches(t, command.directory); batchCount != 1-index || len(records) != recordCount {
					t.Errorf("the records are %v after a follower of %s, expected %d, of which %d have not ended", records, path, recordCount, 1-index)
				}
			}
		})
	}
}

func TestFollowerThatLooksLikeABatchIsAwaited(t *testing.T) {
	var violation error
	if logRunCount, batchCount := runRefusedCommand(t, "tail FILE").countLastingRecords(t); logRunCount+batchCount == 0 {
		violation = errors.New("the log has no record that costs a later round")
	}
	knownissue.ExpectFailure(t, "refused-follower-without-log-record", violation)
}

func TestPossibleLogIsAwaitedInContinuousMode(t *testing.T) {
	var violation error
	if logRunCount, _ := runRefusedCommand(t, "--tail FILE").countLastingRecords(t); logRunCount == 0 {
		violation = errors.New("the log has no log run")
	}
	knownissue.ExpectFailure(t, "refused-follower-without-log-record", violation)
}

func TestBatchWithAnUnknownFlagCostsNoLaterRound(t *testing.T) {
	command := runRefusedCommand(t, "--quiet FILE")
	_, err := runSendCommand(t.Context(), command.relay, nil, command.path)
	assert.RequireNoError(t, err)
	var violation error
	if _, batchCount := command.countLastingRecords(t); batchCount > 0 {
		violation = fmt.Errorf("batchCount is %d after the corrected batch, expected 0", batchCount)
	}
	knownissue.ExpectFailure(t, "unknown-flag-value-excludes-daemon", violation)
}

func TestMistypedFlagsLeaveALogRunOnlyForAFollowersLog(t *testing.T) {
	for commandLine, expectedCount := range map[string]int{
		"\u2013follow FILE \u2013max-lag 5s": 1, "\u2013follow=FILE \u2013max-lag=5s": 1, "\u2013f FILE": 1, "\u2212follow FILE": 1, "--folo FILE": 1, "--flows FILE": 0,
	} {
		command := runRefusedCommand(t, commandLine)
		runs, err := command.directory.ListLogRuns(command.path)
		if logRunCount, _ := command.countLastingRecords(t); logRunCount != expectedCount || len(runs) != expectedCount {
			t.Errorf("%s: logRunCount is %d and the file has %d, with error %v, expected %d", commandLine, logRunCount, len(runs), err, expectedCount)
		}
	}
}

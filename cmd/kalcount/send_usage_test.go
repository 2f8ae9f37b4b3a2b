package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
)

func TestUsageErrorOfAForwarderIsRecordedAndExplained(t *testing.T) {
	// os.Args is global, so this test is not parallel.
	defer func(arguments []string) { os.Args = arguments }(os.Args)
	for commandLine, test := range map[string]struct {
		expectedMessage                         string
		expectedLogRunCount, expectedBatchCount int
	}{
		"--follow --max-lag 1s FILE":  {"--max-lag is 1s, expected at least 2s", 1, 0},
		"--follow --timeout 60 FILE":  {"missing unit", 1, 0},
		"--maxlag 5s --follow FILE":   {"unknown flag", 1, 0},
		"--follow FILE --maxlag 5s":   {"unknown flag", 1, 0},
		"--follow --quiet FILE":       {"unknown flag", 1, 0},
		"--follow=FILE":               {"invalid argument", 1, 0},
		"--follow --max-lag FILE":     {"invalid duration", 1, 0},
		"follow FILE":                 {"usage: kalcount send", 1, 0},
		"-- follow FILE":              {"usage: kalcount send", 1, 0},
		"\u2013follow FILE":           {"usage: kalcount send", 1, 0},
		"\u2014follow FILE":           {"usage: kalcount send", 1, 0},
		"-f FILE":                     {"unknown shorthand flag", 1, 0},
		"--follow true FILE":          {"usage: kalcount send", 1, 0},
		"--follow --max-lag 5 s FILE": {"missing unit", 1, 0},
		"--follow FILE FILE":          {"usage: kalcount send", 1, 0},
		"--follow --continuous FILE":  {"none of the others", 1, 0},
		"--follow":                    {"needs the path", 0, 1},
		"--follow --timeout 60":       {"missing unit", 0, 1},
		"--continuous FILE":           {"is a regular file", 0, 2},
		"--continuous FILE.absent":    {"no such file", 0, 2},
		"--continuous --max-lag 1s":   {"--max-lag is 1s", 0, 1},
		"--continuous --timeout 60":   {"missing unit", 0, 1},
		"--tail FILE":                 {"unknown flag", 0, 2},
		"FILE --folow":                {"unknown flag", 1, 0},
		"--tail FILE.absent":          {"unknown flag", 0, 2},
		"--folow=FILE":                {"unknown flag", 1, 0},
		"--quiet /dev/null":           {"unknown flag", 0, 1},
		"--timout 5m":                 {"unknown flag", 0, 1},
		"--quiet --follow=false FILE": {"unknown flag", 0, 1},
		"--quiet --continuous FILE":   {"unknown flag", 0, 2},
		"--timeout 60 FILE":           {"missing unit", 0, 1},
		"--timeout 0 FILE":            {"expected a positive duration", 0, 1},
	} {
		socketPath, path := filepath.Join(t.TempDir(), "events.sock"), filepath.Join(t.TempDir(), "events.jsonl")
		directory := runfile.FindDirectory(socketPath)
		assert.RequireNoError(t, errors.Join(directory.Create(-1), os.WriteFile(path, nil, 0o600)))
		os.Args = []string{"kalcount", "send", "--socket", socketPath}
		for argument := range strings.FieldsSeq(commandLine) {
			os.Args = append(os.Args, strings.ReplaceAll(argument, "FILE", path))
		}
		command := newRootCommand()
		command.SetErr(io.Discard)
		if err := executeCommand(command); err == nil || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: error is %v, expected %q", commandLine, err, test.expectedMessage)
		}
		allRuns, allErr := directory.ListAllLogRuns()
		runs, err := directory.ListLogRuns(path + filepath.Ext(commandLine))
		assert.RequireNoError(t, errors.Join(allErr, err))
		if batches := listFailedBatches(t, directory); len(runs) != test.expectedLogRunCount || len(allRuns) != len(runs) || len(batches) != test.expectedBatchCount {
			t.Errorf("%s: the log has %d of %d log runs, and there are %d batches, expected %+v", commandLine, len(runs), len(allRuns), len(batches), test)
		}
	}
}

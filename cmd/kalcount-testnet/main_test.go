package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/testnet"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

func TestMain(m *testing.M) {
	testnet.RunChildAndExitIfRequested()
	os.Exit(m.Run())
}

func executeCommand(ctx context.Context, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

func readSummary(t *testing.T, directory string) (summary oracle.Summary) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, "summary.json"))
	if err = errors.Join(err, json.Unmarshal(data, &summary)); err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestInitWritesLoadableNetwork(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"init", "--dir", directory, "--relays", "8", "--keepers", "2", "--base-port", "20000", "--round-duration", "6s"}
	if _, err := executeCommand(t.Context(), arguments...); err != nil {
		t.Fatal(err)
	}
	for name, httpListen := range map[string]string{"tally": "127.0.0.1:20000", "keeper-1": "127.0.0.1:20002", "relay-7": ""} {
		cfg, err := config.Load(filepath.Join(directory, name, "config.toml"))
		if err != nil {
			t.Fatal(err)
		}
		settings, err := installed.LoadSettings(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if cfg.HTTPListen != httpListen || len(settings.Generations[0].Keepers) != 2 {
			t.Errorf("%s has http_listen %q and %d keepers, expected %q and 2", name, cfg.HTTPListen, len(settings.Generations[0].Keepers), httpListen)
		}
		if name == "tally" && (settings.Measurements[0].Content.Schedule.RoundDuration != 6*time.Second || len(settings.Rosters[0].Content.Relays) != 8) {
			t.Error("the measurement or the roster does not follow the flags")
		}
	}
	if _, err := executeCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "already holds a network") {
		t.Errorf("second init: error is %v, expected a refusal", err)
	}
	if _, err := executeCommand(t.Context(), "init", "--dir", t.TempDir(), "--relays", "2"); err == nil || !strings.Contains(err.Error(), "too small") {
		t.Errorf("init with 2 relays: error is %v, expected a refusal", err)
	}
}

// With the file's own daily rounds, the statistic would have too many bins.
func TestInitChecksIntervalsAgainstTheRoundDurationOfItsFlag(t *testing.T) {
	path := filepath.Join(t.TempDir(), "intervals.toml")
	text := "privacy = {epsilon = 0.3, delta = 1e-11}\n[[statistic]]\nname = 's'\nevent = 'e'\nuser_bound = 1\n" +
		"group_by = 'port'\nvalue_ranges = ['1-99']\ninterval = '4s'\n"
	assert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	for roundDuration, cause := range map[string]string{"20s": "", "10s": "intervals.toml:8: "} {
		_, err := executeCommand(t.Context(), "init", "--dir", t.TempDir(), "--measurement", path, "--round-duration", roundDuration)
		assert.RequireError(t, err, cause)
	}
}

func TestInitWritesReplicatedCollectors(t *testing.T) {
	directory := t.TempDir()
	if _, err := executeCommand(t.Context(), "init", "--dir", directory, "--keepers", "11", "--tally-nodes", "16", "--keeper-nodes", "3"); err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "[kt]*", "config.toml"))
	addresses := map[string]bool{}
	for _, path := range paths {
		cfg, err := config.Load(path)
		assert.RequireNoError(t, err)
		generations, err := config.LoadNetwork(cfg.Network)
		assert.RequireNoError(t, err)
		name, suffix, _ := strings.Cut(filepath.Base(filepath.Dir(path)), "-node-")
		collectors := generations[0].ListCollectors()
		collector := collectors[slices.IndexFunc(collectors, func(c network.Collector) bool { return c.Name == name })]
		if cmp.Or(suffix, "0") != strconv.Itoa(cfg.NodeIndex) || collector.ListAddresses()[cfg.NodeIndex] != cfg.Listen {
			t.Errorf("%s has node_index %d and listens on %s, but its collector has %q", path, cfg.NodeIndex, cfg.Listen, collector.ListAddresses())
		}
		for _, address := range []string{cfg.Listen, cfg.HTTPListen} {
			addresses[address] = true
			if !strings.HasPrefix(address, "127.0.0.1:180") {
				t.Errorf("%s has the address %s, expected a port from 18000 to 18099", path, address)
			}
		}
	}
	if len(addresses) != 2*49 {
		t.Errorf("%d nodes have %d different addresses, expected 49 with 98", len(paths), len(addresses))
	}
	if text, _ := os.ReadFile(filepath.Join(directory, "relay-0", "config.toml")); !bytes.Contains(text, []byte("\nsource_mode = \"batch\"\n")) {
		t.Errorf("a relay's configuration lacks the batch source mode:\n%s", text)
	}
	for flags, cause := range map[string]string{"--tally-nodes 2": "--tally-nodes is 2", "--keeper-nodes 4": "--keeper-nodes is 4", "--keepers 17 --keeper-nodes 3": "52 nodes"} {
		_, err := executeCommand(t.Context(), append([]string{"init", "--dir", t.TempDir()}, strings.Fields(flags)...)...)
		assert.RequireError(t, err, cause)
	}
}

func TestInitDeclaresOneDaemonInContinuousMode(t *testing.T) {
	directory := t.TempDir()
	_, err := executeCommand(t.Context(), "init", "--dir", directory, "--source-mode", "daemon")
	assert.RequireError(t, err, `--source-mode is "daemon", expected batch or continuous`)
	_, err = executeCommand(t.Context(), "init", "--dir", directory, "--source-mode", "continuous")
	assert.RequireNoError(t, err)
	if runFiles, _ := filepath.Glob(filepath.Join(directory, "relay-*", "events.sock.sources", "daemon-1")); len(runFiles) != 10 {
		t.Errorf("the run files are %q, expected one for each of 10 relays", runFiles)
	}
}

func TestRunExcludesExactlyTheKilledRelay(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := executeCommand(t.Context(), "run", "--workload", "testdata/small.toml", "--output-dir", directory)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	checkSmallSummary(t, directory)
	if !strings.Contains(output, "guard_clients") {
		t.Errorf("the output lacks the answers:\n%s", output)
	}
}

func checkSmallSummary(t *testing.T, directory string) {
	t.Helper()
	round := readSummary(t, directory).Rounds[0]
	if round.State != "published" || !*round.Exact || !slices.Equal(round.Excluded, []string{"relay-2"}) || round.EventCount == 0 {
		t.Errorf("round is %+v, expected an exact result without relay-2", round)
	}
	if sum := *round.EnrollSeconds + *round.ReportSeconds + *round.FinalizeSeconds; math.Abs(*round.TurnaroundSeconds-sum) > 1e-9 {
		t.Errorf("turnaround is %v, expected %v", *round.TurnaroundSeconds, sum)
	}
}

func TestRunFailsIfAnExpectationDoesNotHold(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := executeCommand(t.Context(), "run", "--workload", "testdata/wiped-keeper.toml", "--output-dir", directory)
	summary := readSummary(t, directory)
	if !errors.Is(err, testnet.ErrViolated) || len(summary.Violations) != 1 || !strings.Contains(summary.Violations[0], "keeper-1") {
		t.Fatalf("error is %v, expected one violation that names keeper-1", err)
	}
	if round := summary.Rounds[0]; round.State != "aborted" || round.TurnaroundSeconds != nil {
		t.Errorf("round is %+v, expected an aborted one without turnaround", round)
	}
}

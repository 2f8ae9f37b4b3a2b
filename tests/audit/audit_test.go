// Package audit follows the runbook for an implausible total on a running test network.
package audit

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	nodeCount     = 3
	sketchName    = "guard_clients"
	smallWorkload = "liars-small"
	waitTimeout   = 10 * time.Minute
)

var workloadName = flag.String("workload", smallWorkload, "`name` of a file in examples/workloads")

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// testNetwork is a run of kalcount-testnet.
type testNetwork struct {
	t               *testing.T
	outputDirectory string
	process         *exec.Cmd
}

func startTestNetwork(t *testing.T) *testNetwork {
	// The name of t.TempDir is too long for the relays' sockets.
	directory, err := os.MkdirTemp("", "kalcount-audit-")
	assert.RequireNoError(t, err)
	workloadPath := filepath.Join("..", "..", "examples", "workloads", *workloadName+".toml")
	process := exec.CommandContext(t.Context(), harness.GetBinaries(t).Testnet, "run", "--workload", workloadPath, "--output-dir", directory)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	process.Stdout = t.Output()
	process.Stderr = process.Stdout
	assert.RequireNoError(t, process.Start())
	t.Cleanup(func() {
		_ = process.Wait() // A test that has not failed has waited already.
		if t.Failed() {
			t.Logf("the network's files are in %s", directory)
		} else {
			assert.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	return &testNetwork{t, directory, process}
}

func (n *testNetwork) getPath(elements ...string) string {
	return filepath.Join(n.outputDirectory, "network", filepath.Join(elements...))
}

func (n *testNetwork) waitForFile(path string) (content []byte) {
	assert.RequireNoError(n.t, harness.WaitUntil(waitTimeout, path+" exists", func() bool {
		content, _ = os.ReadFile(path)
		return len(content) > 0
	}))
	return content
}

func (n *testNetwork) runKalcount(arguments ...string) string {
	output, err := exec.CommandContext(n.t.Context(), harness.GetBinaries(n.t).Kalcount, arguments...).CombinedOutput()
	if err != nil {
		n.t.Fatalf("kalcount %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func formatNodeName(collector string, nodeIndex int) string {
	if nodeIndex == 0 {
		return collector
	}
	return fmt.Sprintf("%s-node-%d", collector, nodeIndex)
}

// waitForImplausibleRound stores the round's result as round.result.
func (n *testNetwork) waitForImplausibleRound() (totals api.Totals) {
	address := regexp.MustCompile(`http_listen = ['"](.+)['"]`).FindSubmatch(n.waitForFile(n.getPath("tally", "config.toml")))[1]
	url := "http://" + string(address)
	assert.RequireNoError(n.t, harness.WaitUntil(waitTimeout, "a round is implausible", func() bool {
		rounds, _ := api.FetchRounds(url)
		return slices.ContainsFunc(rounds, func(round api.Round) bool {
			if round.State == "published" {
				totals, _ = api.FetchTotals(url, round.ID)
			}
			return slices.ContainsFunc(totals.Counters, func(counter api.Counter) bool { return counter.Implausible })
		})
	}))
	result, err := api.FetchBytes(url + "/v1/rounds/" + totals.Round + "/result")
	assert.RequireNoError(n.t, err)
	assert.RequireNoError(n.t, os.WriteFile(n.getPath("round.result"), result, 0o600))
	return totals
}

// runAudit exports at the node with nodeIndex of each collector, and returns the relays' names by verdict, and the quoted keys
// of the named ones.
func (n *testNetwork) runAudit(roundID, statistic string, nodeIndex int) (names map[string][]string, keys []string) {
	arguments := []string{"audit", "combine", "--max-chance", "5", "--network", n.getPath("network.toml"), n.getPath("round.result")}
	for _, match := range regexp.MustCompile(`name = ['"](tally|keeper-\d+)['"]`).FindAllSubmatch(n.waitForFile(n.getPath("network.toml")), -1) {
		node := formatNodeName(string(match[1]), nodeIndex)
		exportPath := n.getPath(node + "-" + statistic + ".audit")
		n.runKalcount("audit", "export", "--config", n.getPath(node, "config.toml"), "--round", roundID, "--statistic", statistic, "--output", exportPath, "--yes")
		arguments = append(arguments, exportPath)
	}
	output := n.runKalcount(arguments...)
	n.t.Log(output)
	names = map[string][]string{}
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		names[fields[0]] = append(names[fields[0]], fields[1])
		if fields[0] == "named" {
			keys = append(keys, strconv.Quote(fields[len(fields)-1]))
		}
	}
	return names, keys
}

func listStatistics(totals api.Totals) (names []string) {
	for _, counter := range totals.Counters {
		names = append(names, counter.Statistic)
	}
	for _, distinct := range totals.Distinct {
		names = append(names, distinct.Statistic)
	}
	return slices.Compact(names)
}

type roundSummary struct {
	Exact bool     `json:"exact"`
	Liars []string `json:"liars"`
}

// waitForSummary requires that the run has no violation.
func (n *testNetwork) waitForSummary() []roundSummary {
	assert.RequireNoError(n.t, n.process.Wait())
	var summary struct {
		Rounds []roundSummary `json:"rounds"`
	}
	assert.RequireNoError(n.t, json.Unmarshal(n.waitForFile(filepath.Join(n.outputDirectory, "summary.json")), &summary))
	return summary.Rounds
}

func TestAuditsNameThreeLiarsAndTheRoundAfterTheirBlockIsExact(t *testing.T) {
	harness.RequireLongTests(t)
	n := startTestNetwork(t)
	totals := n.waitForImplausibleRound()
	statistics := listStatistics(totals)
	firstNames, blockedKeys := n.runAudit(totals.Round, statistics[0], 0)
	// One node's list holds on the whole tally.
	path := n.getPath(formatNodeName("tally", nodeCount-1), "config.toml")
	assert.RequireNoError(t, os.WriteFile(path, fmt.Appendf(n.waitForFile(path), "blocked_relays = [%s]\n", strings.Join(blockedKeys, ", ")), 0o600))

	rounds := n.waitForSummary()
	liars := rounds[0].Liars
	if len(liars) != 3 || rounds[0].Exact || !rounds[1].Exact || len(rounds[1].Liars) > 0 {
		t.Errorf("the rounds have the liars %q and %q, and exact is %t and %t, expected three liars and then an exact round",
			liars, rounds[1].Liars, rounds[0].Exact, rounds[1].Exact)
	}
	expectLiars(t, statistics[0], firstNames, liars)
	for index, statistic := range statistics[1:] {
		names, _ := n.runAudit(totals.Round, statistic, (index+1)%nodeCount)
		expectLiars(t, statistic, names, liars)
	}
	if !slices.Contains(statistics, sketchName) {
		t.Error("no audit has covered the sketch")
	}
}

// expectLiars fails by chance in under 1e-7 of the runs of smallWorkload. An audit names at most 0.01 honest relays on
// average, so more than maxHonestCount with probability 4e-10. A group with random counters is always out of bounds. One
// with a random sketch is within them with probability 0.023 among so few guards, which leaves 2% of the liars unnamed,
// and 2e-5 of them unsuspected too.
func expectLiars(t *testing.T, statistic string, names map[string][]string, liars []string) {
	const maxHonestCount = 3
	countLiars := func(candidates []string) int {
		return len(slices.DeleteFunc(slices.Clone(candidates), func(name string) bool { return !slices.Contains(liars, name) }))
	}
	namedCount := countLiars(names["named"])
	hasLiars := namedCount == len(liars)
	if statistic == sketchName && *workloadName == smallWorkload {
		hasLiars = namedCount+countLiars(names["suspected"]) >= len(liars)-1
	}
	if !hasLiars || len(names["named"])-namedCount > maxHonestCount {
		t.Errorf("the audit of %s names %q and suspects %q, expected %q", statistic, names["named"], names["suspected"], liars)
	}
}

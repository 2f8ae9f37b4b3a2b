// Package audit follows the runbook for an implausible total on a running test network.
package audit

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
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

// auditOutcome holds the exports of one audit, and what combine has printed for them.
type auditOutcome struct {
	statistic   string
	exportPaths []string
	// names holds the relays' names by verdict, and quotedKeys the keys of the named ones.
	names      map[string][]string
	quotedKeys []string
}

// runAudit exports at the node with nodeIndex of each collector, and combines the exports.
func (n *testNetwork) runAudit(roundID, statistic string, nodeIndex int) auditOutcome {
	outcome := auditOutcome{statistic: statistic, names: map[string][]string{}}
	arguments := []string{"audit", "combine", "--max-chance", "5", "--network", n.getPath("network.toml"), n.getPath("round.result")}
	for _, match := range regexp.MustCompile(`name = ['"](tally|keeper-\d+)['"]`).FindAllSubmatch(n.waitForFile(n.getPath("network.toml")), -1) {
		node := formatNodeName(string(match[1]), nodeIndex)
		exportPath := n.getPath(node + "-" + statistic + ".audit")
		n.runKalcount("audit", "export", "--config", n.getPath(node, "config.toml"), "--round", roundID, "--statistic", statistic, "--output", exportPath, "--yes")
		outcome.exportPaths = append(outcome.exportPaths, exportPath)
	}
	output := n.runKalcount(append(arguments, outcome.exportPaths...)...)
	n.t.Log(output)
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		outcome.names[fields[0]] = append(outcome.names[fields[0]], fields[1])
		if fields[0] == "named" {
			outcome.quotedKeys = append(outcome.quotedKeys, strconv.Quote(fields[len(fields)-1]))
		}
	}
	return outcome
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
	first := n.runAudit(totals.Round, statistics[0], 0)
	// One node's list holds on the whole tally.
	path := n.getPath(formatNodeName("tally", nodeCount-1), "config.toml")
	assert.RequireNoError(t, os.WriteFile(path, fmt.Appendf(n.waitForFile(path), "blocked_relays = [%s]\n", strings.Join(first.quotedKeys, ", ")), 0o600))

	rounds := n.waitForSummary()
	liars := rounds[0].Liars
	if len(liars) != 3 || rounds[0].Exact || !rounds[1].Exact || len(rounds[1].Liars) > 0 {
		t.Errorf("the rounds have the liars %q and %q, and exact is %t and %t, expected three liars and then an exact round",
			liars, rounds[1].Liars, rounds[0].Exact, rounds[1].Exact)
	}
	n.expectLiars(first, liars)
	for index, statistic := range statistics[1:] {
		n.expectLiars(n.runAudit(totals.Round, statistic, (index+1)%nodeCount), liars)
	}
	if !slices.Contains(statistics, sketchName) {
		t.Error("no audit has covered the sketch")
	}
}

// expectLiars requires that every liar is named, and at most one other relay, except where the exports show that no correct
// audit could do that. It fails by chance in under 1e-6 of the runs of smallWorkload: journal/group-audit.md has the terms.
func (n *testNetwork) expectLiars(outcome auditOutcome, liars []string) {
	// An audit names at most 0.01 honest relays on average, so more than maxHonestCount with probability 4e-10.
	const maxHonestCount = 3
	subtractNames := func(names, others []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
	}
	r := n.loadReference(outcome.statistic, outcome.exportPaths)
	named := slices.Sorted(slices.Values(outcome.names["named"]))
	isCorrect := len(subtractNames(liars, named)) == 0
	var expected []string
	if r.target.IsSketch {
		n.expectRandomParities(r, liars)
		// Among so few guards, a random sketch looks honest in 2% of its groups, which leaves 2% of the liars unnamed.
		hasTwoLiars := len(subtractNames(liars, append(outcome.names["suspected"], named...))) <= 1
		expected = r.listNames(r.hasUniformParities)
		isCorrect = (isCorrect || hasTwoLiars && *workloadName == smallWorkload) && slices.Equal(named, expected)
	} else {
		// A group with random counters is always out of bounds. Nothing tells a liar from a relay that shares nearly all its groups.
		expected = r.listNames(func(group referenceGroup) bool { return group.hasMember(liars...) })
		isCorrect = isCorrect && len(subtractNames(named, expected)) <= 1
	}
	if !isCorrect || len(subtractNames(named, liars)) > maxHonestCount {
		n.t.Errorf("the audit of %s names %q and suspects %q, expected %q, for the liars %q", outcome.statistic, named, outcome.names["suspected"], expected, liars)
	}
}

// expectRandomParities requires that the exports have the evidence against each liar, whether or not it suffices for a name.
func (n *testNetwork) expectRandomParities(r *reference, liars []string) {
	// The bias of a liar's 2,048 parities has the standard deviation 0.022. That of an honest group is about 0.3.
	const maxLiarBias, minHonestBias = 0.126, 0.25
	for _, liar := range liars {
		if bias := r.computeMeanBias(func(group referenceGroup) bool { return group.hasMember(liar) }); math.Abs(bias) > maxLiarBias {
			n.t.Errorf("the parities of the groups of %s have the bias %.3f, expected at most %g", liar, bias, maxLiarBias)
		}
	}
	bias := r.computeMeanBias(func(group referenceGroup) bool { return !group.hasMember(liars...) })
	if n.t.Logf("the parities of the honest groups have the bias %.3f", bias); bias < minHonestBias {
		n.t.Errorf("that bias is below %g", minHonestBias)
	}
}

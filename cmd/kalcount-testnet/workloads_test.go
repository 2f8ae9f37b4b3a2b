package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

var (
	runsExamples     = flag.Bool("examples", false, "run the fault workloads of examples/workloads")
	firstSeed        = flag.Uint64("first-seed", 0, "seed of the first random workload")
	seedCount        = flag.Uint64("seeds", 0, "number of random workloads")
	randomRoundCount = flag.Int("rounds", 4, "rounds of each random workload")
)

func TestExampleFaultWorkloads(t *testing.T) {
	if !*runsExamples {
		t.Skip("needs -examples and many cores")
	}
	for _, name := range []string{
		"collector-faults", "corrupt-messages", "faults-tour", "intake-faults", "node-faults-tour", "overlapping-faults", "restarts-with-history", "suspended-faults",
	} {
		t.Run(name, func(t *testing.T) {
			if name != "corrupt-messages" { // It can take over 8,000 threads.
				t.Parallel()
			}
			runExample(t, name)
		})
	}
}

func runExample(t *testing.T, name string) []oracle.RoundSummary {
	text, err := os.ReadFile(filepath.Join("..", "..", "examples", "workloads", name+".toml"))
	assert.RequireNoError(t, err)
	return runKeepingFailures(t, text)
}

func TestRandomWorkloads(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			runKeepingFailures(t, generateWorkload(seed, *randomRoundCount))
		})
	}
}

// runKeepingFailures keeps the workload file and the nodes' logs if the run fails.
func runKeepingFailures(t *testing.T, text []byte) []oracle.RoundSummary {
	directory, err := os.MkdirTemp("", "kalcount-workload-")
	assert.RequireNoError(t, err)
	path := filepath.Join(directory, "workload.toml")
	assert.RequireNoError(t, os.WriteFile(path, text, 0o600))
	if output, err := executeCommand(t.Context(), "run", "--workload", path, "--output-dir", directory); err != nil {
		t.Fatalf("%v\nfiles are in %s\n%s", err, directory, output)
	}
	rounds := readSummary(t, directory).Rounds
	t.Logf("rounds=%d faults=%d", len(rounds), strings.Count(string(text), "action = "))
	assert.RequireNoError(t, os.RemoveAll(directory))
	return rounds
}

// generateWorkload draws, for each round, faults on collectors and on four relays or sources, and expects every round
// to publish. With an odd seed, one node of every replicated collector fails in any way. With an even seed, collectors
// have one node, and the tally and one keeper fail, which keeps its disk.
func generateWorkload(seed uint64, roundCount int) []byte {
	const relayCount, keeperCount, relayFaultCount = 120, 3, 4
	random := rand.New(rand.NewPCG(seed, 0))
	isReplicated := seed%2 == 1
	tallyNodeCount, keeperNodeCount := 1, 1
	if isReplicated {
		tallyNodeCount, keeperNodeCount = 3+random.IntN(3), 3
	}
	text := fmt.Appendf(nil, `seed = %d
rounds = %d
round_duration = "24s"
report_grace = "8s"
publish_timeout = "40s"
traffic = { events_per_round = 300_000, clients = 10_000 }
[network]
relays = %d
keepers = %d
tally_nodes = %d
keeper_nodes = %d
guard_fraction = 0.6
exit_fraction = 0.5
relays_per_process = 20
`, seed, roundCount, relayCount, keeperCount, tallyNodeCount, keeperNodeCount)
	if seed%4 == 2 {
		text = append(text, "max_held_connections = 1\n"...)
	}
	sourceActions := []string{"kill", "stop", "pause", "partition", "replay"}
	diskKeepingActions := slices.Concat(sourceActions, []string{"corrupt_message", "corrupt_message", "disk_full", "fsync_error"})
	allActions := slices.Concat(diskKeepingActions, []string{"wipe", "wipe", "rollback", "corrupt"})
	for round := 1; round <= roundCount; round++ {
		addFault := func(target string, index, nodeCount int, actions []string) {
			// A fault begins 15 s to 32 s into the round, and ends at least 3 s before the next round's. A third of
			// those on collectors land at a failpoint of the closing round.
			phase, offset := "counting", fmt.Sprintf("offset = \"%.3fs\"\n", 15+17*random.Float64())
			if nodeCount == 0 {
				offset = fmt.Sprintf("offset = \"%.3fs\"\n", 24-random.Float64()*[]float64{2, 19, 19}[random.IntN(3)])
			} else if random.IntN(3) == 0 {
				phase, offset = []string{"reporting", "voting", "releasing"}[random.IntN(3)], ""
			}
			action := actions[random.IntN(len(actions))]
			text = fmt.Appendf(text, "[[faults]]\nround = %d\nphase = %q\n%starget = %q\nindexes = [%d]\naction = %q\n", round, phase, offset, target, index, action)
			if nodeCount > 1 {
				text = fmt.Appendf(text, "nodes = [%d]\n", random.IntN(nodeCount))
			}
			if nodeCount > 1 && action == "partition" {
				text = append(text, []string{"", "direction = \"inbound\"\n", "direction = \"outbound\"\n"}[random.IntN(3)]...)
			}
			if action != "replay" {
				text = fmt.Appendf(text, "duration = \"%.3fs\"\n", 0.5+3*random.Float64())
			}
		}
		addFault("tally", 0, tallyNodeCount, allActions)
		if isReplicated {
			for index := range keeperCount {
				addFault("keeper", index, keeperNodeCount, allActions)
			}
		} else {
			addFault("keeper", random.IntN(keeperCount), 1, diskKeepingActions)
		}
		firstRelay := (round - 1) * relayFaultCount % relayCount
		addFault("source", firstRelay, 0, sourceActions)
		for index := firstRelay + 1; index < firstRelay+relayFaultCount; index++ {
			addFault("relay", index, 0, allActions)
		}
		text = fmt.Appendf(text, "[[expect]]\nround = %d\noutcome = \"published\"\n", round)
	}
	return text
}

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/tests/harness"
)

// largeWorkload can take over 8,000 threads, so it runs alone.
const largeWorkload = "corrupt-messages"

// faultWorkloads are files of examples/workloads.
var faultWorkloads = []string{
	"checkpoint-faults", "collector-faults", largeWorkload, "faults-tour", "intake-faults", "restarts-with-history", "suspended-faults",
}

// TestWorkloads runs faultWorkloads and one random workload per seed with `kalcount-testnet run`, whose oracle
// judges them. Each runs with held and with suspended connections.
func TestWorkloads(t *testing.T) {
	if !*isExtended {
		t.Skip("needs -extended and many cores")
	}
	workloads := map[string]string{}
	for _, name := range faultWorkloads {
		content, err := os.ReadFile(filepath.Join("..", "..", "examples", "workloads", name+".toml"))
		requireNoError(t, err)
		workloads[name] = string(content)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		workloads[fmt.Sprint("seed_", seed)] = generateWorkload(seed, *randomRoundCount)
	}
	const suspension = heldConnectionsKey + " = 1\n"
	for name, text := range workloads {
		held := strings.Replace(text, suspension, "", 1)
		suspended := strings.Replace(held, "[network]\n", "[network]\n"+suspension, 1)
		for suffix, variant := range map[string]string{"": held, "_suspended": suspended} {
			t.Run(name+suffix, func(t *testing.T) {
				if name != largeWorkload {
					t.Parallel()
				}
				runWorkload(t, variant)
			})
		}
	}
}

// runWorkload keeps the workload file and the nodes' logs if the run fails.
func runWorkload(t *testing.T, text string) {
	directory, err := os.MkdirTemp("", "kalcount-workload-")
	requireNoError(t, err)
	workloadFile := filepath.Join(directory, "workload.toml")
	requireNoError(t, os.WriteFile(workloadFile, []byte(text), 0o600))
	outputDirectory := filepath.Join(directory, "output")
	output, runError := exec.Command(harness.GetBinaries(t).Testnet, "run", "--workload", workloadFile, "--output-dir", outputDirectory).CombinedOutput()
	if summary, err := os.ReadFile(filepath.Join(outputDirectory, "summary.json")); err == nil {
		countMatches := func(pattern string) int { return strings.Count(string(summary), pattern) }
		t.Logf("rounds=%d published=%d faults=%d wrong_totals=%d",
			countMatches(`"state":`), countMatches(`"state": "published"`), strings.Count(text, "action = "), countMatches(`"exact": false`))
	}
	if runError != nil {
		t.Fatalf("kalcount-testnet run: %v; its files are in %s\n%s", runError, directory, output)
	}
	requireNoError(t, os.RemoveAll(directory))
}

// generateWorkload draws, for each round, short faults on the tally, on one keeper and on four relays or sources.
// No keeper loses its disk, so every round must publish. The relays of an odd seed have checkpoint_interval.
func generateWorkload(seed uint64, roundCount int) string {
	const relayCount, keeperCount, relayFaultCount = 120, 4, 4
	random := rand.New(rand.NewPCG(seed, 0))
	text := fmt.Appendf(nil, `name = "seed_%[1]d"
seed = %[1]d
rounds = %[2]d
round_duration = "24s"
report_grace = "8s"
publish_timeout = "40s"
[traffic]
events_per_round = 300_000
clients = 10_000
[network]
relays = %[3]d
keepers = %[4]d
relays_per_process = 20
`, seed, roundCount, relayCount, keeperCount)
	if seed%2 == 1 {
		text = append(text, "checkpoint_interval = \"2s\"\n"...)
	}
	sourceActions := []string{"kill", "stop", "pause", "partition", "replay"}
	keeperActions := slices.Concat(sourceActions, []string{"corrupt_message", "corrupt_message", "disk_full", "fsync_error"})
	allActions := slices.Concat(keeperActions, []string{"wipe", "rollback", "corrupt"})
	for round := 1; round <= roundCount; round++ {
		addFault := func(target string, index int, actions []string) {
			// A fault begins 5 s to 24 s into the round, a third of them in its last 2 s, and ends before the next round's.
			offsetSeconds := 24 - random.Float64()*[]float64{2, 19, 19}[random.IntN(3)]
			action := actions[random.IntN(len(actions))]
			text = fmt.Appendf(text, "[[faults]]\nround = %d\nphase = \"counting\"\noffset = \"%.3fs\"\ntarget = %q\naction = %q\n", round, offsetSeconds, target, action)
			if target != "tally" {
				text = fmt.Appendf(text, "indexes = [%d]\n", index)
			}
			if action != "replay" {
				text = fmt.Appendf(text, "duration = \"%.3fs\"\n", 0.5+3*random.Float64())
			}
		}
		addFault("tally", 0, allActions)
		addFault("keeper", random.IntN(keeperCount), keeperActions)
		firstRelay := (round - 1) * relayFaultCount % relayCount
		addFault("source", firstRelay, sourceActions)
		for index := firstRelay + 1; index < firstRelay+relayFaultCount; index++ {
			addFault("relay", index, allActions)
		}
		text = fmt.Appendf(text, "[[expect]]\nround = %d\noutcome = \"published\"\n", round)
	}
	return string(text)
}

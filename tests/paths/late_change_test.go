package paths_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

// lateChange is a deployment whose operators hold a successor that none of the old collectors has installed.
// keeper-c, which replaces keeper-b in it, has installed it and runs.
type lateChange struct {
	*deployment
	// joining holds keeper-c, until the operators give up the change.
	joining []*node
	// start is that of the successor.
	start time.Time
	// results holds the first download of each round's result, by round ID.
	results map[string][]byte
}

// startLateChange writes the successor to proposed.toml, and with every endorsement to next.toml.
func startLateChange(t *testing.T) *lateChange {
	c := &lateChange{deployment: newDeployment(t), results: map[string][]byte{}}
	c.createSmallNetwork()
	c.joining = []*node{c.CreateCollector("keeper", "keeper-c")}
	c.startNetwork()
	// The successor's start counts from the proposal, and must leave time for a result however long the nodes took to start.
	c.waitForFirstRound()
	c.start = c.proposeSuccessor("--rounds-ahead", "6", "--remove", "keeper-b", "--add", c.joining[0].GetEntryFile())
	c.WriteFile("proposed.toml", c.ReadFile("next.toml"))
	c.signSuccessor("next.toml")
	c.InstallFiles("next.toml", c.joining...)
	c.StartNodes(c.joining...)
	return c
}

// signSuccessor adds every endorsement to a file. The command would install it, and at the tally needs running keepers.
func (c *lateChange) signSuccessor(name string) {
	generations, err := config.ParseNetwork(name, []byte(c.ReadFile(name)))
	assert.RequireNoError(c.T, err)
	for _, collector := range c.listEndorsers() {
		key, err := config.LoadKey(filepath.Join(filepath.Dir(collector.GetConfigFile()), "identity.key"))
		assert.RequireNoError(c.T, err)
		generations[1].Endorsements[generations[0].FindCollector(key.Public())] = generations[1].Endorse(key)
	}
	text, err := config.EncodeNetwork(generations)
	assert.RequireNoError(c.T, err)
	c.WriteFile(name, string(text))
}

func (c *lateChange) listEndorsers() []*node { return append(slices.Clone(c.Keepers), c.Tally) }

// copyNetworkFile overwrites the nodes' installed file as cp does, with none of the checks of network install.
func (c *lateChange) copyNetworkFile(name string, nodes ...*node) {
	for _, n := range nodes {
		c.WriteFile(filepath.Join(n.Name, "network.toml"), c.ReadFile(name))
	}
}

// waitForOldRound waits until each old collector lists the successor's first round, which belongs to the old
// generation, in one of states. It then records the results so far.
func (c *lateChange) waitForOldRound(states ...string) {
	c.T.Helper()
	for _, collector := range c.ListCollectors() {
		_, err := collector.WaitForRoundState(waitTimeout, api.FormatRoundID(c.start), states...)
		assert.RequireNoError(c.T, err)
	}
	c.checkResults(c.ListCollectors()...)
	if len(c.results) == 0 {
		c.T.Fatalf("no round before %s is published", c.start)
	}
}

// stopJoiningKeeper ends keeper-c, which cannot catch up while the others stay in the old generation.
func (c *lateChange) stopJoiningKeeper() {
	c.StopNodes(c.joining...)
	c.joining = nil
}

func (c *lateChange) restartAfterKill(nodes ...*node) {
	c.T.Helper()
	for _, n := range nodes {
		n.Process.Kill()
	}
	c.StartNodes(nodes...)
}

// describeWithClockAhead runs the tally with a clock that is offset ahead, until the keepers have the successor's
// first round. Only the test network's binary can offset a node's clock.
func (c *lateChange) describeWithClockAhead(offset time.Duration) {
	c.T.Helper()
	c.StopNodes(c.Tally)
	command := exec.Command(harness.GetBinaries(c.T).Testnet)
	command.Env = append(os.Environ(), control.NodeVariable+"=1")
	input, err := command.StdinPipe()
	assert.RequireNoError(c.T, err)
	c.Tally.Process = c.StartCommand(c.Tally.Name, command)
	assert.RequireNoError(c.T, json.NewEncoder(input).Encode(control.Command{
		Nodes: &control.NodeSpec{ConfigPaths: []string{c.Tally.GetConfigFile()}}, Conditions: &control.Conditions{ClockOffset: offset},
	}))
	for _, keeper := range c.Keepers {
		_, err := keeper.WaitForRoundState(waitTimeout, api.FormatRoundID(c.start), "scheduled")
		assert.RequireNoError(c.T, err)
	}
	c.restartAfterKill(c.Tally)
	c.waitForOldRound("scheduled")
}

// checkResults downloads every result that collectors list. Each must equal the first download of its round, verify
// with the old or the new network file, and have the total of its included relays.
func (c *lateChange) checkResults(collectors ...*node) {
	c.T.Helper()
	for _, collector := range collectors {
		var rounds []api.Round
		c.WaitUntil(collector.Name+" lists its rounds", func() bool {
			var err error
			rounds, err = api.FetchRounds(collector.URL)
			return err == nil
		})
		for _, round := range rounds {
			if round.State == "published" {
				c.checkResult(collector, round)
			} else if round.State == "aborted" && c.results[round.ID] != nil {
				c.T.Errorf("%s lists round %s as aborted, but it has a result", collector.Name, round.ID)
			}
		}
	}
}

func (c *lateChange) checkResult(collector *node, round api.Round) {
	c.T.Helper()
	result := []byte(c.fetchPage(collector, "/v1/rounds/"+round.ID+"/result"))
	if first := c.results[round.ID]; first != nil {
		if !bytes.Equal(first, result) {
			c.T.Errorf("%s serves a second result of round %s", collector.Name, round.ID)
		}
		return
	}
	c.results[round.ID] = result
	c.WriteFile("round.result", string(result))
	if output, isValid := c.RunUnchecked("verify", "--network", "next.toml", "round.result"); !isValid && round.Start.Before(c.start) {
		c.T.Errorf("round %s precedes the successor, but does not verify with next.toml: %s", round.ID, output)
	} else if !isValid {
		c.RunKalcount("verify", "--network", "network.toml", "round.result")
	}
	totals, err := api.FetchTotals(collector.URL, round.ID)
	assert.RequireNoError(c.T, err)
	c.expectValue(totals, "exit_bytes", "", c.sumSentBytes(round.Start, totals.Included), eventBytes)
}

// checkRecovery kills and restarts every collector. It requires a later round with every relay, and that the
// collectors of both generations still serve every result.
func (c *lateChange) checkRecovery() {
	c.T.Helper()
	collectors := append(c.ListCollectors(), c.joining...)
	c.checkResults(collectors...)
	c.restartAfterKill(collectors...)
	// The next round and the one after it may have been described already.
	later := slices.MaxFunc([]time.Time{c.start, findNextStart(time.Now())}, time.Time.Compare).Add(2 * roundDuration)
	for _, collector := range []*node{c.Tally, c.Keepers[0]} {
		if round := c.waitForOutcome(collector, later); round.State != "published" {
			c.T.Fatalf("round %s is %s at %s (%s), expected published", round.ID, round.State, collector.Name, round.Reason)
		}
	}
	totals, err := api.FetchTotals(c.Tally.URL, api.FormatRoundID(later))
	if err != nil || len(totals.Included) != len(c.Relays) {
		c.T.Errorf("round %s includes %q (error %v), expected every relay", totals.Round, totals.Included, err)
	}
	for roundID, first := range c.results {
		for _, collector := range []*node{c.Tally, c.Keepers[0]} {
			if c.fetchPage(collector, "/v1/rounds/"+roundID+"/result") != string(first) {
				c.T.Errorf("%s serves a second result of round %s", collector.Name, roundID)
			}
		}
	}
	c.checkResults(collectors...)
	c.StopNodes(collectors...)
}

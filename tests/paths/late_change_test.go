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
	c.joining = []*node{c.createCollector("keeper", "keeper-c")}
	c.installFiles("network.toml", c.listCollectors()...)
	c.start = c.proposeSuccessor("--rounds-ahead", "6", "--remove", "keeper-b", "--add", c.joining[0].getEntryFile())
	c.writeFile("proposed.toml", c.readFile("next.toml"))
	c.signSuccessor("next.toml")
	c.installFiles("next.toml", c.joining...)
	c.startNodes(c.listCollectors()...)
	c.startNodes(c.joining...)
	c.startRelays(c.relays...)
	return c
}

// signSuccessor adds every endorsement to a file. The command would install it, and at the tally needs running keepers.
func (c *lateChange) signSuccessor(name string) {
	chain, err := config.ParseNetwork(name, []byte(c.readFile(name)))
	assert.RequireNoError(c.t, err)
	for _, collector := range c.listEndorsers() {
		key, err := config.LoadKey(filepath.Join(filepath.Dir(collector.GetConfigFile()), "identity.key"))
		assert.RequireNoError(c.t, err)
		chain[1].Endorsements[chain[0].FindCollector(key.Public())] = chain[1].Endorse(key)
	}
	text, err := config.EncodeNetwork(chain)
	assert.RequireNoError(c.t, err)
	c.writeFile(name, string(text))
}

func (c *lateChange) listEndorsers() []*node { return append(slices.Clone(c.keepers), c.tally) }

// copyNetworkFile overwrites the nodes' installed file as cp does, with none of the checks of network install.
func (c *lateChange) copyNetworkFile(name string, nodes ...*node) {
	for _, n := range nodes {
		c.writeFile(filepath.Join(n.Name, "network.toml"), c.readFile(name))
	}
}

// waitForOldRound waits until each old collector lists the successor's first round, which belongs to the old
// generation, in one of states. It then records the results so far.
func (c *lateChange) waitForOldRound(states ...string) {
	c.t.Helper()
	for _, collector := range c.listCollectors() {
		_, err := collector.WaitForRoundState(waitTimeout, api.FormatRoundID(c.start), states...)
		assert.RequireNoError(c.t, err)
	}
	c.checkResults(c.listCollectors()...)
	if len(c.results) == 0 {
		c.t.Fatalf("no round before %s is published", c.start)
	}
}

// stopJoiningKeeper ends keeper-c, which cannot catch up while the others stay in the old generation.
func (c *lateChange) stopJoiningKeeper() {
	c.stopNodes(c.joining...)
	c.joining = nil
}

func (c *lateChange) restartAfterKill(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		n.process.Kill()
	}
	c.startNodes(nodes...)
}

// describeWithClockAhead runs the tally with a clock that is offset ahead, until the keepers have the successor's
// first round. Only the test network's binary can offset a node's clock.
func (c *lateChange) describeWithClockAhead(offset time.Duration) {
	c.t.Helper()
	c.stopNodes(c.tally)
	command := exec.Command(harness.GetBinaries(c.t).Testnet)
	command.Env = append(os.Environ(), control.NodeVariable+"=1")
	input, err := command.StdinPipe()
	assert.RequireNoError(c.t, err)
	c.tally.process = c.startCommand(c.tally.Name, command)
	assert.RequireNoError(c.t, json.NewEncoder(input).Encode(control.Command{
		Nodes: &control.NodeSpec{ConfigPaths: []string{c.tally.GetConfigFile()}}, Conditions: &control.Conditions{ClockOffset: offset},
	}))
	for _, keeper := range c.keepers {
		_, err := keeper.WaitForRoundState(waitTimeout, api.FormatRoundID(c.start), "scheduled")
		assert.RequireNoError(c.t, err)
	}
	c.restartAfterKill(c.tally)
	c.waitForOldRound("scheduled")
}

// checkResults downloads every result that collectors list. Each must equal the first download of its round, verify
// with the old or the new network file, and have the total of its included relays.
func (c *lateChange) checkResults(collectors ...*node) {
	c.t.Helper()
	for _, collector := range collectors {
		var rounds []api.Round
		c.waitUntil(collector.Name+" lists its rounds", func() bool {
			var err error
			rounds, err = api.FetchRounds(collector.URL)
			return err == nil
		})
		for _, round := range rounds {
			if round.State == "published" {
				c.checkResult(collector, round)
			} else if round.State == "aborted" && c.results[round.ID] != nil {
				c.t.Errorf("%s lists round %s as aborted, but it has a result", collector.Name, round.ID)
			}
		}
	}
}

func (c *lateChange) checkResult(collector *node, round api.Round) {
	c.t.Helper()
	result := []byte(c.fetchPage(collector, "/v1/rounds/"+round.ID+"/result"))
	if first := c.results[round.ID]; first != nil {
		if !bytes.Equal(first, result) {
			c.t.Errorf("%s serves a second result of round %s", collector.Name, round.ID)
		}
		return
	}
	c.results[round.ID] = result
	c.writeFile("round.result", string(result))
	if output, isValid := c.runUnchecked("verify", "--network", "next.toml", "round.result"); !isValid && round.Start.Before(c.start) {
		c.t.Errorf("round %s precedes the successor, but does not verify with next.toml: %s", round.ID, output)
	} else if !isValid {
		c.run("verify", "--network", "network.toml", "round.result")
	}
	totals, err := api.FetchTotals(collector.URL, round.ID)
	assert.RequireNoError(c.t, err)
	c.expectValue(totals, "exit_bytes", "", c.sumSentBytes(round.Start, totals.Included), eventBytes)
}

// checkRecovery kills and restarts every collector. It requires a later round with every relay, and that the
// collectors of both generations still serve every result.
func (c *lateChange) checkRecovery() {
	c.t.Helper()
	collectors := append(c.listCollectors(), c.joining...)
	c.checkResults(collectors...)
	c.restartAfterKill(collectors...)
	// The next round and the one after it may have been described already.
	later := slices.MaxFunc([]time.Time{c.start, findNextStart(time.Now())}, time.Time.Compare).Add(2 * roundDuration)
	for _, collector := range []*node{c.tally, c.keepers[0]} {
		if round := c.waitForOutcome(collector, later); round.State != "published" {
			c.t.Fatalf("round %s is %s at %s (%s), expected published", round.ID, round.State, collector.Name, round.Reason)
		}
	}
	totals, err := api.FetchTotals(c.tally.URL, api.FormatRoundID(later))
	if err != nil || len(totals.Included) != len(c.relays) {
		c.t.Errorf("round %s includes %q (error %v), expected every relay", totals.Round, totals.Included, err)
	}
	for roundID, first := range c.results {
		for _, collector := range []*node{c.tally, c.keepers[0]} {
			if c.fetchPage(collector, "/v1/rounds/"+roundID+"/result") != string(first) {
				c.t.Errorf("%s serves a second result of round %s", collector.Name, roundID)
			}
		}
	}
	c.checkResults(collectors...)
	c.stopNodes(collectors...)
}

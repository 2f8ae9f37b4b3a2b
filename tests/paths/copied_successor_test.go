package paths_test

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

var isExtended = flag.Bool("extended", false, "run every case of a copied successor; off because each has 8 nodes and takes up to 3 minutes")

func TestSuccessorCopiedOverDescribedRound(t *testing.T) {
	t.Parallel()
	for name, copySuccessor := range map[string]func(*lateChange){
		"all running": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.copyNetworkFile("next.toml", c.ListCollectors()...)
			time.Sleep(time.Until(c.start.Add(time.Second)))
		},
		"all stopped": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.StopNodes(c.ListCollectors()...)
			c.copyNetworkFile("next.toml", c.ListCollectors()...)
			c.StartNodes(c.ListCollectors()...)
		},
		"a keeper first":  func(c *lateChange) { c.copyInTwoSteps(c.Keepers[0]) },
		"the tally first": func(c *lateChange) { c.copyInTwoSteps(c.Tally) },
		"while counting": func(c *lateChange) {
			c.waitForOldRound("counting")
			c.copyNetworkFile("next.toml", c.ListCollectors()...)
			time.Sleep(time.Until(c.start.Add(2 * roundDuration)))
		},
		"withdrawn by a keeper": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.copyNetworkFile("proposed.toml", c.Keepers[0])
			c.restartAfterKill(c.Keepers[0])
			c.RunAt(c.Keepers[0], "network", "install", "network.toml")
			c.stopJoiningKeeper()
		},
		"unendorsed": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.copyNetworkFile("proposed.toml", c.ListNodes()...)
		},
		"endorsed after the copy": func(c *lateChange) {
			c.expectRefusalWithClockAhead()
			c.copyNetworkFile("proposed.toml", c.ListCollectors()...)
			for _, collector := range c.listEndorsers() {
				c.RunAt(collector, "network", "endorse", "proposed.toml")
			}
		},
		"the tally's disk lost": func(c *lateChange) { c.copyToEmptyDisk(c.Tally) },
		"a keeper's disk lost":  func(c *lateChange) { c.copyToEmptyDisk(c.Keepers[0]) },
		"keepers at the vote":   (*lateChange).copyAtVote,
		"after the result":      (*lateChange).restoreAfterRefusal,
		"tally clock ahead": func(c *lateChange) {
			c.expectRefusalWithClockAhead()
			c.copyNetworkFile("next.toml", c.ListCollectors()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !*isExtended && name != "all stopped" && name != "tally clock ahead" {
				t.Skip("needs -extended")
			}
			c := startLateChange(t)
			copySuccessor(c)
			c.checkRecovery()
		})
	}
}

// copyInTwoSteps copies the successor to first before its start, and to the other collectors after the report
// deadline of its first round.
func (c *lateChange) copyInTwoSteps(first *node) {
	c.waitForOldRound("scheduled")
	c.copyNetworkFile("next.toml", first)
	c.restartAfterKill(first)
	time.Sleep(time.Until(c.start.Add(2 * roundDuration)))
	c.checkResults(c.ListCollectors()...)
	c.copyNetworkFile("next.toml", c.ListCollectors()...)
}

// expectRefusalWithClockAhead checks that no collector endorses a successor whose first round a tally with a fast
// clock has described over two rounds ahead.
func (c *lateChange) expectRefusalWithClockAhead() {
	c.T.Helper()
	time.Sleep(time.Until(c.start.Add(-3*roundDuration + time.Second)))
	c.describeWithClockAhead(2 * roundDuration)
	for _, collector := range c.ListCollectors() {
		c.expectFailure("already belongs to its predecessor", "network", "endorse", "--config", collector.GetConfigFile(), "proposed.toml")
		if c.ReadFile(filepath.Join(collector.Name, "network.toml")) != c.ReadFile("network.toml") {
			c.T.Errorf("the refused endorsement has changed the network file of %s", collector.Name)
		}
	}
}

// restoreAfterRefusal copies the successor over a published round. A running collector must keep publishing in the
// old generation, and a stopped one must refuse to start until the previous file is restored.
func (c *lateChange) restoreAfterRefusal() {
	c.waitForOldRound("published")
	c.copyNetworkFile("next.toml", c.ListCollectors()...)
	for _, collector := range c.ListCollectors() {
		c.WaitForStatus(collector, false, "settings_invalid")
	}
	c.checkRound(c.Tally, findNextStart(time.Now()), c.Relays)
	for _, collector := range c.ListCollectors() {
		c.StopNodes(collector)
		refused := c.StartProcess(collector.Name, c.GetCommandLine(collector)...)
		if !refused.WaitForExit(waitTimeout) {
			c.T.Fatalf("%s runs with a file that would take over a published round", collector.Name)
		}
		c.copyNetworkFile("network.toml", collector)
		c.StartNodes(collector)
	}
	c.stopJoiningKeeper()
}

// copyToEmptyDisk starts collector with the successor and no state, after the old generation has published the
// successor's first round. It restores the previous file a round later.
func (c *lateChange) copyToEmptyDisk(collector *node) {
	c.waitForOldRound("published")
	collector.Process.Kill()
	assert.RequireNoError(c.T, collector.Wipe())
	c.copyNetworkFile("proposed.toml", collector)
	c.StartNodes(collector)
	time.Sleep(roundDuration)
	c.copyNetworkFile("network.toml", collector)
	c.restartAfterKill(collector)
	c.stopJoiningKeeper()
}

// copyAtVote kills the keepers during the vote on the successor's first round and starts them with the successor,
// which each may accept or refuse. It restores the previous file a round later.
func (c *lateChange) copyAtVote() {
	c.waitForOldRound("closing")
	time.Sleep(time.Until(c.start.Add(roundDuration + reportGrace + 20*time.Millisecond)))
	for _, keeper := range c.Keepers {
		keeper.Process.Kill()
	}
	c.copyNetworkFile("proposed.toml", c.Keepers...)
	for _, keeper := range c.Keepers {
		keeper.Process = c.StartProcess(keeper.Name, c.GetCommandLine(keeper)...)
	}
	time.Sleep(roundDuration)
	c.copyNetworkFile("network.toml", c.Keepers...)
	c.restartAfterKill(c.Keepers...)
	c.stopJoiningKeeper()
}

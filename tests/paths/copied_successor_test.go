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
			c.copyNetworkFile("next.toml", c.listCollectors()...)
			time.Sleep(time.Until(c.start.Add(time.Second)))
		},
		"all stopped": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.stopNodes(c.listCollectors()...)
			c.copyNetworkFile("next.toml", c.listCollectors()...)
			c.startNodes(c.listCollectors()...)
		},
		"a keeper first":  func(c *lateChange) { c.copyInTwoSteps(c.keepers[0]) },
		"the tally first": func(c *lateChange) { c.copyInTwoSteps(c.tally) },
		"while counting": func(c *lateChange) {
			c.waitForOldRound("counting")
			c.copyNetworkFile("next.toml", c.listCollectors()...)
			time.Sleep(time.Until(c.start.Add(2 * roundDuration)))
		},
		"withdrawn by a keeper": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.copyNetworkFile("proposed.toml", c.keepers[0])
			c.restartAfterKill(c.keepers[0])
			c.runAt(c.keepers[0], "network", "install", "network.toml")
			c.stopJoiningKeeper()
		},
		"unendorsed": func(c *lateChange) {
			c.waitForOldRound("scheduled")
			c.copyNetworkFile("proposed.toml", c.listNodes()...)
		},
		"endorsed after the copy": func(c *lateChange) {
			c.expectRefusalWithClockAhead()
			c.copyNetworkFile("proposed.toml", c.listCollectors()...)
			for _, collector := range c.listEndorsers() {
				c.runAt(collector, "network", "endorse", "proposed.toml")
			}
		},
		"the tally's disk lost": func(c *lateChange) { c.copyToEmptyDisk(c.tally) },
		"a keeper's disk lost":  func(c *lateChange) { c.copyToEmptyDisk(c.keepers[0]) },
		"keepers at the vote":   (*lateChange).copyAtVote,
		"after the result":      (*lateChange).restoreAfterRefusal,
		"tally clock ahead": func(c *lateChange) {
			c.expectRefusalWithClockAhead()
			c.copyNetworkFile("next.toml", c.listCollectors()...)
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
	c.checkResults(c.listCollectors()...)
	c.copyNetworkFile("next.toml", c.listCollectors()...)
}

// expectRefusalWithClockAhead checks that no collector endorses a successor whose first round a tally with a fast
// clock has described over two rounds ahead.
func (c *lateChange) expectRefusalWithClockAhead() {
	c.t.Helper()
	time.Sleep(time.Until(c.start.Add(-3*roundDuration + time.Second)))
	c.describeWithClockAhead(2 * roundDuration)
	for _, collector := range c.listCollectors() {
		c.expectFailure("already belongs to its predecessor", "network", "endorse", "--config", collector.GetConfigFile(), "proposed.toml")
		if c.readFile(filepath.Join(collector.Name, "network.toml")) != c.readFile("network.toml") {
			c.t.Errorf("the refused endorsement has changed the network file of %s", collector.Name)
		}
	}
}

// restoreAfterRefusal copies the successor over a published round. A running collector must keep publishing in the
// old generation, and a stopped one must refuse to start until the previous file is restored.
func (c *lateChange) restoreAfterRefusal() {
	c.waitForOldRound("published")
	c.copyNetworkFile("next.toml", c.listCollectors()...)
	for _, collector := range c.listCollectors() {
		c.waitForStatus(collector, false, "settings_invalid")
	}
	c.checkRound(c.tally, findNextStart(time.Now()), c.relays)
	for _, collector := range c.listCollectors() {
		c.stopNodes(collector)
		refused := c.startProcess(collector.Name, c.getCommandLine(collector)...)
		if !refused.WaitForExit(waitTimeout) {
			c.t.Fatalf("%s runs with a file that would take over a published round", collector.Name)
		}
		c.copyNetworkFile("network.toml", collector)
		c.startNodes(collector)
	}
	c.stopJoiningKeeper()
}

// copyToEmptyDisk starts collector with the successor and no state, after the old generation has published the
// successor's first round. It restores the previous file a round later.
func (c *lateChange) copyToEmptyDisk(collector *node) {
	c.waitForOldRound("published")
	collector.process.Kill()
	assert.RequireNoError(c.t, collector.Wipe())
	c.copyNetworkFile("proposed.toml", collector)
	c.startNodes(collector)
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
	for _, keeper := range c.keepers {
		keeper.process.Kill()
	}
	c.copyNetworkFile("proposed.toml", c.keepers...)
	for _, keeper := range c.keepers {
		keeper.process = c.startProcess(keeper.Name, c.getCommandLine(keeper)...)
	}
	time.Sleep(roundDuration)
	c.copyNetworkFile("network.toml", c.keepers...)
	c.restartAfterKill(c.keepers...)
	c.stopJoiningKeeper()
}

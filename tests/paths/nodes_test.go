package paths_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// createSibling runs kalcount node with the given arguments beside existing, for a node on a new host.
func (d *deployment) createSibling(existing *node, name string, arguments ...string) *node {
	d.T.Helper()
	n, flags := d.NewCollectorNode(existing.Role, name)
	expectText(d.T, d.RunAt(existing, slices.Concat([]string{"node"}, arguments, flags)...), "kalcount "+n.Role+" --config "+n.GetConfigFile())
	return n
}

// addNodes follows the runbook until the running collector of first has nodeCount nodes, and returns them by index.
func (d *deployment) addNodes(first *node, nodeCount int) []*node {
	d.T.Helper()
	nodes := []*node{first}
	for len(nodes) < nodeCount {
		nodes = append(nodes, d.createSibling(first, fmt.Sprint(first.Name, "-", len(nodes)), "add"))
		d.StartNodes(nodes[len(nodes)-1])
	}
	return nodes
}

func (d *deployment) waitForAllNodes(nodes ...*node) {
	d.T.Helper()
	for _, n := range nodes {
		d.WaitForStatus(n, true, fmt.Sprintf("%d of %[1]d answer\n  Node 0", len(nodes)))
	}
}

// destroyNode kills n and deletes its directory.
func (d *deployment) destroyNode(n *node) {
	d.T.Helper()
	n.Process.Kill()
	assert.RequireNoError(d.T, os.RemoveAll(n.Directory))
}

// sleepIntoRound returns shortly after start.
func sleepIntoRound(start time.Time) { time.Sleep(time.Until(start.Add(time.Second))) }

func TestNodesAreAddedToRunningCollectorsAndTheFirstIsThenReplaced(t *testing.T) {
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	sleepIntoRound(first)
	collectors := [][]*node{d.addNodes(d.Tally, 4), d.addNodes(d.Keepers[0], 3)}
	d.expectFailure("the limit for a keeper", "node", "add", "--config", d.Keepers[0].GetConfigFile(), "--dir", "fourth", "--address", "127.0.0.99:7300")
	for _, nodes := range collectors {
		d.waitForAllNodes(nodes...)
		d.expectFailure("is running: stop it first", "node", "replace", "--config", nodes[1].GetConfigFile(), "--index", "0", "--dir", "refused")
	}

	// The network file of every other organization lists only the nodes that are destroyed here.
	replicated := findFirstUndescribedRound()
	d.checkRounds(d.Tally, first, replicated.Add(-roundDuration))
	for _, nodes := range collectors {
		d.destroyNode(nodes[0])
	}
	for _, nodes := range collectors {
		answerCount := fmt.Sprintf("%d of %d answer", len(nodes)-1, len(nodes))
		d.WaitForStatus(nodes[1], false, "Problem (redundancy_lost)", "kalcount node replace", answerCount)
		d.expectProblem(nodes[1], "redundancy_lost")
		nodes[0] = d.createSibling(nodes[1], nodes[0].Name+"-new", "replace", "--index", "0")
		d.StartNodes(nodes[0])
	}
	for _, nodes := range collectors {
		d.waitForAllNodes(nodes...)
	}

	for _, nodes := range collectors {
		d.destroyNode(nodes[1])
	}
	last := findNextStart(time.Now())
	for _, nodes := range collectors {
		d.checkRounds(nodes[0], first, last)
	}

	d.RunAt(d.Keepers[1], "network", "export", "--output", "current.toml")
	d.WriteFile("network.toml", d.ReadFile("current.toml"))
	newRelay := d.CreateRelays("erin")[0]
	d.StartNodes(newRelay)
	d.WaitForStatus(newRelay, true, "waiting until every collector has approved a roster")
}

func TestKeeperIsRestoredFromABackupThatPrecedesItsGrowth(t *testing.T) {
	d := startSmallDeployment(t)
	d.waitForFirstRound()
	keeper := d.Keepers[0]
	d.RunAt(keeper, "backup", "--output", "single.tar.gz")
	nodes := d.addNodes(keeper, 3)
	d.waitForAllNodes(nodes...)
	d.replaceDisk(keeper, "single.tar.gz")
	d.WaitForStatus(keeper, false, "restore it with --sibling", nodes[2].ListenAddress)

	d.destroyNode(keeper)
	d.RunKalcount("restore", "--dir", keeper.Directory, "--sibling", nodes[1].ListenAddress, "--sibling", nodes[2].ListenAddress, "single.tar.gz")
	d.StartNodes(keeper)
	d.waitForAllNodes(nodes...)
	next := findFirstUndescribedRound()
	d.checkRounds(keeper, next, next)
}

// startReplicatedDeployment sets up a network whose file lists three addresses for the tally and for keeper-a.
func startReplicatedDeployment(t *testing.T) (d *deployment, collectors [][]*node) {
	d = newDeployment(t)
	var siblingFlags [][]string
	var siblings []*node
	createReplicated := func(role, name string) *node {
		n, flags := d.NewCollectorNode(role, name)
		for index := 1; index < 3; index++ {
			sibling, ownFlags := d.NewCollectorNode(role, fmt.Sprint(name, "-", index))
			flags = append(flags, "--address", sibling.ListenAddress)
			siblings = append(siblings, sibling)
			siblingFlags = append(siblingFlags, append(ownFlags, "--config", n.GetConfigFile()))
		}
		expectText(t, d.RunKalcount(append([]string{"init", role}, flags...)...), "addresses = [")
		collectors = append(collectors, append([]*node{n}, siblings[len(siblings)-2:]...))
		return n
	}
	d.Tally, d.Keepers = createReplicated("tally", "tally"), []*node{createReplicated("keeper", "keeper-a"), d.CreateCollector("keeper", "keeper-b")}
	d.CreateNetworkFile()
	d.CreateRelays("alice", "bob", "carol", "dave")
	d.WriteFile("measurement.toml", smallMeasurement)
	d.InstallFiles("network.toml", d.ListCollectors()...)
	for _, flags := range siblingFlags {
		d.RunKalcount(append([]string{"node", "add"}, flags...)...)
	}
	d.startInstalledNodes(siblings...)
	return d, collectors
}

func TestWipedAndRestoredNodesRejoinDuringARound(t *testing.T) {
	requireTools(t, "tar")
	d, collectors := startReplicatedDeployment(t)
	first := d.waitForFirstRound()
	sleepIntoRound(first)
	for _, nodes := range collectors {
		d.RunAt(nodes[2], "backup", "--output", nodes[2].Name+".tar.gz")
	}
	d.expectNoRoundKey(collectors[1][2], collectors[1][2].Name+".tar.gz")
	for _, nodes := range collectors {
		nodes[0].Process.Kill()
		assert.RequireNoError(t, nodes[0].Wipe())
		d.StartNodes(nodes[0])
	}
	for _, nodes := range collectors {
		d.waitForAllNodes(nodes...)
	}
	for _, nodes := range collectors {
		d.replaceDisk(nodes[2], nodes[2].Name+".tar.gz")
	}
	for _, nodes := range collectors {
		d.waitForAllNodes(nodes...)
	}
	for _, nodes := range collectors {
		d.destroyNode(nodes[1])
	}
	last := findNextStart(time.Now())
	for _, nodes := range collectors {
		d.checkRounds(nodes[0], first, last)
		d.checkRounds(nodes[2], first, last)
	}
}

func TestApprovalAtOneNodeOutlivesThatNode(t *testing.T) {
	d, collectors := startReplicatedDeployment(t)
	first := d.waitForFirstRound()
	d.WriteFile("next.toml", smallMeasurement+addedStatistic)
	_, digest, _ := strings.Cut(d.RunAt(d.Tally, "approve", "--dry-run", "next.toml"), "\nAfter:")
	_, digest, _ = strings.Cut(digest, "digest ")
	d.approveEverywhere("next.toml")
	for _, nodes := range collectors {
		d.WaitForStatus(nodes[1], true, digest[:12])
		d.WaitForStatus(nodes[2], true, digest[:12])
	}
	for _, nodes := range collectors {
		d.destroyNode(nodes[0])
	}
	firstNew := findFirstUndescribedRound()
	reader := collectors[0][1]
	d.checkRounds(reader, first, firstNew)
	totals := d.fetchVerifiedTotals(reader, firstNew)
	d.expectValue(totals, "exit_bytes_by_port", "443", d.sumSentBytes(firstNew, totals.Included), eventBytes)
}

func TestSuccessorIsEndorsedAtOneNodeOfEachCollector(t *testing.T) {
	d, collectors := startReplicatedDeployment(t)
	d.changeCollectors(d.Keepers[1], d.CreateCollector("keeper", "keeper-c"), "--remove", "keeper-b")
	for _, nodes := range collectors {
		d.waitForAllNodes(nodes...)
	}
	for _, nodes := range collectors {
		d.destroyNode(nodes[0])
	}
	d.checkRound(collectors[0][1], findFirstUndescribedRound(), d.Relays)
}

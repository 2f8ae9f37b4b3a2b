package paths_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// resumeFromDeposit follows the runbooks for a deposit and for a vanished keeper-a, whose addresses are lost with it. It runs no
// command at a relay.
func (d *deployment) resumeFromDeposit(vanished []*node) {
	runTool(d.t, d.directory, "age-keygen", "-o", "age-key.txt")
	publicKey := strings.TrimSpace(runTool(d.t, d.directory, "age-keygen", "-y", "age-key.txt"))
	first := d.waitForFirstRound()
	d.runAt(vanished[0], "backup", "--output", "deposit.age", "--recipient", publicKey)
	d.checkRound(d.tally, first, d.relays)
	for _, n := range vanished {
		d.destroyNode(n)
	}

	restored, flags := d.newCollectorNode("keeper", "keeper-a-restored")
	d.expectFailure("is encrypted", slices.Concat([]string{"restore", "deposit.age"}, flags)...)
	d.run(slices.Concat([]string{"restore", "--identity", "age-key.txt", "deposit.age"}, flags)...)
	d.startNodes(restored)
	restoredNodes := []*node{restored}
	for index := 1; index < len(vanished); index++ {
		sibling := d.createSibling(restored, fmt.Sprint(restored.Name, "-", index), "replace", "--index", strconv.Itoa(index))
		d.startNodes(sibling)
		restoredNodes = append(restoredNodes, sibling)
	}
	d.checkRound(restored, findFirstUndescribedRound(), d.relays)
	d.checkRound(restored, first, d.relays)

	d.keepers[0] = restored
	rekeyed := d.createCollector("keeper", "keeper-a-new", "--name", "keeper-a")
	change := d.proposeSuccessor("--add", rekeyed.getEntryFile())
	for _, collector := range append(slices.Clone(d.keepers), d.tally) {
		d.runAt(collector, "network", "endorse", "next.toml")
	}
	d.installFiles("next.toml", rekeyed)
	d.startNodes(rekeyed)
	d.checkRounds(restored, findNextStart(time.Now()), change.Add(-roundDuration))
	d.stopNodes(restoredNodes...)
	d.writeFile("network.toml", d.readFile("next.toml"))
	d.checkRound(rekeyed, change, d.relays)
}

func TestVanishedKeeperResumesFromItsDeposit(t *testing.T) {
	requireTools(t, "age-keygen")
	d := startSmallDeployment(t)
	d.resumeFromDeposit(d.keepers[:1:1])
}

func TestVanishedKeeperOfThreeNodesResumesFromItsDeposit(t *testing.T) {
	requireTools(t, "age-keygen")
	d, collectors := startReplicatedDeployment(t)
	d.resumeFromDeposit(collectors[1])
}

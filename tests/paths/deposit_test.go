package paths_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
)

// resumeFromDeposit follows the runbooks for a deposit and for a vanished keeper-a, whose addresses are lost with it. It runs no
// command at a relay.
func (d *deployment) resumeFromDeposit(vanished []*node) {
	harness.RunTool(d.T, d.Directory, "age-keygen", "-o", "age-key.txt")
	publicKey := strings.TrimSpace(harness.RunTool(d.T, d.Directory, "age-keygen", "-y", "age-key.txt"))
	first := d.waitForFirstRound()
	d.RunAt(vanished[0], "backup", "--output", "deposit.age", "--recipient", publicKey)
	d.checkRound(d.Tally, first, d.Relays)
	for _, n := range vanished {
		d.destroyNode(n)
	}

	restored, flags := d.NewCollectorNode("keeper", "keeper-a-restored")
	d.expectFailure("is encrypted", slices.Concat([]string{"restore", "deposit.age"}, flags)...)
	d.RunKalcount(slices.Concat([]string{"restore", "--identity", "age-key.txt", "deposit.age"}, flags)...)
	d.StartNodes(restored)
	restoredNodes := []*node{restored}
	for index := 1; index < len(vanished); index++ {
		sibling := d.createSibling(restored, fmt.Sprint(restored.Name, "-", index), "replace", "--index", strconv.Itoa(index))
		d.StartNodes(sibling)
		restoredNodes = append(restoredNodes, sibling)
	}
	d.checkRound(restored, findFirstUndescribedRound(), d.Relays)
	d.checkRound(restored, first, d.Relays)

	d.Keepers[0] = restored
	rekeyed := d.CreateCollector("keeper", "keeper-a-new", "--name", "keeper-a")
	change := d.proposeSuccessor("--add", rekeyed.GetEntryFile())
	for _, collector := range append(slices.Clone(d.Keepers), d.Tally) {
		d.RunAt(collector, "network", "endorse", "next.toml")
	}
	d.InstallFiles("next.toml", rekeyed)
	d.StartNodes(rekeyed)
	d.checkRounds(restored, findNextStart(time.Now()), change.Add(-roundDuration))
	d.StopNodes(restoredNodes...)
	d.WriteFile("network.toml", d.ReadFile("next.toml"))
	d.checkRound(rekeyed, change, d.Relays)
}

func TestVanishedKeeperResumesFromItsDeposit(t *testing.T) {
	requireTools(t, "age-keygen")
	d := startSmallDeployment(t)
	d.resumeFromDeposit(d.Keepers[:1:1])
}

func TestVanishedKeeperOfThreeNodesResumesFromItsDeposit(t *testing.T) {
	requireTools(t, "age-keygen")
	d, collectors := startReplicatedDeployment(t)
	d.resumeFromDeposit(collectors[1])
}

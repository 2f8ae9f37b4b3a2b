package erasure

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

const keeperNodeCount = 3

// wipeAndRejoin wipes a node, waits until it has a share and its worker every secret again, and returns new probes.
// The join refreshes the pieces, so no disk of the node's keeper may hold a former one, not even in an unlinked file.
func (f *fixture) wipeAndRejoin(t *testing.T, probes []*keeperProbe, slot int) []*keeperProbe {
	probes[slot].Kill()
	assert.RequireNoError(t, probes[slot].Wipe())
	assert.RequireNoError(t, probes[slot].Start())
	refreshed := f.probeKeepers(t)
	for index, p := range probes[:keeperNodeCount] {
		disk := captureDisk(t, p.Node)
		if index != slot {
			unlinked, err := io.ReadAll(io.NewSectionReader(p.keyFile, 0, 1<<20))
			assert.RequireNoError(t, err)
			disk = append(disk, region{"the former key file", unlinked})
		}
		expectAbsent(t, "disk of "+p.Name+" after the refresh", disk, p.listSecrets()...)
		expectAbsent(t, "main process of "+p.Name+" after the refresh", captureProcess(t, p.GetProcessID()), p.listSecrets()...)
	}
	return refreshed
}

func TestReplicatedKeeperAfterVoteWithOfflineNodes(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{KeeperNodeCount: keeperNodeCount}, checkReplicatedKeeperAfterVote)
}

func checkReplicatedKeeperAfterVote(t *testing.T, f *fixture) {
	probes := f.wipeAndRejoin(t, f.probeKeepers(t), 1)
	restartNode(t, probes[5].Node)
	probes[5].expectConfined(t, "after a restart during the round", probes[5].listSecrets())
	// The nodes that have sealed their shares for others have kept them from their main processes too.
	for _, p := range probes {
		p.expectConfined(t, "after a sibling has rebuilt the key", p.listSecrets())
	}

	killed, paused := probes[0], probes[3]
	killed.Kill()
	assert.RequireNoError(t, paused.Pause())
	for _, r := range f.relays {
		f.reportRound(t, r)
	}
	_, err := f.Tally.WaitForRoundState(waitTimeout, f.round.ID.String(), "published")
	assert.RequireNoError(t, err)
	for keeperProbes := range slices.Chunk(probes, keeperNodeCount) {
		offline := keeperProbes[0]
		disks := captureDisk(t, keeperProbes[0].Node)
		expectPresent(t, "disk of "+offline.Name+", which is offline", disks, offline.stored...)
		for _, p := range keeperProbes[1:] {
			p.expectErased(t, "after the vote")
			disks = append(disks, captureDisk(t, p.Node)...)
		}
		expectAbsent(t, "all disks of the keeper of "+offline.Name, disks, offline.listUnstoredSecrets()...)
	}

	assert.RequireNoError(t, killed.Start())
	assert.RequireNoError(t, paused.Resume())
	for _, p := range []*keeperProbe{killed, paused} {
		p.waitUntilKeyUnlinked(t)
		p.expectErased(t, "after its return")
	}
}

func TestSingleNodeAfterExpiry(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{KeeperNodeCount: keeperNodeCount, PublishTimeout: 30 * time.Second}, checkSingleNodeAfterExpiry)
}

func checkSingleNodeAfterExpiry(t *testing.T, f *fixture) {
	probe := f.probeKeepers(t)[0]
	for _, node := range f.ListCollectors() {
		if node != probe.Node {
			node.Kill()
		}
	}
	probe.expectConfined(t, "without any other node", probe.listSecrets())
	time.Sleep(time.Until(f.round.Times.GetExpiryTime()))
	probe.waitUntilKeyUnlinked(t)
	probe.expectErased(t, "after the expiry without any other node")
}

package erasure

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

// keeperProbe holds what must disappear from one node of a keeper.
type keeperProbe struct {
	*harness.Node
	fixture  *fixture
	keyForms []secret
	// stored is the part of keyForms that belongs in the key file.
	stored       []secret
	seeds, masks secret
	keyPath      string
	// keyFile stays open, so that it shows the contents that the keeper leaves in the unlinked file.
	keyFile *os.File
}

// probeKeepers waits until each node's worker holds its secrets, which is the positive control. The probes are ordered
// by keeper, and then by slot.
func (f *fixture) probeKeepers(t *testing.T) (probes []*keeperProbe) {
	keys := f.readRoundKeys(t)
	var shares []share
	for _, r := range f.relays {
		shares = append(shares, f.recoverShares(t, keys, f.listEnrollments(t, r)[0])...)
	}
	for keeperIndex, keeper := range f.Keepers {
		for _, node := range keeper.Siblings {
			p := &keeperProbe{Node: node, fixture: f, keyForms: keys[keeperIndex].listForms()}
			p.seeds, p.masks = listShareSecrets(slices.DeleteFunc(slices.Clone(shares), func(s share) bool { return s.keeperIndex != keeperIndex }))
			p.stored = p.keyForms[:1]
			if len(keeper.Siblings) > 1 {
				pieces := f.listPieceSecrets(t, keeper)
				slot := slices.Index(keeper.Siblings, node)
				p.keyForms = append(p.keyForms, pieces...)
				p.stored = slices.Delete(slices.Clone(pieces), slot, slot+1)
			}
			f.openKeyFile(t, p)
			p.expectConfined(t, "during the round", p.listSecrets())
			probes = append(probes, p)
		}
	}
	return probes
}

func (f *fixture) openKeyFile(t *testing.T, p *keeperProbe) {
	p.keyPath, _ = f.waitForKeyFile(t, p.Node)
	file, err := os.Open(p.keyPath)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	p.keyFile = file
}

// listUnstoredSecrets returns the secrets that not even the key file may hold.
func (p *keeperProbe) listUnstoredSecrets() []secret {
	return slices.DeleteFunc(p.listSecrets(), func(value secret) bool {
		return slices.ContainsFunc(p.stored, func(stored secret) bool { return stored.name == value.name })
	})
}

func (p *keeperProbe) listSecrets() []secret {
	return slices.Concat(p.keyForms, []secret{p.seeds, p.masks})
}

// expectConfined checks that a worker holds inWorker, the main process no secret, and the disk only the key file.
func (p *keeperProbe) expectConfined(t *testing.T, moment string, inWorker []secret) {
	t.Helper()
	inWorker = slices.DeleteFunc(slices.Clone(inWorker), func(value secret) bool { return value.name == transientFormName })
	var workers snapshot
	_ = harness.WaitUntil(waitTimeout, "a worker holds the secrets", func() bool {
		workers = captureChildren(t, p.GetProcessID())
		p.fixture.requireUnexpiredRound(t)
		isFound := len(workers.findSecrets(inWorker)) == len(inWorker)
		if !isFound {
			p.fixture.skipIfKeysMayBeUnloaded(t)
		}
		return isFound
	})
	expectPresent(t, "workers of "+p.Name+" "+moment, workers, inWorker...)
	expectAbsent(t, "main process of "+p.Name+" "+moment, captureProcess(t, p.GetProcessID()), p.listSecrets()...)
	disk := captureDisk(t, p.Node)
	p.fixture.requireUnexpiredRound(t)
	expectPresent(t, "disk of "+p.Name+" "+moment, disk, p.stored...)
	expectAbsent(t, "disk of "+p.Name+" "+moment, disk, p.listUnstoredSecrets()...)
	disk = slices.DeleteFunc(disk, func(part region) bool { return filepath.Join(p.Directory, part.name) == p.keyPath })
	expectAbsent(t, "other files of "+p.Name+" "+moment, disk, p.listSecrets()...)
}

func (p *keeperProbe) expectErased(t *testing.T, moment string) {
	t.Helper()
	expectAbsent(t, "memory of "+p.Name+" "+moment, captureMemory(t, p.Node), p.listSecrets()...)
	unlinked, err := io.ReadAll(io.NewSectionReader(p.keyFile, 0, 1<<20))
	assert.RequireNoError(t, err)
	expectAbsent(t, "disk of "+p.Name+" "+moment, append(captureDisk(t, p.Node), region{"the unlinked key file", unlinked}), p.listSecrets()...)
}

func (p *keeperProbe) waitUntilKeyUnlinked(t *testing.T) {
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, p.keyPath+" is unlinked", func() bool {
		_, err := os.Stat(p.keyPath)
		return os.IsNotExist(err)
	}))
}

func restartNode(t *testing.T, node *harness.Node) {
	node.Kill()
	assert.RequireNoError(t, node.Start())
	assert.RequireNoError(t, node.WaitUntilListening(waitTimeout))
}

func TestKeeperAfterVoteAndTallyDisk(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{KeeperCount: minKeeperCountWithPause}, checkKeeperAfterVoteAndTallyDisk)
}

func checkKeeperAfterVoteAndTallyDisk(t *testing.T, f *fixture) {
	probes := f.probeKeepers(t)
	restartNode(t, f.Keepers[1])
	probes[1].expectConfined(t, "after a restart during the round", probes[1].keyForms)

	var reports []secret
	for index, r := range f.relays {
		if index == len(f.relays)-1 {
			// Keeper 0 votes first. Without keeper 1 the round stays in that phase.
			f.reportBeforePause(t, r, f.Keepers[1])
		}
		reports = append(reports, newRandomSecret("the report of "+r.Name, f.reportRound(t, r).Vector))
		if disk := captureDisk(t, f.Tally); index == 0 {
			// The running sum over one report equals that report. See journal/erasure.md.
			expectPresent(t, "tally's disk with one report", disk, reports...)
		} else {
			expectAbsent(t, "tally's disk after the report of "+r.Name, disk, reports...)
		}
	}
	probes[0].waitUntilKeyUnlinked(t)
	if captureDisk(t, f.Keepers[0]).findRegion("state/ballots/"+f.round.ID.String()) == nil {
		t.Fatal("keeper-0 has erased its key without a ballot")
	}
	probes[0].expectErased(t, "after its vote")
	restartNode(t, f.Keepers[0])
	probes[0].expectErased(t, "after its vote and a restart")

	assert.RequireNoError(t, f.Keepers[1].Resume())
	_, err := f.Tally.WaitForRoundState(waitTimeout, f.round.ID.String(), "published")
	assert.RequireNoError(t, err)
	for _, p := range probes {
		p.expectErased(t, "after the publication")
	}
	expectAbsent(t, "tally's disk after the publication", captureDisk(t, f.Tally), reports...)
}

func TestKeeperAfterAbort(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{}, checkKeeperAfterAbort)
}

func checkKeeperAfterAbort(t *testing.T, f *fixture) {
	probe := f.probeKeepers(t)[0]
	f.Keepers[1].Kill()
	assert.RequireNoError(t, f.Keepers[1].Wipe())
	assert.RequireNoError(t, f.Keepers[1].Start())
	_, err := probe.WaitForRoundState(waitTimeout, f.round.ID.String(), "aborted")
	assert.RequireNoError(t, err)
	probe.expectErased(t, "after its abort")
	restartNode(t, probe.Node)
	probe.expectErased(t, "after its abort and a restart")
}

func TestKeeperAfterExpiry(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{PublishTimeout: 12 * time.Second}, checkKeepersAfterExpiry)
}

func checkKeepersAfterExpiry(t *testing.T, f *fixture) {
	probes := f.probeKeepers(t)
	f.Tally.Kill()
	f.Keepers[1].Kill()
	f.requireUnexpiredRound(t)
	time.Sleep(time.Until(f.round.Times.GetExpiryTime()))
	probes[0].waitUntilKeyUnlinked(t)
	probes[0].expectErased(t, "after the expiry without any peer")

	f.Keepers[0].Kill()
	expectPresent(t, "disk of a keeper that was down at the expiry", captureDisk(t, f.Keepers[1]), probes[1].keyForms[0])
	restartNode(t, f.Keepers[1])
	// It first asks the other collectors for the time.
	probes[1].waitUntilKeyUnlinked(t)
	probes[1].expectErased(t, "after a start past the expiry")
}

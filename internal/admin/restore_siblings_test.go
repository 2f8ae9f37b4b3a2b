package admin

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/network"
)

func TestRestoreKeepsTheSuccessorThatASiblingHasInstalled(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	restored, err := installed.Open(restoreCopy(t, s.keeperA, io.Discard)).LoadNetwork()
	assert.RequireNoError(t, err)
	original, err := installed.Open(s.keeperA).LoadNetwork()
	assert.RequireNoError(t, err)
	stale := original.Decision
	for slot := range network.ReplicaCount {
		installation := stale.Advance(slot)
		installation.Generations = network.Generations{stale.Generations[0], stale.Endorsed}
		for _, merged := range []network.Generations{
			installation.Merge(restored.Decision).Generations, restored.Decision.Merge(stale).Merge(installation).Generations,
		} {
			if len(merged) != 2 {
				t.Errorf("%d generations remain of the installation in slot %d, expected 2", len(merged), slot)
			}
		}
	}
}

func TestSiblingDoesNotFollowARosterThatARestoreHasDropped(t *testing.T) {
	sibling := newFollower(t, 1)
	signed := sibling.sign(13)
	assert.RequireNoError(t, sibling.offer(signed, 13))
	installedtest.CopyFromSibling(t, sibling.cfg, restoreCopy(t, sibling.cfg, io.Discard))
	assert.ExpectError(t, sibling.offer(signed, configtest.RelayCount), "waits for a person")
	assert.RequireNoError(t, sibling.offer(sibling.sign(14), 14))
}

func TestSiblingDoesNotFollowARosterThatPrecedesADroppedApproval(t *testing.T) {
	sibling := newFollower(t, 1)
	signed := sibling.sign(13)
	installedtest.Approve(t, sibling.cfg, approval.Roster, configtest.FormatRoster(14), sibling.now.Add(time.Second))
	installedtest.CopyFromSibling(t, sibling.cfg, restoreCopy(t, sibling.cfg, io.Discard))
	assert.ExpectError(t, sibling.offer(signed, configtest.RelayCount), "waits for a person")
}

// Only node 2 can be stale, and only until it is replaced.
func TestReplacementClearsTheUncopiedSlotsOfBothNodes(t *testing.T) {
	original := configtest.NewNode(t, config.Keeper, 1)
	generations := configtest.NewGenerations()
	generations[0].Keepers[0].OtherAddresses = []string{"127.0.0.10:1", "127.0.0.11:1"}
	assert.RequireNoError(t, installed.WriteNetwork(original.Network, generations))
	source := restoreCopy(t, original, io.Discard)
	for _, slot := range []int{1, 0} {
		directory := filepath.Join(t.TempDir(), "created")
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, source, slot, NodeOptions{Directory: directory}))
		created := expectNodes(t, directory, slot, 0, generations[0].Keepers[0].ListAddresses()...)
		for _, cfg := range []*config.Config{source, created} {
			for _, kind := range approval.Kinds {
				if actual := installedtest.LoadApprovals(t, cfg, kind).UncopiedSlots; actual != 0b100 {
					t.Errorf("after the replacement of node %d, UncopiedSlots of node %d is %#b, expected 0b100", slot, cfg.NodeIndex, actual)
				}
			}
		}
		source = created
	}
}

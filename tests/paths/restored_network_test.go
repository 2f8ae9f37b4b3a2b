package paths_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func TestRoundThatWasOpenInEveryBackupIsUnknownAfterTheRestore(t *testing.T) {
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	for _, collector := range d.ListCollectors() {
		d.RunAt(collector, "backup", "--output", collector.Name+".tar.gz")
	}
	d.checkRound(d.Tally, first, d.Relays)
	for _, collector := range d.ListCollectors() {
		d.destroyNode(collector)
		d.RunKalcount("restore", "--dir", collector.Directory, collector.Name+".tar.gz")
	}
	d.StartNodes(d.ListCollectors()...)
	for _, collector := range d.ListCollectors() {
		_, err := collector.WaitForRoundState(waitTimeout, api.FormatRoundID(first), "unknown")
		assert.RequireNoError(t, err)
	}
	d.expectFailure("is unknown: state lost", "results", "--url", d.Tally.URL, "--network", "network.toml", "--round", api.FormatRoundID(first))
	d.checkRound(d.Tally, findNextStart(time.Now().Add(roundDuration+enrollWindow)), d.Relays)
}

// restoreAtNewAddress destroys n, and restores its latest backup on a new host.
func (d *deployment) restoreAtNewAddress(n *node) *node {
	d.destroyNode(n)
	restored, flags := d.NewCollectorNode(n.Role, n.Name+"-moved")
	d.RunKalcount(append([]string{"restore", n.Name + ".tar.gz"}, flags...)...)
	return restored
}

// waitForAddress waits until each observer exports the address of n to current.toml.
func (d *deployment) waitForAddress(n *node, observers ...*node) {
	for _, observer := range observers {
		d.WaitUntil(observer.Name+" knows the address of "+n.Name, func() bool {
			assert.RequireNoError(d.T, os.RemoveAll(filepath.Join(d.Directory, "current.toml")))
			d.RunAt(observer, "network", "export", "--output", "current.toml")
			return strings.Contains(d.ReadFile("current.toml"), n.ListenAddress)
		})
	}
}

// The keeper's backup has a membership of each other collector, and each has a later one at the restore.
func TestRestoredKeeperReachesTheAddressesOfAnExportedFile(t *testing.T) {
	d := startSmallDeployment(t)
	d.waitForFirstRound()
	keeper, others := d.Keepers[0], []*node{d.Tally, d.Keepers[1]}
	createBackup := func(n *node) {
		// The command fails while the node catches up, and writes the rest.
		d.RunUnchecked("backup", "--config", n.GetConfigFile(), "--output", n.Name+".tar.gz")
	}
	moveOthers := func(observers ...*node) {
		for index := range others {
			createBackup(others[index])
			others[index] = d.restoreAtNewAddress(others[index])
			d.StartNodes(others[index])
			d.waitForAddress(others[index], append(observers, others[1-index])...)
		}
	}
	moveOthers(keeper)
	createBackup(keeper)
	d.StopNodes(keeper)
	moveOthers()
	keeper = d.restoreAtNewAddress(keeper)
	d.RunAt(keeper, "network", "install", "current.toml")
	d.StartNodes(keeper)
	for _, other := range others {
		d.waitForAddress(keeper, other)
		d.waitForAddress(other, keeper)
	}
}

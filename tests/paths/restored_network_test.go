package paths_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func TestRoundThatWasOpenInEveryBackupIsUnknownAfterTheRestore(t *testing.T) {
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	for _, collector := range d.listCollectors() {
		d.runAt(collector, "backup", "--output", collector.Name+".tar.gz")
	}
	d.checkRound(d.tally, first, d.relays)
	for _, collector := range d.listCollectors() {
		d.destroyNode(collector)
		d.run("restore", "--dir", collector.Directory, collector.Name+".tar.gz")
	}
	d.startNodes(d.listCollectors()...)
	for _, collector := range d.listCollectors() {
		_, err := collector.WaitForRoundState(waitTimeout, api.FormatRoundID(first), "unknown")
		assert.RequireNoError(t, err)
	}
	d.expectFailure("is unknown: state lost", "results", "--url", d.tally.URL, "--network", "network.toml", "--round", api.FormatRoundID(first))
	d.checkRound(d.tally, findNextStart(time.Now().Add(roundDuration+enrollWindow)), d.relays)
}

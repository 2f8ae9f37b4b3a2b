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

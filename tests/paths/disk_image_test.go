package paths_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

func TestKeeperThatReturnsToAnImageDropsWhatItHasWithdrawn(t *testing.T) {
	d := startSmallDeployment(t)
	d.waitForFirstRound()
	keeper := d.Keepers[0]
	d.WriteFile("next.toml", smallMeasurement+addedStatistic)
	d.RunAt(keeper, "approve", "next.toml")
	approved, image := filepath.Join(keeper.Directory, "approved"), filepath.Join(d.Directory, "image")
	harness.RunTool(t, d.Directory, "cp", "-a", approved, image)
	d.RunAt(keeper, "approve", "measurement.toml")
	d.StopNodes(keeper)
	assert.RequireNoError(t, os.RemoveAll(approved))
	assert.RequireNoError(t, os.Rename(image, approved))
	d.RunAt(d.Tally, "approve", "next.toml")
	d.RunAt(d.Keepers[1], "approve", "next.toml")
	d.StartNodes(keeper)
	d.WaitForStatus(keeper, false, "lacks the approval of "+keeper.Name)
	if totals := d.checkRound(d.Tally, findFirstUndescribedRound(), d.Relays); findCounter(totals, "exit_bytes_by_port", "443") >= 0 {
		t.Errorf("round %s uses the withdrawn measurement", totals.Round)
	}
	d.RunAt(keeper, "approve", "next.toml")
	if totals := d.checkRound(d.Tally, findFirstUndescribedRound(), d.Relays); findCounter(totals, "exit_bytes_by_port", "443") < 0 {
		t.Errorf("round %s does not use the measurement that was approved again", totals.Round)
	}
}

package paths_test

import "testing"

// An endorsement is final once the tally has made it, so none may exist for a successor that its node refuses.
func TestEndorsementOfRefusedSuccessorFails(t *testing.T) {
	c := startLateChange(t)
	c.waitForOldRound("published")
	c.copyNetworkFile("proposed.toml", c.ListCollectors()...)
	proposed := c.ReadFile("proposed.toml")
	for _, collector := range c.listEndorsers() {
		c.WaitForStatus(collector, false, "settings_invalid")
		c.expectFailure("", "network", "endorse", "--config", collector.GetConfigFile(), "proposed.toml")
	}
	if c.ReadFile("proposed.toml") != proposed {
		t.Error("a collector has added its endorsement to proposed.toml")
	}
}

package paths_test

import "testing"

// An endorsement is final once the tally has made it, so none may exist for a successor that its node refuses.
func TestEndorsementOfRefusedSuccessorFails(t *testing.T) {
	c := startLateChange(t)
	c.waitForOldRound("published")
	c.copyNetworkFile("proposed.toml", c.listCollectors()...)
	proposed := c.readFile("proposed.toml")
	for _, collector := range c.listEndorsers() {
		c.waitForStatus(collector, false, "settings_invalid")
		c.expectFailure("", "network", "endorse", "--config", collector.GetConfigFile(), "proposed.toml")
	}
	if c.readFile("proposed.toml") != proposed {
		t.Error("a collector has added its endorsement to proposed.toml")
	}
}

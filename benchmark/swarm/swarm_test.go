package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/lightrelay"
)

func TestSwarmPublishesTheExactTotalOfTheRunningRelays(t *testing.T) {
	harness.RequireLongTests(t)
	command := exec.CommandContext(t.Context(), "go", "run", "-C", "..", "./swarm", "--relays", "100", "--keepers", "2", "--rounds", "1", "--grace", "5s")
	output, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "exact, with 97 of 100 relays") {
		t.Errorf("swarm has ended with %v, expected an exact round with 97 relays:\n%s", err, output)
	}
}

func TestCheckTotalsDetectsWrongCounters(t *testing.T) {
	relays := []roster.Relay{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	sum := lightrelay.ComputeValue(0) + lightrelay.ComputeValue(2)
	for counters, isExact := range map[[2]int64]bool{{0, sum}: true, {1, sum}: false, {0, sum + lightrelay.ComputeValue(1)}: false} {
		result := &protocol.Result{
			Roster:   &roster.Roster{Relays: relays},
			Proposal: &protocol.Proposal{Inclusions: []protocol.Inclusion{protocol.Included, protocol.NoReport, protocol.Included}},
		}
		result.Totals.Counters = counters[:]
		excludedIndexes, err := lightrelay.CheckTotals(result, relays)
		if (err == nil) != isExact || len(excludedIndexes) != 1 || excludedIndexes[0] != 1 {
			t.Errorf("counters %v give the excluded indexes %v and the error %v", counters, excludedIndexes, err)
		}
	}
}

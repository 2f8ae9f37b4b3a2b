package main

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

// checkWorkload fails the test unless every fault of a workload in testdata fires and no promise or expectation is broken.
func checkWorkload(t *testing.T, name string) []oracle.RoundSummary {
	t.Helper()
	directory := t.TempDir()
	if output, err := executeCommand(t.Context(), "run", "--workload", "testdata/"+name+".toml", "--output-dir", directory); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return readSummary(t, directory).Rounds
}

func TestRelayFaultsLeaveTotalExact(t *testing.T) {
	t.Parallel()
	// The oracle requires that the killed operator's 2 relays are excluded. relay-12 has a corrupt checkpoint.
	excluded := checkWorkload(t, "relay-faults")[0].Excluded
	if len(excluded) < 3 || !slices.Contains(excluded, "relay-12") || slices.Contains(excluded, "relay-10") || slices.Contains(excluded, "relay-11") {
		t.Errorf("excluded relays are %v, expected at least 3, with relay-12 and without relay-10 and relay-11", excluded)
	}
}

func TestBrokenStreamsExcludeOnlyTheirRelays(t *testing.T) {
	t.Parallel()
	expected := []string{"relay-2", "relay-3", "relay-4"}
	if excluded := checkWorkload(t, "source-faults")[0].Excluded; !slices.Equal(excluded, expected) {
		t.Errorf("excluded relays are %v, expected %v", excluded, expected)
	}
}

func TestCollectorStorageFaultsLoseNoRound(t *testing.T) {
	t.Parallel()
	checkWorkload(t, "collector-storage")
}

func TestCollectorNetworkAndClockFaultsLoseNoRound(t *testing.T) {
	t.Parallel()
	checkWorkload(t, "collector-network")
}

func TestRestartInReportBurstIsMeasured(t *testing.T) {
	t.Parallel()
	rounds := checkWorkload(t, "burst-restart")
	if tally := rounds[0].Recovery; tally == nil || tally.Seconds <= 0 || tally.ReportAttempts.Max < 2 || tally.ConnectionAttempts.Mean < 1 {
		t.Errorf("recovery from the tally's restart is %+v, expected a positive time, a repeated report and a connection per relay", tally)
	}
	if keeper := rounds[1].Recovery; keeper == nil || keeper.ReportAttempts.Mean < 1 {
		t.Errorf("recovery from the keeper's restart is %+v, expected at least one report per relay", keeper)
	}
}

func TestFaultyNodesLoseNoRoundAndNoRelay(t *testing.T) {
	t.Parallel()
	// Without an expectation, the oracle requires both of a run with one faulty node per collector.
	if recovery := checkWorkload(t, "replicated")[0].Recovery; recovery == nil || recovery.Seconds <= 0 {
		t.Errorf("recovery from the silent tally node is %+v, expected a positive time", recovery)
	}
}

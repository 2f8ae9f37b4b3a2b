package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// publishSampleRounds publishes 6 and 8 January 2025, aborts the 7th, and returns the network file and the last result.
func publishSampleRounds(t *testing.T) (collector *webtest.Collector, networkPath string, result []byte) {
	const firstRound protocol.RoundID = 1736121600
	collector = webtest.NewCollector(3, 10)
	networkPath = filepath.Join(t.TempDir(), "network.toml")
	if err := installed.WriteNetwork(networkPath, collector.Generations); err != nil {
		t.Fatal(err)
	}
	collector.Roster.Relays[0].Weight = 2
	collector.Publish(t, firstRound, protocoltest.Outcome{Counts: map[string][]int64{"exit_circuits": {1_111_111}}})
	collector.SetRound(firstRound+webtest.Day, ledger.Aborted, "round key lost by keeper-1")
	publication := collector.Publish(t, firstRound+2*webtest.Day, protocoltest.Outcome{
		Counts: map[string][]int64{"exit_circuits": {9_000_000}}, Excluded: map[int]protocol.Inclusion{7: protocol.NoReport},
	})
	collector.SetRound(firstRound+3*webtest.Day, ledger.Closing, "")
	return collector, networkPath, publication.Encoded
}

// checkCommandOutput requires that the output, or the error after "error: ", contains every expected part.
func checkCommandOutput(t *testing.T, command *cobra.Command, arguments []string, expectedParts ...string) string {
	t.Helper()
	var output bytes.Buffer
	command.SetOut(&output)
	command.SetArgs(arguments)
	command.SilenceErrors, command.SilenceUsage = true, true
	if err := command.ExecuteContext(t.Context()); err != nil {
		output.Reset()
		output.WriteString("error: " + err.Error())
	}
	for _, expected := range expectedParts {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output of %v lacks %q:\n%.2000s", arguments, expected, &output)
		}
	}
	return output.String()
}

func TestResultsCommand(t *testing.T) {
	collector, networkPath, _ := publishSampleRounds(t)
	commonArguments := []string{"--url", collector.StartServer(t) + "/", "--network", networkPath}
	for arguments, expectedParts := range map[string][]string{
		"":                                         {"20250108T000000Z", "9,000,000", "9.9 million", "relay-7 (no_report)", "guard_clients", "smaller bins"},
		"--round 20250106T000000Z --format json":   {`"round":"20250106T000000Z"`, `"value":1111111`},
		"--statistic exit_bytes_by_port":           {"exit_bytes_by_port 51413"},
		"--from 2025-01-06 --to 2025-01-09":        {"1,111,111", "(aborted): round key lost by keeper-1", "9,000,000", "(closing)"},
		"--round 20250107T000000Z":                 {"error: round 20250107T000000Z: not published (aborted): round key lost by keeper-1"},
		"--round 20250111T000000Z":                 {"error: round 20250111T000000Z: not published (not_run): no descriptor"},
		"--round 20240107T000000Z":                 {"error: ", "lists no such round"},
		"--round 2025":                             {"error: round ID"},
		"--statistic exit_byte":                    {"error: ", "expected one of exit_circuits,"},
		"--from 01/06/2025":                        {`error: --from is "01/06/2025"`},
		"--from 2025-01-07 --to 2025-01-06":        {"error: --from 2025-01-07 is after"},
		"--format xml":                             {"error: format is"},
		"--url tally:80":                           {"error: URL"},
		"--round 20250106T000000Z --to 2025-01-06": {"error: "},
	} {
		checkCommandOutput(t, newResultsCommand(), append(commonArguments, strings.Fields(arguments)...), expectedParts...)
	}
	checkCommandOutput(t, newResultsCommand(), append(commonArguments, "--statistic", "exit_bytes, guard_clients"), "exit_bytes", "guard_clients")
	for period, expectedRowCount := range map[string]int{
		"--from 2025-01-06 --to 2025-01-06": 1, "--to 2025-01-08": 3, "--from 2025-01-04 --to 20250107T000000Z": 4,
		"--from 2025-01-07T01:00:00+01:00 --to 2025-01-11": 5,
	} {
		output := checkCommandOutput(t, newResultsCommand(), append(commonArguments, strings.Fields(period+" --format csv --statistic exit_circuits")...), "round,start,")
		if rowCount := strings.Count(output, "\n") - 1; rowCount != expectedRowCount {
			t.Errorf("%s gives %d rows, expected %d:\n%s", period, rowCount, expectedRowCount, output)
		}
	}
}

func TestVerifyCommand(t *testing.T) {
	collector, networkPath, result := publishSampleRounds(t)
	summary := collector.BuildPublication(t, 1736121600, protocoltest.Outcome{Counts: map[string][]int64{"exit_bytes": {-1 << 60}}}).Summary
	changed := bytes.Clone(result)
	changed[len(changed)/2]++
	for _, test := range []struct {
		content       []byte
		expectedParts []string
	}{
		{result, []string{"is valid", "20250108T000000Z", "9 of 10 relays", "all 3 keepers", "noise of only 9 of 10 relays, 9 of 10 guard relays, 9 of 10 exit relays"}},
		{codec.Encode(summary), []string{"is valid", "10 of 10 relays", "a summary, signed by 3 of 3 keepers", "Implausible: exit_bytes."}},
		{codec.Encode(protocol.AttestedSummary{Body: summary.Body, Receipts: summary.Receipts[:1]}), []string{"error: ", "receipts of fewer than 2 keepers"}},
		{changed, []string{"error: ", "does not verify"}},
		{nil, []string{"error: ", "not a result"}},
		{[]byte(`{"round":"20250108T000000Z"}`), []string{"error: ", "not a result"}},
	} {
		resultPath := filepath.Join(t.TempDir(), "round.result")
		if err := os.WriteFile(resultPath, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		checkCommandOutput(t, newVerifyCommand(), []string{"--network", networkPath, resultPath}, test.expectedParts...)
	}
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	auditedRound protocol.RoundID = 1_800_057_600
	combineLine                   = "audit combine --network network.toml round.result "
)

// writeAuditedNetwork creates, in a new working directory, the files of a tally and two keepers after a round in which
// relay-7 has added 2^60 to exit_circuits.
func writeAuditedNetwork(t *testing.T) {
	t.Chdir(t.TempDir())
	builder := protocoltest.NewBuilder("test", 2, 200)
	published := builder.BuildPublication(t, auditedRound, protocoltest.Outcome{})
	configtest.WriteFile(t, "round.result", string(published.Encoded))
	configtest.WriteFile(t, "next.result", string(builder.BuildPublication(t, auditedRound+86_400, protocoltest.Outcome{}).Encoded))
	assert.RequireNoError(t, installed.WriteNetwork("network.toml", builder.Generations))
	round := &audit.Round{Round: published.Round, Relays: builder.Roster, Proposal: published.Result.Proposal}
	var nonces []codec.Digest
	for _, collector := range round.Network.ListCollectors() {
		nonces = append(nonces, round.DeriveAuditNonce(builder.Keys[collector.PublicKey]))
	}
	for collectorIndex, collector := range round.Network.ListCollectors() {
		key := builder.Keys[collector.PublicKey]
		rows := projection.New(round.DeriveProjection(key))
		var shares [][]uint64
		for relayIndex := range builder.Roster.Relays {
			shares = append(shares, rows.ComputeShare(buildAuditedVector(round.Shape, relayIndex, collectorIndex)))
		}
		record := storage.AppendRecord(nil, codec.Encode(round.BuildRecord(nonces, shares)))
		configtest.WriteFile(t, filepath.Join(collector.Name, "state", audit.FormatRecordName(auditedRound)), string(record))
		role, _, _ := strings.Cut(collector.Name, "-")
		configtest.WriteFile(t, collector.Name+"/config.toml", fmt.Sprintf("role = %q\nnetwork = '../network.toml'\nlisten = '127.0.0.1:0'\nhttp_listen = '127.0.0.1:0'\n", role))
		assert.RequireNoError(t, installed.WriteKey(collector.Name+"/identity.key", key))
	}
}

// buildAuditedVector returns a relay's report for collector 0, and otherwise that keeper's masks.
func buildAuditedVector(shape vector.Shape, relayIndex, collectorIndex int) vector.Vector {
	built := vector.New(shape)
	if collectorIndex > 0 {
		(&mask.Seed{byte(relayIndex), byte(collectorIndex)}).Expand(built)
		return built
	}
	if relayIndex == 7 {
		built.GetCounters()[0] = 1 << 60
	}
	built.Add(buildAuditedVector(shape, relayIndex, 1))
	built.Add(buildAuditedVector(shape, relayIndex, 2))
	return built
}

func formatExportLine(collector, statistic string) string {
	return fmt.Sprintf("audit export --config %[1]s/config.toml --round %[3]s --statistic %[2]s --output %[1]s.%[2]s", collector, statistic, auditedRound)
}

// exportAtAllCollectors returns the paths of the exports, separated by spaces.
func exportAtAllCollectors(t *testing.T, statistic string) (paths string) {
	for _, collector := range []string{"keeper-1", "tally", "keeper-0"} {
		_, err := runCommandLine(t, formatExportLine(collector, statistic)+" --yes", "")
		assert.RequireNoError(t, err)
		paths += " " + collector + "." + statistic
	}
	return paths
}

func TestAuditNamesTheLiarOnlyInItsStatistic(t *testing.T) {
	writeAuditedNetwork(t)
	paths := exportAtAllCollectors(t, "exit_circuits")
	output, err := runCommandLine(t, combineLine+paths, "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "200 included relays in 48 groups, of which 8 are out of bounds and 0 omitted")
	assert.ExpectText(t, strings.Join(strings.Fields(output), " "), "named relay-7 operator-7")
	assert.ExpectText(t, output, protocoltest.NewKey("relay-7").Public().String())
	output, err = runCommandLine(t, combineLine+"--format json"+paths, "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, `"findings":[{"verdict":"named","name":"relay-7"`)
	output, err = runCommandLine(t, combineLine+exportAtAllCollectors(t, "exit_bytes"), "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "0 are out of bounds and 0 omitted.\nNo relay stands out.")
}

func TestAuditExportNeedsConfirmationAndListsEarlierExports(t *testing.T) {
	writeAuditedNetwork(t)
	for _, answer := range []string{"", "\n", "no\n"} {
		_, err := runCommandLine(t, formatExportLine("tally", "exit_bytes"), answer)
		assert.ExpectError(t, err, "nothing is exported")
	}
	output, err := runCommandLine(t, formatExportLine("tally", "exit_bytes"), "Yes\r\n")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "The epsilon of the round's counters rises from 0.3 to at most 0.3001.", "each relay's total with a standard error of about")
	assert.ExpectText(t, output, "Earlier exports of this node: 0")
	if info, err := os.Stat("tally.exit_bytes"); err != nil || info.Mode() != 0o600 {
		t.Errorf("the export is %v with error %v, expected mode 0600", info, err)
	}
	_, err = runCommandLine(t, formatExportLine("tally", "exit_bytes"), "y\n")
	assert.ExpectError(t, err, "exists")
	output, err = runCommandLine(t, formatExportLine("tally", "exit_streams"), "y")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "Earlier exports of this node: 1\n")
	assert.ExpectText(t, output, fmt.Sprintf("round %s exit_bytes\n", auditedRound))
}

func TestAuditCommandsRefuseBadInput(t *testing.T) {
	writeAuditedNetwork(t)
	paths := exportAtAllCollectors(t, "exit_bytes")
	exportAtAllCollectors(t, "exit_streams")
	changed := []byte(configtest.ReadFile(t, "tally.exit_bytes"))
	changed[len(changed)-1] ^= 1
	configtest.WriteFile(t, "changed", string(changed))
	configtest.WriteFile(t, filepath.Join("keeper-1", "state", audit.FormatRecordName(auditedRound)), "")
	for line, expected := range map[string]string{
		formatExportLine("tally", "guard_clients"):                                                      `"guard_clients" is not audited`,
		formatExportLine("keeper-1", "exit_circuits"):                                                   "corrupt",
		"audit export --config tally/config.toml --round 20200101T000000Z --statistic s --output x":     "no audit record of round 20200101T000000Z",
		combineLine + "tally.exit_bytes keeper-0.exit_bytes keeper-0.exit_bytes":                        "lacks that of keeper-1",
		combineLine + "tally.exit_bytes keeper-0.exit_bytes keeper-1.exit_streams":                      "one statistic at a time",
		combineLine + paths + " tally.exit_streams":                                                     "one statistic at a time",
		combineLine + "changed keeper-0.exit_bytes keeper-1.exit_bytes":                                 "signature of tally is missing or invalid",
		combineLine + "network.toml":                                                                    "network.toml: not a file of kalcount audit export",
		combineLine + "--slack NaN" + paths:                                                             "--slack is NaN",
		"audit combine --network network.toml next.result" + paths:                                      "the export is not for the result of round",
		"audit combine --network network.toml tally.exit_bytes keeper-0.exit_bytes keeper-1.exit_bytes": "tally.exit_bytes does not verify",
	} {
		_, err := runCommandLine(t, line, "yes\n")
		assert.ExpectError(t, err, expected)
	}
}

// callbackReader calls beforeRead, as at a prompt that waits, and then reads an answer.
type callbackReader func()

func (beforeRead callbackReader) Read(buffer []byte) (int, error) {
	beforeRead()
	return copy(buffer, "y\n"), nil
}

func TestAuditExportLogsAnExportThatEndsDuringItsPrompt(t *testing.T) {
	writeAuditedNetwork(t)
	root := newRootCommand()
	root.SetArgs(strings.Fields(formatExportLine("tally", "exit_bytes")))
	root.SetOut(new(strings.Builder))
	root.SetErr(new(strings.Builder))
	root.SetIn(callbackReader(func() {
		_, err := runCommandLine(t, formatExportLine("tally", "exit_streams"), "y\n")
		assert.RequireNoError(t, err)
	}))
	assert.RequireNoError(t, root.ExecuteContext(t.Context()))
	assert.ExpectText(t, configtest.ReadFile(t, filepath.Join("tally", "audit-exports.log")), "exit_bytes\n", "exit_streams\n")
}

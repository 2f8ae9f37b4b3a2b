package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const measurementText = `schedule = {round_duration = "60s", report_grace = "10s", publish_timeout = "30s"}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.85, min_role_fraction = 0.6, max_colluding_fraction = 0.25}
statistic = [{name = "exit_streams", event = "exit_stream", role = "exit", user_bound = 1},
             {name = "exit_bytes", event = "exit_stream", role = "exit", sum = ["bytes"], user_bound = 1}]
distinct = [{name = "clients", event = "guard_connection", field = "client", epsilon = 0.5, bits = 1024, expected_total = 100}]
`

// writeFixture replaces the fixture in directory by one that this release has written.
func writeFixture(t *testing.T, directory string) {
	assert.RequireNoError(t, os.RemoveAll(directory))
	writeInstalledFiles(t, directory)
	n := openNetwork(t, directory, startOffset)
	n.isDropped = func(name string, request protocol.Message) bool {
		switch request := request.(type) {
		case *protocol.Report:
			return request.Round == abortedRound
		case *protocol.AdvanceRequest:
			return name == "keeper-1" && request.Evidence.Round == votingRound && request.Inventory.HasProposal()
		}
		return false
	}
	n.advanceTo(stopOffset)
	for _, machine := range n.relays {
		assert.RequireNoError(t, machine.Shutdown())
	}
	n.closeFiles()
	cfg, err := config.Load(filepath.Join(directory, "tally", config.FileName))
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, backup.Create(cfg, filepath.Join(directory, backupName)))

	n = openNetwork(t, copyFixture(t, directory), stopOffset)
	n.advanceTo(finishOffset)
	for _, id := range []protocol.RoundID{firstRound, votingRound} {
		result, err := n.collectors["tally"].GetLedger().ReadResult(id)
		assert.RequireNoError(t, err)
		writeFile(t, getResultPath(directory, id), string(result))
	}
}

// writeInstalledFiles gives the tally three nodes through a membership, and keeper 0 through the network file.
func writeInstalledFiles(t *testing.T, directory string) {
	rosterText := "name,public_key,operator,roles,weight\n"
	for index := range relayCount {
		name := fmt.Sprint("relay-", index)
		writeNode(t, filepath.Join(directory, name), name, "")
		rosterText += fmt.Sprintf("%s,%s,operator-of-%[1]s,guard exit,1\n", name, protocoltest.NewKey(name).Public())
	}
	writeFile(t, filepath.Join(directory, "roster.csv"), rosterText)
	writeFile(t, filepath.Join(directory, "measurement.toml"), measurementText)
	tally, tallyConfigs := writeCollector(t, directory, "tally", 3)
	for _, cfg := range tallyConfigs {
		configtest.WriteMembership(t, cfg, network.SignMembership(protocoltest.NewKey("tally"), 2, tally.ListAddresses()))
	}
	firstKeeper, _ := writeCollector(t, directory, "keeper-0", 3)
	secondKeeper, _ := writeCollector(t, directory, "keeper-1", 1)
	generations := network.Generations{{Name: "compatibility", Tally: tally.WithAddress(tally.Address), Keepers: []network.Collector{firstKeeper, secondKeeper}}}
	assert.RequireNoError(t, installed.WriteNetwork(filepath.Join(directory, "network.toml"), generations))
}

func writeCollector(t *testing.T, directory, name string, nodeCount int) (collector network.Collector, configs []*config.Config) {
	const configText = "listen = \"127.0.0.1:7000\"\nhttp_listen = \"127.0.0.1:7001\"\nmeasurement = \"../measurement.toml\"\nroster = \"../roster.csv\"\n"
	collector = network.Collector{Name: name, Address: name + addressSuffix, PublicKey: protocoltest.NewKey(name).Public()}
	configs = append(configs, writeNode(t, filepath.Join(directory, name), name, configText))
	for index := 1; index < nodeCount; index++ {
		nodeName := fmt.Sprint(name, "-node-", index)
		collector.OtherAddresses = append(collector.OtherAddresses, nodeName+addressSuffix)
		configs = append(configs, writeNode(t, filepath.Join(directory, nodeName), name, fmt.Sprintf("%snode_index = %d\n", configText, index)))
	}
	return collector, configs
}

// writeNode writes the key and the configuration of a node of the party with the given name, which begins with its role.
func writeNode(t *testing.T, directory, name, configText string) *config.Config {
	role, _, _ := strings.Cut(name, "-")
	path := filepath.Join(directory, config.FileName)
	writeFile(t, path, fmt.Sprintf("role = %q\nnetwork = \"../network.toml\"\n%s", role, configText))
	assert.RequireNoError(t, installed.WriteKey(filepath.Join(directory, keyName), protocoltest.NewKey(name)))
	cfg, err := config.Load(path)
	assert.RequireNoError(t, err)
	return cfg
}

func writeFile(t *testing.T, path, text string) {
	assert.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	assert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o644))
}

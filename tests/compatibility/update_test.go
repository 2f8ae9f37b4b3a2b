package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const measurementText = `schedule = {round_duration = "60s", report_grace = "10s", publish_timeout = "30s"}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.85, min_role_fraction = 0.6, max_colluding_fraction = 0.25}
statistic = [{name = "exit_streams", event = "exit_stream", role = "exit", user_bound = 1}]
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
			return name == "keeper-1" && request.Evidence.Round == votingRound && request.Outline.HasProposal()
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
		result, err := n.collectors["tally"].Ledger().ReadResult(id)
		assert.RequireNoError(t, err)
		writeFile(t, getResultPath(directory, id), string(result))
	}
}

func writeInstalledFiles(t *testing.T, directory string) {
	var collectors []network.Collector
	rosterText := "name,public_key,operator,roles,weight\n"
	for _, name := range slices.Concat(collectorNames, relayNames) {
		key := protocoltest.NewKey(name)
		role, _, _ := strings.Cut(name, "-")
		text := fmt.Sprintf("role = %q\nnetwork = \"../network.toml\"\n", role)
		if config.Role(role) == config.Relay {
			rosterText += fmt.Sprintf("%s,%s,operator-of-%[1]s,guard exit,1\n", name, key.Public())
		} else {
			// No test opens these addresses.
			collectors = append(collectors, network.Collector{Name: name, Address: name + ".invalid:7000", PublicKey: key.Public()})
			text += "listen = \"127.0.0.1:7000\"\nhttp_listen = \"127.0.0.1:7001\"\nmeasurement = \"../measurement.toml\"\nroster = \"../roster.csv\"\n"
		}
		writeFile(t, filepath.Join(directory, name, config.FileName), text)
		assert.RequireNoError(t, config.WriteKey(filepath.Join(directory, name, keyName), key))
	}
	writeFile(t, filepath.Join(directory, "roster.csv"), rosterText)
	writeFile(t, filepath.Join(directory, "measurement.toml"), measurementText)
	chain := network.Chain{{Name: "compatibility", Tally: collectors[0], Keepers: collectors[1:]}}
	assert.RequireNoError(t, config.WriteNetwork(filepath.Join(directory, "network.toml"), chain))
}

func writeFile(t *testing.T, path, text string) {
	assert.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	assert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o644))
}

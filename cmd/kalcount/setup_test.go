package main

import (
	"os"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func runCommandLine(t *testing.T, line, stdin string) (stdout string, err error) {
	t.Helper()
	var output, diagnostics strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(line))
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&output)
	root.SetErr(&diagnostics)
	err = root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestSetUpCommandsProduceLoadableNodes(t *testing.T) {
	t.Chdir(t.TempDir())
	run := func(line, stdin string) string {
		t.Helper()
		output, err := runCommandLine(t, line, stdin)
		assert.RequireNoError(t, err)
		return output
	}
	entries := run("init tally --dir tally --address 127.0.0.1:7300", "") + run("init keeper --dir a --address 127.0.0.1:7301", "")
	configtest.WriteFile(t, "entries.toml", entries)
	run("init keeper --dir b --address 127.0.0.1:7302", "")
	run("network create --name test --output network.toml entries.toml b/entry.toml", "")
	lines := run("init relay --dir relays/alice --network network.toml --operator alice --roles guard --count 20", "")
	assert.ExpectText(t, run("roster add --roster roster.csv", lines), "+ alice-20:", "20 added")
	configtest.WriteFile(t, "others.csv", configtest.FormatRoster(20))
	run("roster add --roster roster.csv others.csv", "")
	configtest.WriteFile(t, "measurement.toml", run("measurement", ""))
	for _, line := range []string{"network install network.toml", "approve roster.csv", "approve measurement.toml", "backup --output a.tar.gz"} {
		run(line+" --config a/config.toml", "")
	}
	run("restore --dir restored a.tar.gz", "")
	assert.ExpectText(t, run("roster compare roster.csv restored/roster.csv", ""), "0 added, 0 removed, 0 changed", "40 relays")

	key, err := config.LoadKey("relays/alice-7/identity.key")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, lines, "alice-7,"+key.Public().String()+",alice,guard\n")

	output, err := runCommandLine(t, "status --config relays/alice-7/config.toml --format json", "")
	assert.ExpectText(t, output, `"kind":"not_running"`)
	assert.ExpectError(t, err, "needs attention")

	assert.RequireNoError(t, os.MkdirAll("bob-2/other", 0o700))
	for line, expected := range map[string]string{
		"tally --config a/config.toml":                                                       `role is "keeper"`,
		"approve roster.csv --config relays/alice-1/config.toml":                             `role is "relay"`,
		"init keeper --dir a --address 127.0.0.1:7309":                                       "file exists",
		"keygen --output a/identity.key":                                                     "file exists",
		"network create --name test --output network.toml entries.toml b/entry.toml":         "file exists",
		"network create --name test --output other.toml a/entry.toml b/entry.toml":           "tally is missing",
		"init relay --dir bob --network network.toml --operator bob --roles guard --count 2": "file exists",
		"init relay --dir bob-1 --network network.toml --operator= --roles guard":            "operator is missing",
		"init relay --dir bob-1 --network network.toml --operator bob --roles exit,a":        "invalid role",
		"network instal":                                  "unknown command",
		"approve --config a/config.toml":                  "usage: kalcount approve --config FILE NEW_FILE",
		"backup --config b/config.toml --output b.tar.gz": "kalcount network install creates it",
		"roster prune --roster roster.csv --output next.csv --url http://127.0.0.1:7380": "missing [network]",
	} {
		_, err := runCommandLine(t, line, "")
		assert.ExpectError(t, err, expected)
	}
	if _, err := os.Stat("bob-1"); err == nil {
		t.Error("a failed init left a directory")
	}
}

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestStatusOfADirectoryListsEveryNodeDespiteAnInvalidOne(t *testing.T) {
	t.Chdir(t.TempDir())
	_, err := runCommandLine(t, "status --dir .", "")
	assert.ExpectError(t, err, "has a config.toml")
	for _, name := range []string{"relay-2", "relay-10"} {
		assert.RequireNoError(t, os.Symlink(filepath.Dir(configtest.NewNode(t, config.Relay, 100).Path), name))
	}
	configtest.WriteFile(t, "notes.txt", "")
	configtest.WriteFile(t, "relay-2/config.toml", "role = ")

	output, err := runCommandLine(t, "status --dir .", "")
	assert.ExpectError(t, err, "2 of 2 nodes need attention")
	first, second, _ := strings.Cut(output, "relay-10:")
	assert.ExpectText(t, first, "2 of 2 nodes have a problem.\n", "relay-2: The node's status is unknown", "settings_invalid")
	assert.ExpectText(t, second, "The relay is not running")
	output, _ = runCommandLine(t, "status --dir relay-10 --format json", "")
	assert.ExpectText(t, output, `[{"config":"relay-10/config.toml","status":{"role":"relay"`)
}

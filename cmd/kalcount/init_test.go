package main

import (
	"os"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
)

func TestInitFillsAnEmptyDirectoryAndKeepsTheKeyWhenRepeated(t *testing.T) {
	for line, otherFlag := range map[string]string{
		"init relay --dir node --network network.toml --operator alice --roles guard":           "--event-socket-group other",
		"init relay --dir node --network network.toml --operator alice --roles guard --count 2": "--name other",
		"init keeper --dir node --address 127.0.0.1:7301":                                       "--http-listen 127.0.0.1:1",
	} {
		t.Chdir(t.TempDir())
		assert.RequireNoError(t, installed.WriteNetwork("network.toml", configtest.NewGenerations()))
		assert.RequireNoError(t, os.Mkdir("node", 0o700))
		first, err := runCommandLine(t, line, "")
		assert.RequireNoError(t, err)
		_, err = runCommandLine(t, line+" "+otherFlag, "")
		assert.ExpectError(t, err, "neither empty nor the node that these flags describe")
		if repeated, err := runCommandLine(t, line, ""); err != nil || repeated != first {
			t.Errorf("%s printed %q, and then %q; error %v", line, first, repeated, err)
		}
	}
}

func TestVolunteersWhoCopyTheExampleGetDifferentNames(t *testing.T) {
	example, _, _ := strings.Cut(newInitRelayCommand().Example, "\n")
	var lines string
	for range 2 {
		t.Chdir(t.TempDir())
		assert.RequireNoError(t, installed.WriteNetwork("network.toml", configtest.NewGenerations()))
		line, err := runCommandLine(t, strings.TrimPrefix(example, "  kalcount"), "")
		assert.RequireNoError(t, err)
		lines += line
	}
	output, err := runCommandLine(t, "roster add --roster roster.csv", lines)
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "2 added")
}

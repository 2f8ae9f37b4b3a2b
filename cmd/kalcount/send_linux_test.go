package main

import (
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestSendShowsLineNumbersOfPipeOnlyOnTerminal(t *testing.T) {
	t.Parallel()
	for path, expected := range map[string]bool{"/dev/ptmx": true, os.DevNull: false} {
		stderr, err := os.OpenFile(path, os.O_WRONLY, 0)
		assert.RequireNoError(t, err)
		if actual := (&eventSender{stderr: stderr}).showsLineNumbers(); actual != expected {
			t.Errorf("showsLineNumbers is %t for %s, expected %t", actual, path, expected)
		}
		assert.RequireNoError(t, stderr.Close())
	}
}

package main

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestInitOfACollectorRefusesAnEmptyAddress(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, flags := range []string{"--address= --address a.invalid:7300", "--address a.invalid:7300 --address=", "--address a.invalid:7300,"} {
		_, err := runCommandLine(t, "init keeper --dir keeper "+flags, "")
		assert.ExpectError(t, err, `""`)
	}
	entry, err := runCommandLine(t, "init keeper --dir keeper --address a.invalid:7300,b.invalid:7300 --address c.invalid:7300", "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, entry, `'a.invalid:7300', 'b.invalid:7300', 'c.invalid:7300'`)
}

package textfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/assert"
)

type sampleTable struct {
	Name    string `toml:"table_name,omitempty"`
	Timeout Duration
	Skipped int `toml:"-"`
	Free    any
}

type sampleFile struct {
	sampleTable
	Pointer *sampleTable
	Tables  []sampleTable
	ByName  map[string]sampleTable `toml:"by_name"`
}

func TestParseTOMLRefusesTheSameKeysAsTheStrictDecoder(t *testing.T) {
	for _, format := range []string{
		"%s", "pointer.%s", "[pointer]\n%s", "pointer = { %s }", "[[tables]]\n[[tables]]\n%s", "tables = [{}, { %s }]",
		"[by_name.a]\n%s", "[by_name]\na.%s", "by_name = { a = { %s } }", "[free]\n%s", "[[tables]]\n[tables.free]\n%s", "[other]\n%s",
	} {
		for _, pair := range []string{
			"table_name = 'a'", "TABLE_NAME = 'a'", "name = 'a'", "timeout = '1s'", "timeout.duration = 1", "skipped = 1", "'-' = 1",
			"free = { a = [{ b = 1 }] }", "sampleTable = {}", "'' = 1",
		} {
			text := fmt.Sprintf(format, pair)
			expected := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(new(sampleFile))
			if err := ParseTOML("a.toml", []byte(text), new(sampleFile)); (err == nil) != (expected == nil) {
				t.Errorf("%q: error %v, expected %v", text, err, expected)
			}
		}
	}
}

func TestParseTOMLStopsAtTheFirstUnknownKey(t *testing.T) {
	text := []byte("[[tables]]\nfree = 1\n" + strings.Repeat("[[tables]]\ntimout = '1s'\n", 160_000))
	var file sampleFile
	assert.ExpectError(t, ParseTOML("a.toml", text, &file), `a.toml:4: unknown key "tables.timout"`)
	if len(file.Tables) > 0 {
		t.Errorf("decoded %d tables, expected a refusal before decoding", len(file.Tables))
	}
}

func TestParseTOMLRefusesTwoSpellingsInEveryFormOfTable(t *testing.T) {
	for _, text := range []string{
		"pointer.free = 1\npointer.Free = 2", "pointer = { free = 1, Free = 2 }", "[pointer]\nfree = 1\nFree = 2",
		"[by_name.a]\nfree = 1\nFree = 2", "by_name = { a.free = 1, a.Free = 2 }", "[pointer.free]\n[pointer.Free]",
	} {
		assert.ExpectError(t, ParseTOML("a.toml", []byte(text), new(sampleFile)), `"Free" differs from "free" only by letter case`)
	}
}

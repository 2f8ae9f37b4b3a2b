package config_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
)

func TestKeysThatDeclareSources(t *testing.T) {
	for text, expected := range map[string][]string{
		``:                          {"daemon-1"},
		`source_count = 2`:          {"daemon-1", "daemon-2"},
		`source_mode = "batch"`:     nil,
		`sources = []`:              nil,
		`sources = ["exit", "e-2"]`: {"exit", "e-2"},
		"sources = ['exit']\nsource_mode = 'batch'": {"exit"},
	} {
		cfg, err := config.Parse("config.toml", []byte("role = 'relay'\n"+text))
		assert.RequireNoError(t, err)
		if actual := cfg.ListSources(); !slices.Equal(actual, expected) {
			t.Errorf("%q declares %q, expected %q", text, actual, expected)
		}
	}
	for text, expected := range map[string]string{
		`sources = ["Exit"]`:                             `config.toml:2: sources has the name "Exit"`,
		`sources = ["../a"]`:                             "lowercase letters",
		`sources = ["a", "a"]`:                           "twice",
		"sources = ['a']\nsource_count = 2":              "source_count is 2",
		"sources = [" + strings.Repeat("'a',", 65) + "]": "at most 64",
	} {
		_, err := config.Parse("config.toml", []byte("role = 'relay'\n"+text))
		assert.ExpectError(t, err, expected)
	}
}

package config_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestFollowTableNeedsASourceAKeyAndEveryLimit(t *testing.T) {
	valid := "role = 'keeper'\nlisten = ':1'\nhttp_listen = ':2'\n" + configtest.FormatFollowTable("signed.csv", 0)
	cfg, err := config.Parse("/node/config.toml", []byte(valid))
	if err != nil || cfg.GetRosterSourcePath() != "/node/signed.csv" {
		t.Fatalf("configuration is %+v with error %v", cfg, err)
	}
	for _, test := range []struct{ old, new, expected string }{
		{"'keeper'", "'relay'", "does not apply to a relay"},
		{"source", "#", "follow_roster.source is missing"},
		{"signed.csv", "ftp://example.org/signed.csv", "neither a path nor"},
		{"public_key", "#", "follow_roster.public_key is missing"},
		{`"1s"`, `"1ms"`, "expected at least 1s"},
		{"max_changed_fraction", "#", "follow_roster.max_changed_fraction is missing"},
		{"added_fraction = 0", "added_fraction = 5", "expected a fraction from 0 to 1"},
		{"added_fraction = 0", "added_fraction = nan", "expected a fraction from 0 to 1"},
	} {
		_, err := config.Parse("/node/config.toml", []byte(strings.Replace(valid, test.old, test.new, 1)))
		assert.ExpectError(t, err, test.expected)
	}
}

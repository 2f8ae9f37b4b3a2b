package config_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
)

func TestAuditKeys(t *testing.T) {
	const keeper = "role = 'keeper'\nlisten = '127.0.0.1:1'\nhttp_listen = '127.0.0.1:2'\n"
	for keys, expected := range map[string]int{"": 7, "audit_retained_rounds = 0": 0, "audit_retained_rounds = 30": 30} {
		cfg, err := config.Parse("config.toml", []byte(keeper+keys))
		assert.RequireNoError(t, err)
		if count := cfg.GetAuditRetainedRounds(); count != expected {
			t.Errorf("%q retains %d rounds, expected %d", keys, count, expected)
		}
	}
	for text, expected := range map[string]string{
		keeper + "audit_retained_rounds = -1":                            "config.toml:4: audit_retained_rounds is -1, expected 0 to 1000",
		"role = 'relay'\naudit_retained_rounds = 0":                      "audit_retained_rounds does not apply to a relay",
		keeper + "blocked_relays = ['" + strings.Repeat("ab", 32) + "']": "blocked_relays does not apply to a keeper",
	} {
		_, err := config.Parse("config.toml", []byte(text))
		assert.ExpectError(t, err, expected)
	}
}

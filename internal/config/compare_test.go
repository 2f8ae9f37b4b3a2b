package config

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestEmptyProxyIsRefused(t *testing.T) {
	_, err := Parse("config.toml", []byte("role = 'relay'\nproxy = ''\n"))
	assert.ExpectError(t, err, "config.toml:2: proxy is empty")
}

// A backup, node add and node replace encode the loaded configuration again.
func TestEncodingKeepsTheEffectOfEveryZeroValue(t *testing.T) {
	fields := reflect.VisibleFields(reflect.TypeFor[Config]())
	for _, header := range []string{"role = 'relay'\n", "role = 'tally'\nlisten = 'a:1'\nhttp_listen = 'a:2'\n"} {
		for _, field := range fields {
			for _, value := range []string{"''", "0", "[]", "false"} {
				key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
				loaded, err := Parse("config.toml", []byte(header+key+" = "+value+"\n"))
				if err != nil {
					continue
				}
				text, err := loaded.Encode()
				assert.RequireNoError(t, err)
				reloaded, err := Parse("config.toml", text)
				assert.RequireNoError(t, err)
				if !reflect.DeepEqual(reloaded, loaded) {
					t.Errorf("%s = %s gives %+v, and after an encoding %+v", key, value, loaded, reloaded)
				}
			}
		}
	}
}

package config

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// RequireSettings returns an error unless c, a result of Load, has the value of each key that template sets.
func (c *Config) RequireSettings(template *Config) error {
	text, err := template.Encode()
	if err != nil {
		return err
	}
	resolved, err := Parse(c.Path, text)
	if err != nil {
		return err
	}
	given, givenErr := template.encodeValues()
	expected, expectedErr := resolved.encodeValues()
	actual, actualErr := c.encodeValues()
	if err := cmp.Or(givenErr, expectedErr, actualErr); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(given)) {
		switch {
		case reflect.DeepEqual(actual[key], expected[key]):
		case actual[key] == nil:
			return fmt.Errorf("%s lacks %s: add it there", c.Path, key)
		case key == "proxy":
			// Either URL may hold a password.
			return fmt.Errorf("%s has another proxy: change it there", c.Path)
		default:
			return fmt.Errorf("%s is %#v, expected %#v", key, actual[key], expected[key])
		}
	}
	return nil
}

// encodeValues returns the keys that Encode writes, with their values.
func (c *Config) encodeValues() (values map[string]any, _ error) {
	text, err := c.Encode()
	err = cmp.Or(err, toml.Unmarshal(text, &values))
	return values, err
}

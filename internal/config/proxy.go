package config

import (
	"errors"
	"net/url"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// errInvalidProxy omits the value, which may hold a password.
var errInvalidProxy = errors.New("is invalid, expected socks5://HOST:PORT or socks5://USER:PASSWORD@HOST:PORT")

// ErrEmptyProxy is for a proxy that is given without a value, as by an unset variable.
var ErrEmptyProxy = errors.New("is empty, expected socks5://HOST:PORT: omit it only if the relay's address is public")

// parseProxy also accepts socks5h, by which other programs ask the proxy to look up names.
func parseProxy(text string) (string, error) {
	parsed, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(text), "/"))
	if err != nil {
		return "", errInvalidProxy
	}
	port, portErr := strconv.ParseUint(parsed.Port(), 10, 16)
	isSOCKS5 := parsed.Scheme == "socks5" || parsed.Scheme == "socks5h"
	hasAddress := parsed.Hostname() != "" && portErr == nil && port > 0
	if !isSOCKS5 || !hasAddress || parsed.Path+parsed.RawQuery+parsed.Fragment != "" {
		return "", errInvalidProxy
	}
	return parsed.String(), nil
}

// checkEmptyProxy returns ErrEmptyProxy if the valid configuration text has the key proxy without a value.
func checkEmptyProxy(text []byte) error {
	var file struct {
		Proxy *string `toml:"proxy"`
	}
	if toml.Unmarshal(text, &file) == nil && file.Proxy != nil && *file.Proxy == "" {
		return ErrEmptyProxy
	}
	return nil
}

// MayHoldPassword reports whether the configuration has a proxy with a user, or a roster's URL, which can hold a token.
func (c *Config) MayHoldPassword() bool {
	return strings.Contains(c.Proxy, "@") || c.FollowRoster != nil && c.FollowRoster.HasURL()
}

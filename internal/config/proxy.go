package config

import (
	"errors"
	"net/url"
	"strconv"
	"strings"
)

// errInvalidProxy omits the value, which may hold a password.
var errInvalidProxy = errors.New("is invalid, expected socks5://HOST:PORT or socks5://USER:PASSWORD@HOST:PORT")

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

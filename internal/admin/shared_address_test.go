package admin

import (
	"fmt"
	"io"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
)

// buildEntries returns the entries of a tally and its keepers, in the order of addresses.
func buildEntries(addresses ...string) (entries []config.Entry) {
	for index, address := range addresses {
		entry := config.Entry{Role: config.Keeper, Collector: configtest.NewCollector(fmt.Sprint("collector-", index), index)}
		entry.Address = address
		entries = append(entries, entry)
	}
	entries[0].Role = config.Tally
	return entries
}

func TestTwoCollectorsCannotGetOneAddress(t *testing.T) {
	path := t.TempDir() + "/network.toml"
	assert.ExpectError(t, CreateNetwork(io.Discard, path, "kalvane", buildEntries("a.example:1", "b.example:1", "B.example:1")), "both have the address")
	entries := buildEntries("a.example:1", "b.example:1", "b.example:2")
	entries[0].OtherAddresses = []string{"b.example:2"}
	assert.ExpectError(t, CreateNetwork(io.Discard, path, "kalvane", entries), "both have the address")
	entries[0].OtherAddresses = nil
	assert.RequireNoError(t, CreateNetwork(io.Discard, path, "kalvane", entries))
}

func TestNodeCannotGetTheAddressOfAnotherCollector(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	generations := configtest.NewGenerations()
	generations[0].Keepers[1].OtherAddresses = []string{"b.example:1"}
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
	options := NodeOptions{Directory: t.TempDir() + "/sibling", Address: "b.example:1"}
	assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, options), "both have the address")
	addSibling(t, cfg)
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, options), "both have the address")
}

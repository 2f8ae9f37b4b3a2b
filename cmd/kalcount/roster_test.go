package main

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/roster"
)

func requireCommandLine(t *testing.T, line, stdin string) {
	t.Helper()
	_, err := runCommandLine(t, line, stdin)
	assert.RequireNoError(t, err)
}

func formatRosterLine(index int) string {
	return fmt.Sprintf("relay-%d,%s,operator-%d,guard exit", index, configtest.NewKey(index).Public(), index)
}

func loadRelays(t *testing.T, path string) []roster.Relay {
	t.Helper()
	loaded, err := roster.Load(path)
	assert.RequireNoError(t, err)
	return loaded.Relays
}

func TestRosterEditsKeepCommentsAndExtraColumns(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "roster.csv", "# kalcount signature: outdated\n# Reviewed in May\nnotes,name,public_key,operator,roles,contact\n"+
		"\"a, b\","+formatRosterLine(0)+",-1\nc,"+formatRosterLine(1)+",d\n")
	configtest.WriteFile(t, "weights.csv", "name,weight\nrelay-0,3\nrelay-2,4\n")
	requireCommandLine(t, "roster add --roster roster.csv", formatRosterLine(2))
	requireCommandLine(t, "roster remove --roster roster.csv relay-1", "")
	requireCommandLine(t, "roster weights --roster roster.csv weights.csv", "")
	expected := "# Reviewed in May\nname,public_key,operator,roles,weight,notes,contact,kalcount_unlisted\n" +
		formatRosterLine(0) + ",3,\"a, b\",-1,listed: exit_weight=7 guard_weight=7 weight=7\n" +
		formatRosterLine(2) + ",4,,,unlisted: weight=0\n"
	if text := configtest.ReadFile(t, "roster.csv"); text != expected {
		t.Errorf("roster.csv is:\n%s\nexpected:\n%s", text, expected)
	}
}

// hookReader calls hook before its first read.
type hookReader struct {
	io.Reader
	hook func()
}

func (r *hookReader) Read(buffer []byte) (int, error) {
	if hook := r.hook; hook != nil {
		r.hook = nil
		hook()
	}
	return r.Reader.Read(buffer)
}

func TestRosterAddKeepsEditsMadeWhileItWaitsForInput(t *testing.T) {
	t.Chdir(t.TempDir())
	requireCommandLine(t, "roster add --roster roster.csv", formatRosterLine(0)+"\n"+formatRosterLine(1))
	root := newRootCommand()
	root.SetArgs(strings.Fields("roster add --roster roster.csv"))
	root.SetOut(io.Discard)
	root.SetIn(&hookReader{strings.NewReader(formatRosterLine(2)), func() { requireCommandLine(t, "roster remove --roster roster.csv relay-0", "") }})
	assert.RequireNoError(t, root.ExecuteContext(t.Context()))
	if relays := loadRelays(t, "roster.csv"); len(relays) != 2 || relays[0].Name != "relay-1" {
		t.Errorf("relays are %v, expected relay-1 and relay-2", relays)
	}
}

func TestConcurrentRosterAddsLoseNoRow(t *testing.T) {
	t.Chdir(t.TempDir())
	const relayCount = 40
	var group sync.WaitGroup
	for index := range relayCount {
		group.Go(func() {
			if _, err := runCommandLine(t, "roster add --roster roster.csv", formatRosterLine(index)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if count := len(loadRelays(t, "roster.csv")); count != relayCount {
		t.Errorf("roster has %d relays, expected %d", count, relayCount)
	}
}

func TestRosterAddScalesWeightsThatFillTheLimit(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "roster.csv", "name,public_key,operator,roles,weight\n"+
		formatRosterLine(0)+",250000000000000\n"+formatRosterLine(1)+",750000000000000\n")
	requireCommandLine(t, "roster add --roster roster.csv", formatRosterLine(2))
	if relays := loadRelays(t, "roster.csv"); relays[1].Weight != 3*relays[0].Weight || relays[2].Weight != relays[1].Weight {
		t.Errorf("relays are %v, expected weights in the ratio 1:3:3", relays)
	}
}

func TestRosterOutputReplacesOnlyAnotherRoster(t *testing.T) {
	t.Chdir(t.TempDir())
	requireCommandLine(t, "keygen --output a.key", "")
	requireCommandLine(t, "keygen --output b.key", "")
	configtest.WriteFile(t, "listing.csv", "name,public_key,operator,roles,country\n"+formatRosterLine(0)+",de\n")
	for line, path := range map[string]string{
		"roster sign --roster listing.csv --key a.key --output ./a.key":     "a.key",
		"roster sign --roster listing.csv --key a.key --output b.key":       "b.key",
		"roster sign --roster listing.csv --key a.key --output listing.csv": "listing.csv",
		"roster import --output ./listing.csv listing.csv":                  "listing.csv",
	} {
		before := configtest.ReadFile(t, path)
		_, err := runCommandLine(t, line, "")
		assert.ExpectError(t, err, "name another file")
		if configtest.ReadFile(t, path) != before {
			t.Fatalf("%q replaced %s", line, path)
		}
	}
	for range 2 {
		requireCommandLine(t, "roster import --output roster.csv listing.csv", "")
		requireCommandLine(t, "roster sign --roster roster.csv --key a.key --output roster.csv", "")
	}
}

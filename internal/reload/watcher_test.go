package reload

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
)

func TestWatcherLoadsOnlyStableValidFiles(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	watcher, err := NewWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	pollAndExpect := func(expectedRelayCount int, expectedProblem string) {
		t.Helper()
		watcher.poll(time.Now())
		if count := len(watcher.current.Load().Rosters[0].Content.Relays); count != expectedRelayCount {
			t.Errorf("roster has %d relays, expected %d", count, expectedRelayCount)
		}
		if problem := watcher.problem.Load(); (problem != nil) != (expectedProblem != "") {
			t.Errorf("problem is %v, expected %q", problem, expectedProblem)
		} else if problem != nil {
			assert.ExpectText(t, problem.Description, expectedProblem)
		}
	}

	// The first 5 rows of the new roster are a valid roster.
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(5))
	pollAndExpect(12, "")
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(20))
	pollAndExpect(12, "")
	pollAndExpect(20, "")

	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(13)+"relay-x,abc")
	pollAndExpect(20, "")
	pollAndExpect(20, "roster.csv:15")
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(14))
	pollAndExpect(20, "roster.csv:15")
	pollAndExpect(14, "")

	rewritten := configtest.NewGenerations()
	rewritten[0].Keepers[1] = configtest.NewCollector("keeper-c", 30)
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, rewritten))
	pollAndExpect(14, "")
	pollAndExpect(14, "changes or omits generation 1")
	if watcher.current.Load().Generations[0].ComputeDigest() != configtest.NewGenerations()[0].ComputeDigest() {
		t.Error("the rewritten network file was loaded")
	}
}

func TestWatcherReloadsBlockedRelays(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	watcher, err := NewWatcher(cfg, configtest.NewKey(0).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	original, err := os.ReadFile(cfg.Path)
	assert.RequireNoError(t, err)
	var keys []string
	for _, relay := range watcher.current.Load().Rosters[0].Content.Relays {
		keys = append(keys, strconv.Quote(relay.PublicKey.String()))
	}
	for _, test := range []struct {
		keys            []string
		expectedCount   int
		expectedProblem string
	}{
		{[]string{keys[0], strings.ToUpper(keys[1]), keys[0]}, 2, ""},
		{keys[:9], 9, ""},
		{[]string{`"relay-3"`}, 9, `public key "relay-3" is not 64 hexadecimal digits`},
		{nil, 0, ""},
	} {
		configtest.WriteFile(t, cfg.Path, string(original)+"\nblocked_relays = ["+strings.Join(test.keys, ", ")+"]\n")
		watcher.poll(time.Now())
		watcher.poll(time.Now())
		if count := len(watcher.current.Load().BlockedRelays); count != test.expectedCount || watcher.current.Load().BlockedRelays == nil {
			t.Errorf("%d relays are blocked after the list %v, expected %d", count, test.keys, test.expectedCount)
		}
		if problem := watcher.problem.Load(); (problem != nil) != (test.expectedProblem != "") {
			t.Errorf("problem is %v, expected %q", problem, test.expectedProblem)
		} else if problem != nil {
			assert.ExpectText(t, problem.Description, test.expectedProblem)
		}
	}
}

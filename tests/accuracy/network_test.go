package accuracy

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	keeperCount   = 6
	roundDuration = 4 * time.Second
	waitTimeout   = time.Minute
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler)) // Every source would log its relay's start and death.
	os.Exit(harness.RunMain(m))
}

// relay is a running relay with its source.
type relay struct {
	*harness.Node
	source *client.Client
	roles  string
}

type network struct {
	*harness.Network
	relays []*relay
}

// startNetwork starts one relay per element of roles, and returns once every relay counts.
func startNetwork(t *testing.T, measurement string, roles []string) *network {
	n := &network{Network: harness.NewNetwork(t, harness.Options{
		RelayCount: len(roles), KeeperCount: keeperCount, Measurement: measurement, HasDaemons: true,
		RoundDuration: roundDuration, ReportGrace: roundDuration, PublishTimeout: waitTimeout,
	})}
	rosterPath := filepath.Join(n.Directory, "roster.csv")
	text, err := os.ReadFile(rosterPath)
	assert.RequireNoError(t, err)
	rows := strings.Split(string(text), "\n")
	for index, role := range roles {
		rows[1+index] = strings.Replace(rows[1+index], "guard exit", role, 1)
	}
	assert.RequireNoError(t, os.WriteFile(rosterPath, []byte(strings.Join(rows, "\n")), 0o600))
	assert.RequireNoError(t, n.StartAll())
	for index, node := range n.Relays {
		assert.RequireNoError(t, node.WaitUntilListening(waitTimeout))
		source, err := client.Open(node.GetEventSocket(), client.Options{})
		assert.RequireNoError(t, err)
		n.relays = append(n.relays, &relay{node, source, roles[index]})
		// The test's context has ended by then, so Close does not wait for the relay.
		t.Cleanup(func() { _ = source.Close(t.Context()) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for _, r := range n.relays {
		assert.RequireNoError(t, r.source.WaitUntilCounting(ctx))
	}
	return n
}

// sendEvent returns the ID of the round in which the event counts.
func (r *relay) sendEvent(t *testing.T, format string, arguments ...any) string {
	tick, err := r.source.Send(fmt.Appendf(nil, format, arguments...))
	assert.RequireNoError(t, err)
	return api.FormatRoundID(time.Unix(tick, 0).Truncate(roundDuration))
}

// waitForNextRound returns the ID of the next round once it has started.
func waitForNextRound() string {
	start := time.Now().Truncate(roundDuration).Add(roundDuration)
	time.Sleep(time.Until(start))
	return api.FormatRoundID(start)
}

func (n *network) waitForTotals(t *testing.T, roundID string) api.Totals {
	_, err := n.Tally.WaitForRoundState(waitTimeout, roundID, "published")
	assert.RequireNoError(t, err)
	totals, err := api.FetchTotals(n.Tally.URL, roundID)
	assert.RequireNoError(t, err)
	return totals
}

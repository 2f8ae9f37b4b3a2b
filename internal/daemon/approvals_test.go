package daemon

import (
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/status"
)

func TestNodesMergeTheCommandsThatTheyHaveMissed(t *testing.T) {
	const firstAddress, secondAddress = "127.0.0.2:0", "127.0.0.10:1"
	type command struct{ nodeIndex, relayCount int }
	for name, test := range map[string]struct {
		commands       []command
		expectedCounts []int
	}{
		"two approvals":                      {[]command{{0, 13}, {1, 14}}, []int{12, 13, 14}},
		"withdrawal at the other node":       {[]command{{0, 13}, {1, 12}}, []int{12}},
		"only one node has a withdrawal":     {[]command{{0, 13}, {1, 13}, {0, 14}, {0, 13}}, []int{12, 13}},
		"either command may be a withdrawal": {[]command{{0, 13}, {1, 13}, {0, 14}, {1, 14}, {0, 13}, {1, 14}}, []int{12}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := configtest.NewNode(t, config.Keeper, 1)
			directory := t.TempDir()
			assert.RequireNoError(t, admin.AddNode(t.Context(), io.Discard, first, admin.NodeOptions{Directory: directory + "/second", Address: secondAddress, Listeners: anyPortListeners}))
			second, err := config.Load(filepath.Join(directory, "second", config.FileName))
			assert.RequireNoError(t, err)
			nodes := []*config.Config{first, second}
			for _, c := range test.commands {
				installedtest.ApproveRosters(t, nodes[c.nodeIndex], c.relayCount)
			}
			var expected []string
			for _, relayCount := range test.expectedCounts {
				relays, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(relayCount)))
				assert.RequireNoError(t, err)
				expected = append(expected, relays.ComputeDigest().String())
			}
			slices.Sort(expected)
			var siblings siblingNetwork
			siblings.startNode(t, first, firstAddress)
			siblings.startNode(t, second, secondAddress)
			for _, cfg := range nodes {
				waitForReport(t, cfg, func(report *status.Report) bool {
					return slices.Equal(slices.Sorted(slices.Values(report.Rosters)), expected)
				})
			}
		})
	}
}

var anyPortListeners = admin.Listeners{Listen: "127.0.0.1:0", HTTPListen: "127.0.0.1:0"}

package daemon

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
)

// siblingNetwork routes the addresses of one collector's nodes to their listeners, and no other address.
type siblingNetwork struct{ listeners sync.Map }

func (n *siblingNetwork) startNode(t *testing.T, cfg *config.Config, address string) (stop func()) {
	options := isolatedOptions
	options.WrapListener = func(listener net.Listener) net.Listener {
		n.listeners.Store(address, listener.Addr().String())
		return listener
	}
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if target, found := n.listeners.Load(address); found {
			return new(net.Dialer).DialContext(ctx, network, target.(string))
		}
		return nil, errors.New("no peer is running")
	}
	stopNode := startNode(t, cfg, options)
	return func() {
		n.listeners.Delete(address)
		stopNode()
	}
}

func hasProblem(report *status.Report, kind node.ProblemKind) bool {
	return slices.ContainsFunc(report.Problems, func(problem node.Problem) bool { return problem.Kind == kind })
}

func TestNodesFollowEachOthersFilesAndNameAnEditedOne(t *testing.T) {
	const firstAddress, secondAddress = "127.0.0.2:0", "127.0.0.10:1"
	first := configtest.NewNode(t, config.Keeper, 1)
	directory := t.TempDir()
	assert.RequireNoError(t, admin.AddNode(t.Context(), io.Discard, first, admin.NodeOptions{Directory: directory + "/second", Address: secondAddress, Listeners: anyPortListeners}))
	second, err := config.Load(filepath.Join(directory, "second", config.FileName))
	assert.RequireNoError(t, err)
	approveRoster := func(cfg *config.Config, relayCount int) {
		assert.RequireNoError(t, admin.Approve(t.Context(), io.Discard, cfg, configtest.WriteFile(t, directory+"/roster.csv", configtest.FormatRoster(relayCount)), admin.ApproveOptions{}))
	}
	var siblings siblingNetwork
	stopFirst := siblings.startNode(t, first, firstAddress)
	approveRoster(first, 13)
	approveRoster(first, 14)
	siblings.startNode(t, second, secondAddress)
	waitForReport(t, second, func(report *status.Report) bool { return len(report.Rosters) == 3 })

	// The first node misses a change of addresses and of the network file.
	stopFirst()
	previous, err := installed.LoadSettings(second)
	assert.RequireNoError(t, err)
	nextVersion := previous.Memberships[0].Version + 1
	configtest.WriteMembership(t, second, network.SignMembership(configtest.NewKey(1), nextVersion, []string{firstAddress, secondAddress, "127.0.0.11:0"}))
	generations := configtest.NewGenerations()
	generations[0].Tally.Address = "127.0.0.20:0"
	assert.RequireNoError(t, installed.WriteNetwork(directory+"/moved.toml", generations))
	assert.ExpectError(t, admin.InstallNetwork(t.Context(), io.Discard, second, directory+"/moved.toml"), "is stored at this node")
	assert.RequireNoError(t, os.RemoveAll(first.StateDirectory))
	siblings.startNode(t, first, firstAddress)
	waitForReport(t, first, func(*status.Report) bool {
		settings, err := installed.LoadSettings(first)
		return err == nil && settings.Memberships[0].Version == nextVersion && settings.Generations[0].Tally.Address == generations[0].Tally.Address
	})

	// An edit of the configured file is an approval, and one of a stored file is an error.
	configtest.WriteFile(t, second.Roster, configtest.FormatRoster(15))
	waitForLatestRoster(t, first, 15)
	latest := installedtest.LoadApprovals(t, first, approval.Roster).Log.FindLatest()
	configtest.WriteFile(t, installed.Open(first).GetTextPath(approval.Roster, latest.Digest), configtest.FormatRoster(16))
	waitForProblem(t, first, node.SettingsInvalid, "run kalcount approve on the right file")
	installedtest.ApproveRosters(t, first, 15)
	for _, cfg := range []*config.Config{first, second} {
		waitForReport(t, cfg, func(report *status.Report) bool {
			return len(report.Rosters) == 3 && !hasProblem(report, node.SettingsInvalid) && !hasProblem(report, node.NodesDiffer)
		})
	}
}

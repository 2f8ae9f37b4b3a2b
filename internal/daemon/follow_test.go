package daemon

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

func waitForLatestRoster(t *testing.T, cfg *config.Config, relayCount int) {
	t.Helper()
	expected, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(relayCount)))
	assert.RequireNoError(t, err)
	waitForReport(t, cfg, func(report *status.Report) bool {
		return report.Rosters[len(report.Rosters)-1] == expected.ComputeDigest().String()
	})
}

func waitForProblem(t *testing.T, cfg *config.Config, kind node.ProblemKind, expectedText string) {
	t.Helper()
	waitForReport(t, cfg, func(report *status.Report) bool {
		return slices.ContainsFunc(report.Problems, func(problem node.Problem) bool {
			return problem.Kind == kind && strings.Contains(problem.Description+problem.Action, expectedText)
		})
	})
}

func TestNodesShareFollowedRostersAndTheirBaseline(t *testing.T) {
	const firstAddress, secondAddress = "127.0.0.2:0", "127.0.0.10:1"
	firstSource, secondSource := t.TempDir(), t.TempDir()
	server := httptest.NewServer(http.FileServer(http.Dir(firstSource)))
	t.Cleanup(server.Close)
	publish := func(directory, text string) {
		assert.RequireNoError(t, storage.ReplaceFile(directory+"/signed.csv", []byte(text)))
	}
	first := configtest.NewNode(t, config.Keeper, 1)
	secondDirectory := t.TempDir() + "/second"
	assert.RequireNoError(t, admin.AddNode(t.Context(), io.Discard, first, admin.NodeOptions{Directory: secondDirectory, Address: secondAddress, Listeners: anyPortListeners}))
	first = configtest.EnableFollowing(t, first, server.URL+"/signed.csv", 0.25)
	second := configtest.EnableFollowing(t, &config.Config{Path: filepath.Join(secondDirectory, config.FileName)}, secondSource+"/signed.csv", 0.25)
	var siblings siblingNetwork
	stopFirst := siblings.startNode(t, first, firstAddress)
	waitForProblem(t, first, node.RosterSourceFailing, "HTTP status is 404")
	replayed := configtest.SignRoster(t, 13, time.Now())
	publish(firstSource, configtest.SignRoster(t, 15, time.Now()))
	waitForLatestRoster(t, first, 15)

	// The second node starts only after a person has made the followed roster the baseline of another.
	assert.RequireNoError(t, admin.Approve(t.Context(), io.Discard, first, firstSource+"/signed.csv", admin.ApproveOptions{}))
	publish(firstSource, configtest.SignRoster(t, 17, time.Now()))
	waitForLatestRoster(t, first, 17)
	siblings.startNode(t, second, secondAddress)
	waitForLatestRoster(t, second, 17)

	stopFirst()
	publish(secondSource, configtest.SignRoster(t, 19, time.Now()))
	waitForProblem(t, second, node.ApprovalMissing, "added relays: 4, but max_added_fraction allows 3")
	waitForProblem(t, second, node.ApprovalMissing, "kalcount approve --config")
	publish(secondSource, configtest.SignRoster(t, 18, time.Now()))
	waitForLatestRoster(t, second, 18)

	publish(firstSource, replayed)
	siblings.startNode(t, first, firstAddress)
	waitForProblem(t, first, node.RosterSourceFailing, "not after the latest approval")
	waitForLatestRoster(t, first, 18)

	// An approval that changes only the origin of the latest roster reaches the other node too.
	assert.ExpectError(t, admin.Approve(t.Context(), io.Discard, second, secondSource+"/signed.csv", admin.ApproveOptions{}), "is stored at this node")
	waitForReport(t, first, func(*status.Report) bool {
		return !installedtest.LoadApprovals(t, first, approval.Roster).Log.FindLatest().IsFollowed()
	})
}

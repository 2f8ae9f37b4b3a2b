package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/worker"
)

func TestMain(m *testing.M) {
	worker.RunAndExitIfRequested(worker.DrawNoiseSeed, keystore.ServeRoundKey)
	os.Exit(m.Run())
}

// isolatedOptions runs a node that reaches no peer.
var isolatedOptions = Options{
	Logger: slog.New(slog.DiscardHandler),
	Dial:   func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no peer is running") },
}

func waitForReport(t *testing.T, cfg *config.Config, isExpected func(*status.Report) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		report, err := status.Fetch(t.Context(), cfg)
		assert.RequireNoError(t, err)
		if isExpected(report) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("unexpected report at the timeout: %+v", report)
		}
	}
}

// startNode returns once the node answers, with a function that stops it.
func startNode(t *testing.T, cfg *config.Config, options Options) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, cfg, options) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Run returned %v, expected nil", err)
		}
	})
	t.Cleanup(stop)
	waitForReport(t, cfg, func(report *status.Report) bool { return report.Version != "" || len(result) > 0 })
	return stop
}

func TestEachRoleRunsOnceAndRestartsInOneProcess(t *testing.T) {
	for role, keyNumber := range map[config.Role]int{config.Tally: 0, config.Keeper: 1, config.Relay: 100} {
		t.Run(string(role), func(t *testing.T) {
			cfg := configtest.NewNode(t, role, keyNumber)
			for range 2 {
				stop := startNode(t, cfg, isolatedOptions)
				assert.ExpectError(t, Run(t.Context(), cfg, isolatedOptions), "in use by another kalcount process")
				waitForReport(t, cfg, func(report *status.Report) bool { return report.PublicKey == configtest.NewKey(keyNumber).Public() })
				stop()
				for _, path := range []string{cfg.GetStatusSocket(), cfg.EventSocket} {
					if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
						t.Errorf("socket %s remains after a clean stop", path)
					}
				}
			}
		})
	}
}

func TestRunningCollectorReloadsApprovalsAndReportsBadFiles(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	startNode(t, cfg, isolatedOptions)
	path := installedtest.Approve(t, cfg, approval.Roster, configtest.FormatRoster(13), time.Now())
	waitForReport(t, cfg, func(report *status.Report) bool { return len(report.Rosters) == 2 })
	configtest.WriteFile(t, path, "name,")
	waitForReport(t, cfg, func(report *status.Report) bool {
		return len(report.Rosters) == 2 && slices.ContainsFunc(report.Problems, func(problem node.Problem) bool { return problem.Kind == node.SettingsInvalid })
	})
}

func TestRunRefusesUnsafeSetUps(t *testing.T) {
	assert.ExpectError(t, Run(t.Context(), configtest.NewNode(t, config.Keeper, 0), isolatedOptions), "does not list the public key")

	first, second := configtest.NewNode(t, config.Relay, 100), configtest.NewNode(t, config.Relay, 101)
	stop := startNode(t, first, isolatedOptions)
	second.EventSocket = first.EventSocket
	assert.ExpectError(t, Run(t.Context(), second, isolatedOptions), "event_socket: another process is listening")
	stop()
	second.StateDirectory = first.StateDirectory
	assert.ExpectError(t, Run(t.Context(), second, isolatedOptions), "belongs to the public key")
	first.EventSocketGroup = "no-such-group"
	assert.ExpectError(t, Run(t.Context(), first, isolatedOptions), "event_socket_group")
}

func TestRunStopsWhenItsListenerFails(t *testing.T) {
	options := isolatedOptions
	options.WrapListener = func(listener net.Listener) net.Listener {
		listener.Close()
		return listener
	}
	assert.ExpectError(t, Run(t.Context(), configtest.NewNode(t, config.Tally, 0), options), "listen: ")
}

func TestCorruptLogIsReported(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	content := storage.AppendRecord(storage.AppendRecord(nil, []byte("first")), []byte("second"))
	content[storage.RecordHeaderSize] ^= 1
	configtest.WriteFile(t, cfg.StateDirectory+"/schedule-log", string(content))
	startNode(t, cfg, isolatedOptions)
	waitForReport(t, cfg, func(report *status.Report) bool { return report.CorruptLogCount == 1 })
}

package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// steppedLedger is a tally's ledger as a node.Machine.
type steppedLedger struct{ *ledger.Ledger }

func (l steppedLedger) Step() time.Time {
	alarm := node.NewAlarm(l.GetEnvironment().Now(), time.Minute)
	l.Ledger.Step(alarm)
	return alarm.Next
}

// runLedger starts a tally on the state directory of cfg, whose keepers answer from source. It lets the tally catch up before
// and after each request.
func runLedger(t *testing.T, peers *nodetest.Peers, cfg *config.Config, source *ledger.Ledger, requests ...func(*ledger.Ledger)) {
	store, err := storage.Open(cfg.StateDirectory)
	assert.RequireNoError(t, err)
	defer store.Close()
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), store, peers.BuildSettings(), nodetest.RoundID.Time())
	started := steppedLedger{ledger.Open(env)}
	for _, request := range append(requests, func(*ledger.Ledger) {}) {
		runtime.SetTime(runtime.Now().Add(time.Minute))
		runtime.RunUntilIdle(started, func(_ network.Collector, message protocol.Message) protocol.Message {
			if fetch, isFetch := message.(*protocol.FetchRequest); isFetch {
				return source.HandleFetch(fetch)
			}
			response := source.HandleSync(message.(*protocol.SyncRequest))
			response.Time = runtime.Now().UnixMilli()
			return response
		})
		request(started.Ledger)
	}
}

func TestAdviceRepairsEveryFileOfAPublishedRound(t *testing.T) {
	// So many rounds make the ledger read their records from its cache.
	const roundCount, corruptID = 17, nodetest.RoundID - 600
	peers := nodetest.NewPeers(t)
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), nodetest.RoundID.Time())
	source := ledger.Open(env)
	for index := range roundCount {
		published := peers.BuildPublication(t, nodetest.RoundID-protocol.RoundID(60*(index+1)), protocoltest.Outcome{})
		assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	intact := configtest.NewNode(t, config.Tally, 0)
	runLedger(t, peers, intact, source)
	for _, directory := range []string{ledger.RecordDirectory, ledger.ResultDirectory, ledger.SummaryDirectory} {
		for _, fault := range []string{"corrupt", "missing"} {
			t.Run(directory+" "+fault, func(t *testing.T) {
				cfg := configtest.NewNode(t, config.Tally, 0)
				name := directory + "/" + corruptID.String()
				assert.RequireNoError(t, os.CopyFS(cfg.StateDirectory, os.DirFS(intact.StateDirectory)))
				path := filepath.Join(cfg.StateDirectory, name)
				data := []byte(configtest.ReadFile(t, path))
				data[len(data)/2] ^= 1
				if configtest.WriteFile(t, path, string(data)); fault == "missing" {
					assert.RequireNoError(t, os.Remove(path))
				}
				err := Create(cfg, t.TempDir()+"/backup.tar.gz")
				assert.ExpectError(t, err, name+" is "+fault)
				assert.ExpectError(t, err, "restart the node and request /v1/rounds/ID/result and /v1/rounds/ID/summary")
				runLedger(t, peers, cfg, source, func(l *ledger.Ledger) { _, _ = l.ReadResult(corruptID) }, func(l *ledger.Ledger) { _, _ = l.ReadSummary(corruptID) })
				configtest.ReadFile(t, filepath.Join(backUpAndRestore(t, cfg).StateDirectory, name))
			})
		}
	}
}

func TestBackupFailsIfTheRunningNodeMayHaveMoreResults(t *testing.T) {
	defer func(original time.Duration) { catchUpTimeout = original }(catchUpTimeout)
	buildHistory := func(publishedCount int) *status.History {
		return &status.History{RoundCounts: map[string]int{string(ledger.Published): publishedCount}}
	}
	for name, test := range map[string]struct {
		// The node answers with each history in turn, and repeats the last.
		histories     []*status.History
		hasNoRound    bool
		expectedError string
	}{
		"caught up":            {histories: []*status.History{buildHistory(1)}},
		"catches up meanwhile": {histories: []*status.History{nil, buildHistory(1)}},
		"catching up":          {histories: []*status.History{nil}, expectedError: "catching up"},
		"round was deleted":    {histories: []*status.History{buildHistory(2)}, expectedError: "has published 2 rounds"},
		"before any round":     {histories: []*status.History{nil}, hasNoRound: true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Keeper, 1)
			catchUpTimeout = time.Duration(len(test.histories)-1) * time.Hour
			if !test.hasNoRound {
				writePublishedRound(t, cfg)
				installedtest.RecordUsage(t, cfg, approval.Measurement, approval.Version{Digest: measurement.NewDefault().ComputeDigest()}, nil)
			}
			assert.RequireNoError(t, os.MkdirAll(cfg.StateDirectory, 0o700))
			listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
			assert.RequireNoError(t, err)
			defer listener.Close()
			go func() {
				for index := 0; ; index = min(index+1, len(test.histories)-1) {
					connection, err := listener.Accept()
					if err != nil {
						return
					}
					status.Send(connection, &status.Report{History: test.histories[index]})
				}
			}()
			path := t.TempDir() + "/backup.tar.gz"
			if err := Create(cfg, path); test.expectedError != "" {
				assert.ExpectError(t, err, test.expectedError)
			} else {
				assert.RequireNoError(t, err)
			}
			_, err = Restore(path, t.TempDir()+"/restored")
			assert.RequireNoError(t, err)
		})
	}
}

func TestBackupIsWrittenAlthoughTheNodeCannotBeAsked(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	path := t.TempDir() + "/backup.tar.gz"
	writePublishedRound(t, cfg)
	// A loop of links fails for root too, as the socket's mode does for another user.
	assert.RequireNoError(t, os.Symlink(cfg.GetStatusSocket(), cfg.GetStatusSocket()))
	assert.ExpectError(t, Create(cfg, path), "cannot ask the node")
	restored, err := Restore(path, t.TempDir()+"/restored")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, configtest.ReadFile(t, restored.StateDirectory+"/results/"+roundName), "published result")
}

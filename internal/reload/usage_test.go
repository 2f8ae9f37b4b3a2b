package reload

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// watchedLedger is the settings watcher and the ledger of a tally. Its rosters are named by their number of relays.
type watchedLedger struct {
	*ledger.Ledger
	watcher *Watcher
	runtime *nodetest.Runtime
}

func openWatchedLedger(t *testing.T, peers *nodetest.Peers, cfg *config.Config) *watchedLedger {
	assert.RequireNoError(t, migrate.ImportInstalledFiles(cfg))
	watcher, err := NewWatcher(cfg, peers.GetTallyKey().Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), nil, nodetest.RoundID.Time())
	env.GetSettings = watcher.current.Load
	opened := &watchedLedger{ledger.Open(env), watcher, runtime}
	watcher.AttachLedger(opened.Ledger, nil)
	return opened
}

func (w *watchedLedger) recordUsage() {
	w.watcher.recordUsage(&control.Replicator{Node: &control.Node{Files: w.watcher.directory}, Ledger: w.Ledger})
}

func (w *watchedLedger) Step() time.Time {
	alarm := node.NewAlarm(w.GetEnvironment().Now(), time.Minute)
	w.Ledger.Step(alarm)
	return alarm.Next
}

// catchUp fetches from keepers that answer from source, and lets the watcher reload.
func (w *watchedLedger) catchUp(source *ledger.Ledger) {
	w.runtime.RunUntilIdle(w, func(_ network.Collector, request protocol.Message) protocol.Message {
		if fetch, isFetch := request.(*protocol.FetchRequest); isFetch {
			return source.HandleFetch(fetch)
		}
		return source.HandleSync(request.(*protocol.SyncRequest))
	})
	w.recordUsage()
	for range 3 {
		w.watcher.poll(time.Now())
	}
}

func formatTestRoster(t *testing.T, size int) []byte {
	var text bytes.Buffer
	assert.RequireNoError(t, protocoltest.NewRoster(size).WriteCSV(&text))
	return text.Bytes()
}

func TestNodeRetiresWhatTheRoundsThatItHasMissedHaveRetired(t *testing.T) {
	for name, test := range map[string]struct {
		// The copy is made while rounds use 20, and approved are pending. published lists the rosters of the later rounds.
		approved, published, expected []int
	}{
		"no change":                         {[]int{21}, []int{20, 20}, []int{20, 21}},
		"approval has come into use":        {[]int{21, 22}, []int{20, 21}, []int{21, 22}},
		"rollback to the file of the copy":  {[]int{21}, []int{20, 25, 20}, []int{20}},
		"rollback to a pending file":        {[]int{21, 22}, []int{25, 21}, []int{21}},
		"rollback between pending files":    {[]int{21, 22, 23}, []int{22, 21}, []int{21}},
		"rollback some rounds ago":          {[]int{21, 22, 23}, []int{22, 21, 21, 21, 21, 21}, []int{21}},
		"roster in use is not at this node": {[]int{21}, []int{20, 25}, []int{25}},
	} {
		for _, isRestored := range []bool{true, false} {
			t.Run(fmt.Sprint(name, " restored=", isRestored), func(t *testing.T) {
				peers := nodetest.NewPeers(t)
				cfg := configtest.NewNode(t, config.Tally, 0)
				assert.RequireNoError(t, errors.Join(os.Remove(cfg.IdentityKey), os.Remove(cfg.Network)))
				assert.RequireNoError(t, errors.Join(installed.WriteKey(cfg.IdentityKey, peers.GetTallyKey()), installed.WriteNetwork(cfg.Network, peers.Generations)))
				configtest.WriteFile(t, cfg.Roster, string(formatTestRoster(t, 20)))
				env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), nodetest.RoundID.Time())
				source := ledger.Open(env)
				publishRound := func(index, size int) {
					if index > 0 && size != len(peers.Roster.Relays) {
						peers.RosterVersion++
					}
					peers.Roster = protocoltest.NewRoster(size)
					published := peers.BuildPublication(t, nodetest.RoundID+protocol.RoundID(60*(index-10)), protocoltest.Outcome{})
					assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
				}
				publishRound(0, 20)
				openWatchedLedger(t, peers, cfg).catchUp(source)
				for _, size := range test.approved {
					installedtest.Approve(t, cfg, approval.Roster, string(formatTestRoster(t, size)), nodetest.RoundID.Time())
				}
				openWatchedLedger(t, peers, cfg).catchUp(source)
				if isRestored {
					directory := t.TempDir()
					// The command reports that the state directory lacks the rounds, and writes the rest.
					_ = backup.Create(cfg, directory+"/backup.tar.gz")
					var err error
					cfg, err = backup.Restore(directory+"/backup.tar.gz", directory+"/restored")
					assert.RequireNoError(t, err)
				}
				for index, size := range test.published {
					publishRound(index+1, size)
				}
				started := openWatchedLedger(t, peers, cfg)
				started.catchUp(source)
				var sizes []int
				for _, approved := range started.GetApprovals().Rosters {
					sizes = append(sizes, len(approved.Content.Relays))
				}
				expected := test.expected
				if isRestored {
					expected = expected[:1]
				}
				if !slices.Equal(sizes, expected) {
					t.Errorf("approved rosters are %v, expected %v", sizes, expected)
				}
			})
		}
	}
}

func TestNodeThatCannotRecordItsRoundsSaysSo(t *testing.T) {
	peers := nodetest.NewPeers(t)
	cfg := configtest.NewNode(t, config.Tally, 0)
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, peers.Generations))
	opened := openWatchedLedger(t, peers, cfg)
	path := installed.Open(cfg).GetRecordPath(approval.Roster)
	for _, record := range []string{"corrupt", configtest.ReadFile(t, path)} {
		configtest.WriteFile(t, path, record)
		opened.recordUsage()
		if problem := opened.watcher.recordingProblem.Load(); (problem != nil) != (record == "corrupt") {
			t.Errorf("the problem is %v, expected one only with a corrupt record", problem)
		}
	}
}

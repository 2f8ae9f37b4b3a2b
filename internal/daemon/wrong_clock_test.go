package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/system"
)

// offsetPeer answers with a clock that is offset ahead of this machine's.
type offsetPeer struct {
	mockPeer
	offset time.Duration
}

func (p offsetPeer) Handle(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) {
	respond(&protocol.SyncResponse{Time: time.Now().Add(p.offset).UnixMilli()})
}

// startOtherCollectors returns options with which keeper 1 reaches both other collectors, whose clocks are offset ahead.
func startOtherCollectors(t *testing.T, offset time.Duration) Options {
	generation := configtest.NewGenerations()[0]
	options := addMockServer(t, isolatedOptions, offsetPeer{offset: offset}, configtest.NewKey(0), generation.Tally.Address)
	return addMockServer(t, options, offsetPeer{offset: offset}, configtest.NewKey(2), generation.Keepers[1].Address)
}

// runFailingStart returns the number of keys that remain.
func runFailingStart(t *testing.T, cfg *config.Config, options Options) (keyCount int) {
	failing := *cfg
	failing.HTTPListen = "127.0.0.1:invalid"
	assert.ExpectError(t, Run(t.Context(), &failing, options), "http_listen")
	keys, err := keystore.ListKeyTimes(cfg.RoundKeyDirectory)
	assert.RequireNoError(t, err)
	return len(keys)
}

func TestSiblingDoesNotOutvoteTheOtherCollectorsAtAFailedStart(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteMembership(t, cfg, network.SignMembership(configtest.NewKey(1), 1, []string{"own:1", siblingAddress, "stopped:1"}))
	options := addMockServer(t, startOtherCollectors(t, -24*time.Hour), offsetPeer{}, configtest.NewKey(1), siblingAddress)
	createRoundKey(t, cfg, -2*time.Hour)
	if count := runFailingStart(t, cfg, options); count != 1 {
		t.Errorf("%d keys remain, expected 1", count)
	}
}

func TestClockThatIsBehindKeepsNoKeyAtAFailedStart(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	createRoundKey(t, cfg, time.Hour)
	if count := runFailingStart(t, cfg, startOtherCollectors(t, 24*time.Hour)); count != 0 {
		t.Errorf("%d keys remain, expected none", count)
	}
}

// This machine's uptime exceeds the key's remaining life, like that of a host to which the node has moved.
func TestUptimeOfAnotherBootErasesNoKeyAtAFailedStart(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	createRoundKey(t, cfg, -2*time.Hour)
	keys, err := keystore.ListKeyTimes(cfg.RoundKeyDirectory)
	assert.RequireNoError(t, err)
	rawClock := system.OpenRawClock(isolatedOptions.Logger)
	options := startOtherCollectors(t, -24*time.Hour)
	for _, test := range []struct {
		bootID        string
		expectedCount int
	}{{"other", 1}, {rawClock.BootID, 0}} {
		deadlines := node.KeyDeadlines{BootID: test.bootID, Deadlines: []node.KeyDeadline{{Round: keys[0].ID, Expiry: keys[0].Expiry, Remaining: rawClock.Read()}}}
		store, err := storage.Open(cfg.StateDirectory)
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, errors.Join(store.Write(node.KeyDeadlinesName, codec.Encode(deadlines)), store.Close()))
		if count := runFailingStart(t, cfg, options); count != test.expectedCount {
			t.Errorf("with the boot ID %q, %d keys remain, expected %d", test.bootID, count, test.expectedCount)
		}
		content, err := storage.ReadRecordFile(filepath.Join(cfg.StateDirectory, node.KeyDeadlinesName))
		assert.RequireNoError(t, errors.Join(err, codec.Decode(content, &deadlines)))
		if deadlines.BootID != rawClock.BootID {
			t.Errorf("the deadlines have the boot ID %q, expected %q, so that later starts count the time", deadlines.BootID, rawClock.BootID)
		}
	}
}

func TestKeeperWithItsClockAheadWaitsForItsKeyVolume(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	options := startOtherCollectors(t, -24*time.Hour)
	createRoundKey(t, cfg, -2*time.Hour)
	startNode(t, cfg, options)()
	assert.RequireNoError(t, errors.Join(os.Rename(cfg.RoundKeyDirectory, cfg.RoundKeyDirectory+".detached"), os.Mkdir(cfg.RoundKeyDirectory, 0o700)))
	startNode(t, cfg, options)
	if report, err := status.Fetch(t.Context(), cfg); err != nil || !strings.Contains(report.Headline, "waiting for its round keys") {
		t.Errorf("the report is %+v with error %v, expected a waiting keeper", report, err)
	}
}

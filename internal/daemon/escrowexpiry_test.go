package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/transport/peerserver"
)

const siblingAddress = "sibling:1"

// mockPeer answers every request with its inventories.
type mockPeer []protocol.Inventory

func (mockPeer) GetRequestLimit(identity.PublicKey) int { return protocol.MaxCollectorMessageSize }
func (mockPeer) IsCollector(identity.PublicKey) bool    { return true }
func (m mockPeer) Handle(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) {
	respond(&protocol.SyncResponse{Time: time.Now().UnixMilli(), Inventories: m})
}

// startMockPeer returns options with which a keeper reaches peer, as its sibling or as the tally, and no other node.
func startMockPeer(t *testing.T, peer mockPeer, isSibling bool) Options {
	if isSibling {
		return addMockServer(t, isolatedOptions, peer, configtest.NewKey(1), siblingAddress)
	}
	return addMockServer(t, isolatedOptions, peer, configtest.NewKey(0), configtest.NewGenerations()[0].Tally.Address)
}

// addMockServer returns options with which a keeper also reaches peer.
func addMockServer(t *testing.T, options Options, peer node.Server, key identity.PrivateKey, peerAddress string) Options {
	listener, err := peerserver.Listen(t.Context(), "tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	dial := options.Dial
	server := peerserver.New(key, peer, options.Logger, peerserver.Options{
		MaxHandshakes: 16, MaxRelaySockets: 16, MaxHeldConnections: peerserver.DefaultMaxHeldConnections,
		GetPollSchedule: func() node.PollSchedule { return node.PollSchedule{} },
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	options.Dial = func(ctx context.Context, protocolName, address string) (net.Conn, error) {
		if address != peerAddress {
			return dial(ctx, protocolName, address)
		}
		return new(net.Dialer).DialContext(ctx, protocolName, listener.Addr().String())
	}
	return options
}

func listEscrowFiles(t *testing.T, cfg *config.Config) []keystore.EscrowKeyFile {
	files, _, err := keystore.ReadEscrowFiles(cfg.RoundKeyDirectory)
	assert.RequireNoError(t, err)
	return files
}

// newAbsentKeeper returns one node of three, which has run with daily rounds and has stopped absence ago.
func newAbsentKeeper(t *testing.T, absence time.Duration) *config.Config {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteMembership(t, cfg, network.SignMembership(configtest.NewKey(1), 1, []string{"own:1", siblingAddress, "stopped:1"}))
	stop := startNode(t, cfg, isolatedOptions)
	waitForReport(t, cfg, func(*status.Report) bool { return len(listEscrowFiles(t, cfg)) > 0 })
	stop()
	getPath := func(firstRound int64) string {
		return filepath.Join(cfg.RoundKeyDirectory, fmt.Sprintf("escrow-%d.secret", firstRound))
	}
	stopTime := time.Now().Add(-absence)
	path := getPath(stopTime.Unix())
	assert.RequireNoError(t, errors.Join(os.Rename(getPath(int64(listEscrowFiles(t, cfg)[0].FirstRound)), path), os.Chtimes(path, stopTime, stopTime)))
	return cfg
}

// advanceMarks has the effect of a wait for duration on the marks of the escrow keys.
func advanceMarks(t *testing.T, cfg *config.Config, duration time.Duration) {
	for _, file := range listEscrowFiles(t, cfg) {
		assert.RequireNoError(t, keystore.MarkEscrowKey(cfg.RoundKeyDirectory, file.FirstRound, file.MarkTime.Add(-duration)))
	}
}

func TestStartThatKeepsFailingErasesTheShareOfAMissedRound(t *testing.T) {
	const day = 24 * time.Hour
	buildInventory := func(age time.Duration, votes, aborts protocol.KeeperSet) protocol.Inventory {
		start := time.Now().Add(-age)
		return protocol.Inventory{Times: protocol.Times{ID: protocol.RoundID(start.Unix()), End: start.Add(day).Unix(), Expiry: start.Add(2 * day).Unix()}, Votes: votes, Aborts: aborts}
	}
	for name, test := range map[string]struct {
		absence  time.Duration
		peer     mockPeer
		isErased bool
	}{
		"no node answers":                    {10 * day, nil, true},
		"no round can have expired":          {day, nil, false},
		"a round has expired without a vote": {10 * day, mockPeer{buildInventory(4*day, 0b11, 0), buildInventory(3*day, 0, 0b10)}, true},
		"the schedule has become shorter":    {day, mockPeer{{Times: protocol.Times{ID: protocol.RoundID(time.Now().Unix() - 7200), Expiry: time.Now().Unix() - 3600}}}, true},
		"the keeper has voted or aborted":    {10 * day, mockPeer{buildInventory(11*day, 0, 0), buildInventory(4*day, 0b01, 0), buildInventory(3*day, 0, 0b01), buildInventory(day, 0, 0)}, false},
	} {
		for _, isSibling := range []bool{true, false} {
			cfg := newAbsentKeeper(t, test.absence)
			options := isolatedOptions
			if test.peer != nil {
				options = startMockPeer(t, test.peer, isSibling)
			}
			cfg.StateDirectory = filepath.Join(cfg.Path, "state")
			// The timeout is two sync timeouts, which are 10 minutes.
			for index, delay := range []time.Duration{0, 5 * time.Minute, 6 * time.Minute} {
				advanceMarks(t, cfg, delay)
				assert.ExpectError(t, Run(t.Context(), cfg, options), "state")
				if isErased := len(listEscrowFiles(t, cfg)) == 0; isErased != (test.isErased && index == 2) {
					t.Errorf("%s, isSibling is %t: isErased is %t after start %d", name, isSibling, isErased, index)
				}
			}
		}
	}
}

// A keeper of one node lists no escrow key, so its check is complete at once.
func TestRunThatLastsClearsTheMarks(t *testing.T) {
	t.Parallel()
	cfg := configtest.NewNode(t, config.Keeper, 1)
	startNode(t, cfg, isolatedOptions)
	const firstRound protocol.RoundID = 1_000_000
	configtest.WriteFile(t, filepath.Join(cfg.RoundKeyDirectory, fmt.Sprintf("escrow-%d.secret", int64(firstRound))), "")
	waitForReport(t, cfg, func(*status.Report) bool { return listEscrowFiles(t, cfg)[0].MarkTime.Equal(firstRound.Time()) })
}

func TestStartThatHangsErasesTheShareOfAMissedRound(t *testing.T) {
	t.Parallel()
	cfg := newAbsentKeeper(t, 240*time.Hour)
	options := isolatedOptions
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	options.WrapStore = func(store node.Store) node.Store {
		for advanceMarks(t, cfg, time.Hour); len(listEscrowFiles(t, cfg)) > 0 && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
		return store
	}
	if assert.RequireNoError(t, Run(ctx, cfg, options)); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the escrow key has remained for as long as the start has hung")
	}
}

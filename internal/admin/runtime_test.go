package admin

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
)

// The tests of this package open no connection, and share these variables.
var (
	// runningNodes maps each address that answers to its node.
	runningNodes = map[string]*config.Config{}
	// knownProgress is what every running node reports.
	knownProgress succession.Progress
	// knownResult, unless it is nil, is the result that every running node supplies.
	knownResult *protocol.Evidence
	// commandTime is the wall clock of the commands.
	commandTime = proposalTime
	// commandClockLag is how far that is behind the clock of the running nodes.
	commandClockLag time.Duration
	// onCall, unless it is nil, runs before each request.
	onCall func()
	// onSleep, unless it is nil, replaces the running nodes' polls.
	onSleep func()
)

func TestMain(m *testing.M) {
	newRuntime = func(_ context.Context, key identity.PrivateKey) (control.Runtime, func() error) {
		return fakeRuntime{key.Public()}, func() error { return nil }
	}
	os.Exit(m.Run())
}

// setForTest assigns value to variable until the test ends.
func setForTest[Value any](t *testing.T, variable *Value, value Value) {
	original := *variable
	t.Cleanup(func() { *variable = original })
	*variable = value
}

type fakeRuntime struct{ sender identity.PublicKey }

func (fakeRuntime) Now() time.Time { return commandTime }

// Sleep lets every running node poll its siblings.
func (fakeRuntime) Sleep(time.Duration) {
	if onSleep != nil {
		onSleep()
		return
	}
	for _, cfg := range runningNodes {
		_ = openNode(cfg).CopyFromSiblings() // The waiting command reports a missing copy.
	}
}

func (r fakeRuntime) CallAll(endpoints []network.Collector, request protocol.Message, _ time.Duration) (replies []control.Reply) {
	for _, endpoint := range endpoints {
		if onCall != nil {
			onCall()
		}
		reply := control.Reply{Err: errors.New("connection refused")}
		if cfg := runningNodes[endpoint.Address]; cfg != nil {
			reply = control.Reply{Message: r.answerRequest(openNode(cfg), request)}
		}
		replies = append(replies, reply)
	}
	return replies
}

func (r fakeRuntime) answerRequest(callee *control.Node, request protocol.Message) protocol.Message {
	result := cmp.Or(knownResult, new(protocol.Evidence))
	switch request := request.(type) {
	case *protocol.ApprovalRequest:
		return callee.AnswerApprovalRequest(request)
	case *protocol.CommandIDRequest:
		// The simulation covers the IDs that other collectors store.
		if request.Collector != callee.Key.Public() {
			return new(protocol.CommandIDResponse)
		}
		return callee.AnswerCommandIDRequest(nil, r.sender, request)
	case *protocol.SyncRequest:
		return &protocol.SyncResponse{Time: commandTime.Add(commandClockLag).UnixMilli(), Inventories: []protocol.Inventory{{Times: protocol.Times{ID: result.Round}, Summary: codec.Digest{1}}}}
	case *protocol.FetchRequest:
		return result
	}
	return callee.AnswerNetworkRequest(r.sender, request.(*protocol.NetworkRequest), knownProgress)
}

func openNode(cfg *config.Config) *control.Node {
	key, err := config.LoadKey(cfg.IdentityKey)
	if err != nil {
		panic(err)
	}
	return &control.Node{Files: installed.Open(cfg), Runtime: fakeRuntime{key.Public()}, Key: key, Slot: cfg.NodeIndex, Output: io.Discard}
}

// startNode makes cfg answer at address until the test ends.
func startNode(t *testing.T, cfg *config.Config, address string) {
	runningNodes[address] = cfg
	t.Cleanup(func() { delete(runningNodes, address) })
}

func stopNode(cfg *config.Config) {
	maps.DeleteFunc(runningNodes, func(_ string, running *config.Config) bool { return running == cfg })
}

func writeStateFile(t *testing.T, cfg *config.Config, name string, value any) {
	configtest.WriteFile(t, filepath.Join(cfg.StateDirectory, name), string(storage.AppendRecord(nil, codec.Encode(value))))
}

// storeResult gives each node the record of a result of the round that starts at a Unix time.
func storeResult(t *testing.T, start int64, nodes ...*config.Config) {
	id := protocol.RoundID(start)
	for _, cfg := range nodes {
		writeStateFile(t, cfg, "rounds/"+id.String(), map[string]any{"times": protocol.Times{ID: id}, "summary": codec.Digest{1}})
	}
}

// storeMembership makes a record of version 1, signed by key, the only one in the state directory of cfg.
func storeMembership(t *testing.T, cfg *config.Config, key identity.PrivateKey, addresses ...string) {
	record := protocol.CollectorMembership{Collector: key.Public(), Membership: network.SignMembership(key, 1, addresses)}
	writeStateFile(t, cfg, ledger.MembershipsName, []protocol.CollectorMembership{record})
}

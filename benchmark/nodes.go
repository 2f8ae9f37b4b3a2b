package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const localRelayCount = 10

// localNetwork runs nodes of the kalcount binary on loopback. Its builder signs with their keys.
type localNetwork struct {
	layout.Layout
	builder *protocoltest.Builder
	binary  string
	// ctx ends, with the cause, when a node exits by itself.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	releasePorts func()
	processes    sync.WaitGroup
	// startNodes sets relayProcesses and sources, by relay.
	relayProcesses []*nodeProcess
	sources        []*client.Client
}

type nodeProcess struct {
	id int
	// stop returns once the process has exited.
	stop func()
}

func (b *benchmark) createNetwork(ctx context.Context, name string, m *measurement.Measurement) (*localNetwork, error) {
	topology := workload.Topology{KeeperCount: b.plan.Network.KeeperCount, TallyNodeCount: 1, KeeperNodeCount: 1}
	basePort, releasePorts, err := layout.ReservePorts(topology)
	if err != nil {
		return nil, err
	}
	builder := &protocoltest.Builder{Keys: map[identity.PublicKey]identity.PrivateKey{}, Measurement: m, Roster: protocoltest.NewRoster(localRelayCount)}
	n := &localNetwork{builder: builder, binary: b.getPath("kalcount"), releasePorts: releasePorts, Layout: layout.Layout{
		Directory: b.getPath(name), BasePort: basePort, Topology: topology, Hosts: []string{layout.Loopback},
		Measurement: m, Relays: builder.Roster.Relays,
		// This gives the keys of protocoltest.NewKey.
		DeriveKey: func(name string) [32]byte { return codec.HashBytes([]byte(name)) },
	}}
	for _, node := range n.ListNodes() {
		key := n.DeriveIdentity(node.GetName())
		builder.Keys[key.Public()] = key
	}
	n.ctx, n.cancel = context.WithCancelCause(ctx)
	builder.Generations = n.BuildGenerations()
	if err := n.Write(n.ListNodes(), workload.ListIndexes(localRelayCount)); err != nil {
		n.stopNodes()
		return nil, err
	}
	return n, nil
}

// stopNodes ends every process and releases the ports.
func (n *localNetwork) stopNodes() {
	n.cancel(nil)
	n.processes.Wait()
	n.releasePorts()
}

func (n *localNetwork) startNode(role config.Role, name string) (*nodeProcess, error) {
	logFile, err := os.OpenFile(filepath.Join(n.Directory, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	c := newCommand(ctx, n.binary, string(role), "--config", n.GetPath(name, config.FileName))
	c.Stdout, c.Stderr = logFile, logFile
	if err := c.Start(); err != nil {
		cancel()
		return nil, err
	}
	exited := make(chan struct{})
	n.processes.Go(func() {
		defer close(exited)
		if err := c.Wait(); ctx.Err() == nil {
			n.cancel(fmt.Errorf("%s exited by itself: %w", name, err))
		}
	})
	return &nodeProcess{c.Process.Pid, func() { cancel(); <-exited }}, nil
}

func (n *localNetwork) startCollector(index int) (*nodeProcess, error) {
	node := workload.Node{Collector: index}
	return n.startNode(config.Role(node.GetRole()), node.GetName())
}

// startNodes starts every collector, and every relay with a source that sends no events. It returns the relays.
func (n *localNetwork) startNodes() (relays []*nodeProcess, err error) {
	for index := range 1 + n.KeeperCount {
		if _, err := n.startCollector(index); err != nil {
			return nil, err
		}
	}
	for _, relay := range n.Relays {
		process, err := n.startNode(config.Relay, relay.Name)
		if err != nil {
			return nil, err
		}
		source, err := n.openIdleSource(relay.Name)
		if err != nil {
			return nil, err
		}
		n.relayProcesses = append(n.relayProcesses, process)
		n.sources = append(n.sources, source)
	}
	return n.relayProcesses, nil
}

func (n *localNetwork) openIdleSource(relayName string) (*client.Client, error) {
	source, err := client.Open(n.GetPath(relayName, layout.EventSocket), client.Options{OnUncounted: func(string) {}})
	if err == nil {
		context.AfterFunc(n.ctx, source.Abort)
	}
	return source, err
}

func (n *localNetwork) getURL(collectorIndex int) string {
	return "http://" + n.GetHTTPAddress(workload.Node{Collector: collectorIndex})
}

// waitForRound returns the oldest round that ends after instant, once the tally lists it in the given state.
func (n *localNetwork) waitForRound(instant time.Time, state string) (match api.Round, err error) {
	err = waitUntil(n.ctx, func() error {
		rounds, err := api.FetchRounds(n.getURL(0))
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(rounds, func(round api.Round) bool { return round.End.After(instant) }); index >= 0 {
			match = rounds[index]
		}
		if match.State == state || match.IsClosed() {
			return nil
		}
		return fmt.Errorf("the round that ends after %s is not %s", instant, state)
	})
	if err == nil && match.State != state {
		err = fmt.Errorf("round %s is %s, expected %s: %s", match.ID, match.State, state, match.Reason)
	}
	return match, err
}

package ledger_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// cluster runs the ledgers of all collectors' nodes against each other. Node J of a collector has the address "NAME/J".
type cluster struct {
	t     *testing.T
	peers *nodetest.Peers
	now   time.Time
	nodes []*clusterNode
}

type clusterNode struct {
	collector
	address  string
	store    node.Store
	settings *node.Settings
	// A node that is down fails its calls. One that is unresponsive never answers those that are not polls or fetches.
	isDown, isUnresponsive bool
	// cannotDial fails the calls of this node, and none to it.
	cannotDial bool
	// cannotFetch fails only its FetchRequests.
	cannotFetch bool
	// refusesKeys fails the calls to this node, as if its network file lacked each caller.
	refusesKeys bool
	// routes maps an address that this node dials to the one that its calls reach instead.
	routes map[string]string
	// A node with hangsAtFetch answers nothing from its first FetchRequest on.
	hangsAtFetch, hasHung bool
	keeperStatus          protocol.KeeperStatus
	// heldCalls collects the callbacks of the calls to a node that has hung.
	heldCalls []func(protocol.Message, error)
	// answer replaces the confirmation of a TimeRequest, and requestCount counts those requests.
	answer       protocol.Message
	requestCount int
}

// unresponsiveRuntime drops the calls to unresponsive nodes.
type unresponsiveRuntime struct {
	node.Runtime
	cluster *cluster
	caller  identity.PublicKey
}

func (r unresponsiveRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	target := r.cluster.findNode(peer.Address)
	_, isFetch := request.(*protocol.FetchRequest)
	_, isPoll := request.(*protocol.SyncRequest)
	_, isPendingSet := request.(*protocol.PendingSetRequest)
	target.hasHung = target.hasHung || isFetch && target.hangsAtFetch
	reservation, isReservation := request.(*protocol.ResultReservation)
	switch {
	case isReservation && peer.PublicKey != r.caller && !target.isDown:
		target.ReserveAtMajority(reservation, len(target.ListOwnNodes()), func(err error) {
			r.Go(func() { done(new(protocol.Confirmation), err) })
		})
	case target.refusesKeys:
		r.Go(func() { done(nil, node.ErrKeyNotListed) })
	case target.hasHung:
		target.heldCalls = append(target.heldCalls, done)
	case isPoll || isFetch || isPendingSet || !target.isUnresponsive:
		r.Runtime.Call(peer, request, timeout, done)
	}
}

func newCluster(t *testing.T, nodeCount int) *cluster {
	c := &cluster{t: t, peers: nodetest.NewSeededPeers(t), now: roundID.Time()}
	generation := c.peers.Generations[0]
	for _, collector := range []*network.Collector{&generation.Tally, &generation.Keepers[0], &generation.Keepers[1], &generation.Keepers[2]} {
		collector.Address = collector.Name + "/0"
		for slot := 1; slot < nodeCount; slot++ {
			collector.OtherAddresses = append(collector.OtherAddresses, fmt.Sprintf("%s/%d", collector.Name, slot))
		}
	}
	for _, collector := range generation.ListCollectors() {
		for slot, address := range collector.ListAddresses() {
			c.startNode(collector.WithAddress(address), slot, c.peers.BuildSettings(), nodetest.NewStore())
		}
	}
	return c
}

// startNode replaces any node at the endpoint's address.
func (c *cluster) startNode(endpoint network.Collector, slot int, settings *node.Settings, store node.Store) *clusterNode {
	env, runtime := nodetest.NewEnvironment(c.peers.Keys[endpoint.PublicKey], store, settings, c.now)
	env.Runtime = unresponsiveRuntime{runtime, c, endpoint.PublicKey}
	env.NodeIndex = slot
	started := &clusterNode{collector: collector{ledger.Open(env), runtime}, address: endpoint.Address, store: store, settings: settings}
	c.nodes = append(slices.DeleteFunc(c.nodes, func(other *clusterNode) bool { return other.address == endpoint.Address }), started)
	return started
}

func (c *cluster) findNode(address string) *clusterNode {
	if index := slices.IndexFunc(c.nodes, func(n *clusterNode) bool { return n.address == address }); index >= 0 {
		return c.nodes[index]
	}
	return &clusterNode{isDown: true}
}

func (c *cluster) respond(peer network.Collector, request protocol.Message) protocol.Message {
	target := c.findNode(peer.Address)
	if target.isDown {
		return nil
	}
	switch request := request.(type) {
	case *protocol.SyncRequest:
		response := target.HandleSync(request)
		response.Keeper = target.keeperStatus
		return target.OmitKnownState(request, response)
	case *protocol.FetchRequest:
		return target.HandleFetch(request)
	case *protocol.ResultReservation:
		return target.HandleResultReservation(request)
	case *protocol.PendingSetRequest:
		return target.HandlePendingSet(request)
	}
	if target.requestCount++; target.answer != nil {
		return target.answer
	}
	return &protocol.TimeResponse{}
}

// runFor runs every node that is up, in steps of 100 ms. With a zero duration, it lets messages take two hops.
func (c *cluster) runFor(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for end := c.now.Add(duration); ; c.now = c.now.Add(interval) {
		for _, n := range slices.Repeat(c.nodes, 2) {
			respond := func(peer network.Collector, request protocol.Message) protocol.Message {
				if _, isFetch := request.(*protocol.FetchRequest); n.cannotDial || isFetch && n.cannotFetch {
					return nil
				}
				return c.respond(peer.WithAddress(cmp.Or(n.routes[peer.Address], peer.Address)), request)
			}
			if !n.isDown && !n.runtime.RunUntilIdle(n, respond) {
				c.t.Fatalf("%s does not become idle", n.address)
			}
		}
		if !c.now.Before(end) {
			return
		}
		for _, n := range c.nodes {
			n.runtime.SetTime(n.runtime.Now().Add(interval))
		}
	}
}

func (n *clusterNode) listProblems(kind node.ProblemKind) (descriptions []string) {
	for _, problem := range n.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems {
		if problem.Kind == kind {
			descriptions = append(descriptions, problem.Description)
		}
	}
	return descriptions
}

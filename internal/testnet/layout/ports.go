package layout

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Loopback is the host of every collector of a network on one machine.
const Loopback = "127.0.0.1"

// Ports come in blocks. A node has an HTTP port in the lower half of a block, and the TLS port tlsPortOffset above it.
// No node uses the last port of a block.
const (
	BlockSize     = 100
	NodesPerBlock = tlsPortOffset - 1
	tlsPortOffset = 50
)

// The ports in this range are below the ephemeral range, which starts at 16,384 on some Linux systems, so that no
// outgoing connection takes the port of a collector that is down. They are also below those of tests/harness, which
// start at 10,000 and are reserved in blocks of another size.
const (
	firstPort = 2_000
	lastPort  = 7_000
)

// CountPorts returns the size of the port range of a network, with a second copy of each tally node.
func CountPorts(topology workload.Topology) int {
	return (len(topology.ListNodes()) + topology.TallyNodeCount + NodesPerBlock - 1) / NodesPerBlock * BlockSize
}

// findPortIndex orders node 0 of every collector before all other nodes, so that its ports depend on no node count.
func (l *Layout) findPortIndex(node workload.Node) int {
	switch {
	case node.Index == 0:
		return node.Collector
	case node.Collector == 0:
		return l.KeeperCount + node.Index
	}
	return l.KeeperCount + l.TallyNodeCount - 1 + (node.Collector-1)*(l.KeeperNodeCount-1) + node.Index
}

func (l *Layout) formatAddress(node workload.Node, portIndex, portOffset int) string {
	port := l.BasePort + portIndex/NodesPerBlock*BlockSize + portIndex%NodesPerBlock + portOffset
	return net.JoinHostPort(l.Hosts[l.FindHost(node, len(l.Hosts))], strconv.Itoa(port))
}

// GetHTTPAddress returns the address of a node's public HTTP API.
func (l *Layout) GetHTTPAddress(node workload.Node) string {
	return l.formatAddress(node, l.findPortIndex(node), 0)
}

// ReservePorts finds CountPorts free loopback ports. Until release is called, it occupies the last port of each
// block, so that no other run chooses the same ones.
func ReservePorts(topology workload.Topology) (basePort int, release func(), err error) {
	portCount := CountPorts(topology)
	for _, block := range rand.Perm((lastPort-firstPort-portCount)/BlockSize + 1) {
		basePort = firstPort + block*BlockSize
		release, err = reserveRange(basePort, portCount)
		if err == nil {
			return basePort, release, nil
		}
	}
	return 0, nil, errors.Join(errors.New("no range of free loopback ports"), err)
}

// reserveRange probes downward, so that it touches no port of a block that another run has reserved.
func reserveRange(basePort, portCount int) (release func(), err error) {
	var reservations []net.Listener
	release = func() {
		for _, listener := range reservations {
			listener.Close()
		}
	}
	for offset := portCount - 1; offset >= 0; offset-- {
		listener, err := net.Listen("tcp", net.JoinHostPort(Loopback, strconv.Itoa(basePort+offset)))
		switch {
		case err != nil:
			release()
			return nil, err
		case offset%BlockSize == BlockSize-1:
			reservations = append(reservations, listener)
		default:
			listener.Close()
		}
	}
	return release, nil
}

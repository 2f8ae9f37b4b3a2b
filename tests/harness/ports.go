package harness

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"testing"
)

const (
	// portRangeVariable names the environment variable that replaces defaultPortRange. That lies below
	// the ephemeral range, so that no outbound connection takes the port of a node that is down.
	portRangeVariable, defaultPortRange = "KALCOUNT_TEST_PORTS", "10000-29999"
	// listenPortOffset is the distance from a node's HTTP port to its TLS port in `kalcount-testnet init`.
	listenPortOffset = 50
	blockSize        = 2 * listenPortOffset
	// A block has three slots, each for slotSize nodes.
	slotSize = 16
)

// lockOffsets holds, by slot, the port whose listener reserves it against other test processes.
var lockOffsets = []int{48, 49, 98}

// reservePorts returns the base port of free HTTP and TLS ports for nodeCount nodes, until the test ends.
func reservePorts(t testing.TB, nodeCount int) int {
	portRange := cmp.Or(os.Getenv(portRangeVariable), defaultPortRange)
	var firstPort, lastPort int
	if _, err := fmt.Sscanf(portRange, "%d-%d", &firstPort, &lastPort); err != nil || lastPort < firstPort {
		t.Fatalf("%s is %q, expected FIRST-LAST", portRangeVariable, portRange)
	}
	slotCount := (nodeCount + slotSize - 1) / slotSize
	for _, block := range rand.Perm((lastPort - firstPort + 1) / blockSize) {
		blockPort := firstPort + block*blockSize
		for slot := 0; slot+slotCount <= len(lockOffsets); slot++ {
			var lockPorts, nodePorts []int
			for _, offset := range lockOffsets[slot : slot+slotCount] {
				lockPorts = append(lockPorts, blockPort+offset)
			}
			basePort := blockPort + slot*slotSize
			for index := range nodeCount {
				nodePorts = append(nodePorts, basePort+index, basePort+index+listenPortOffset)
			}
			unlock, isLocked := listenOnPorts(lockPorts)
			if !isLocked {
				continue
			}
			if release, isFree := listenOnPorts(nodePorts); isFree {
				release()
				t.Cleanup(unlock)
				return basePort
			}
			unlock()
		}
	}
	t.Fatalf("no free ports for %d nodes in %s", nodeCount, portRange)
	return 0
}

// listenOnPorts listens on all of ports or on none.
func listenOnPorts(ports []int) (closeListeners func(), isListening bool) {
	var listeners []net.Listener
	closeListeners = func() {
		for _, listener := range listeners {
			_ = listener.Close()
		}
	}
	for _, port := range ports {
		listener, err := listenOnLoopback(port)
		if err != nil {
			closeListeners()
			return nil, false
		}
		listeners = append(listeners, listener)
	}
	return closeListeners, true
}

func listenOnLoopback(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
}

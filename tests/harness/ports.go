package harness

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

const (
	// portRangeVariable names the environment variable that replaces defaultPortRange, which lies below
	// the ephemeral range.
	portRangeVariable, defaultPortRange = "KALCOUNT_TEST_PORTS", "10000-29999"
	// blockSize is the number of ports of `kalcount-testnet init`. No node uses the last.
	blockSize               = 100
	reservationAttemptCount = 100
)

// AddressBlock is a block of ports on the loopback subnet 127.A.B.0/24, with A from 1. A program that
// uses 127.0.0.1 therefore cannot take the port of a node that is down, whichever port it chooses.
type AddressBlock struct {
	subnet   string
	basePort int
	// allocatedCount is the number of hosts after the first that AllocateHost has returned.
	allocatedCount atomic.Int32
}

// ReserveAddresses selects a block whose ports are free, and listens on its last one until the test ends.
func ReserveAddresses(t testing.TB) *AddressBlock {
	portRange := cmp.Or(os.Getenv(portRangeVariable), defaultPortRange)
	var firstPort, lastPort int
	if _, err := fmt.Sscanf(portRange, "%d-%d", &firstPort, &lastPort); err != nil || lastPort-firstPort+1 < blockSize {
		t.Fatalf("%s is %q, expected FIRST-LAST with at least %d ports", portRangeVariable, portRange, blockSize)
	}
	var err error
	for range reservationAttemptCount {
		block := &AddressBlock{
			subnet:   fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)),
			basePort: firstPort + rand.IntN((lastPort-firstPort+1)/blockSize)*blockSize,
		}
		var lock net.Listener
		if lock, err = block.listenOnPort(block.basePort + blockSize - 1); err != nil {
			continue
		}
		if err = block.probePorts(); err == nil {
			t.Cleanup(func() { _ = lock.Close() })
			return block
		}
		_ = lock.Close()
	}
	t.Fatalf("no block of %d free ports in %s: %v", blockSize, portRange, err)
	return nil
}

// probePorts fails if a program listens on one of the nodes' ports on every interface.
func (b *AddressBlock) probePorts() error {
	for offset := range blockSize - 1 {
		listener, err := b.listenOnPort(b.basePort + offset)
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	return nil
}

func (b *AddressBlock) listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", fmt.Sprint(b.subnet, "1:", port))
}

// AllocateHost returns two free HOST:PORT on a further host of the subnet. Every host gets the same two ports.
func (b *AddressBlock) AllocateHost() (first, second string) {
	host := fmt.Sprint(b.subnet, 1+b.allocatedCount.Add(1), ":")
	return fmt.Sprint(host, b.basePort), fmt.Sprint(host, b.basePort+1)
}

// AllocateAddress returns a free HOST:PORT on a further host of the network's subnet.
func (n *Network) AllocateAddress() string {
	address, _ := n.addresses.AllocateHost()
	return address
}

// rewriteHosts moves the collectors from 127.0.0.1 to the first host of the network's subnet.
func (n *Network) rewriteHosts() error {
	paths, err := filepath.Glob(filepath.Join(n.Directory, "*", "config.toml"))
	if err != nil {
		return err
	}
	for _, path := range append(paths, n.GetNetworkFile()) {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(content), "127.0.0.1:", n.addresses.subnet+"1:")), 0o600); err != nil {
			return err
		}
	}
	return nil
}

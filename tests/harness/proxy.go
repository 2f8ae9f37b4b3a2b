package harness

import (
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// LinkMode is the condition of all connections between one node and the others.
type LinkMode int32

// The link modes.
const (
	// LinkUp forwards everything.
	LinkUp LinkMode = iota
	// LinkDown silently discards all bytes in both directions.
	LinkDown
	// LinkOutboundOnly delivers what the node sends and discards what is sent to it, so that the
	// node repeats requests that its peer has already applied.
	LinkOutboundOnly
	// LinkInboundOnly delivers what is sent to the node and discards what it sends.
	LinkInboundOnly
	// LinkCorruptLengths adds 8 KiB to the length of each shorter record that the node sends, so that
	// its peer waits for bytes that do not follow. Such a connection stays open after the mode has ended.
	LinkCorruptLengths
	// LinkCorruptInboundLengths does so to the records that the node receives.
	LinkCorruptInboundLengths
	// LinkCorruptResponseLengths does so to those that follow a server's handshake on the same socket.
	LinkCorruptResponseLengths
	// LinkCorruptPayloads flips one bit in the payload of each record that the node sends.
	LinkCorruptPayloads
	// LinkSlow forwards slowSegmentSize bytes per slowSegmentInterval, in each direction of each connection.
	LinkSlow
	// LinkSiblingsDown is LinkDown for the connections with the other nodes of the same collector.
	LinkSiblingsDown
	// LinkCollectorsDown is LinkDown for the connections with collectors' nodes that have another mode.
	LinkCollectorsDown
	// LinkOutboundOnlyAfterSecondUpload becomes LinkOutboundOnly once the node has twice sent minUploadSize bytes without an answer.
	// A relay thus enrolls its seal and gets the grant for its report, and no confirmation.
	LinkOutboundOnlyAfterSecondUpload
)

const (
	minUploadSize       = 2 << 10
	slowSegmentSize     = 512
	slowSegmentInterval = 300 * time.Millisecond
)

// SetLinkMode changes the node's links in a network with Options.Proxied. The public HTTP API is not
// affected. A connection that has lost bytes is closed as soon as its link forwards again.
func (n *Node) SetLinkMode(mode LinkMode) {
	n.uploadCount.Store(0)
	n.linkMode.Store(int32(mode))
	for _, link := range n.proxies {
		link.closeCorruptedConnections()
	}
}

// IsAwaitingUpload reports whether LinkOutboundOnlyAfterSecondUpload has yet to drop anything.
func (n *Node) IsAwaitingUpload() bool { return n.getLinkMode() == LinkOutboundOnlyAfterSecondUpload }

func (n *Node) getLinkMode() LinkMode { return LinkMode(n.linkMode.Load()) }

func (n *Node) recordSentBytes(byteCount int64) {
	if size := n.unansweredSize.Add(byteCount); size >= minUploadSize && size-byteCount < minUploadSize && n.uploadCount.Add(1) == 2 {
		n.linkMode.CompareAndSwap(int32(LinkOutboundOnlyAfterSecondUpload), int32(LinkOutboundOnly))
	}
}

// resumptionMarker is the first byte of a socket that continues a suspended connection. That of a TLS
// handshake is 0x16.
const resumptionMarker = 0x80

// GetResumptionCount returns the number of sockets on which a relay has resumed a suspended
// connection, in a network with Options.Proxied.
func (n *Node) GetResumptionCount() int64 { return n.resumptionCount.Load() }

// GetFlippedBitCount returns the number of bits that the corrupting link modes have flipped on the node's connections.
func (n *Node) GetFlippedBitCount() int64 { return n.flippedBitCount.Load() }

// proxy carries the connections that one node opens to one node of a collector.
type proxy struct {
	client, server *Node
	// destination is server, or a clone of it.
	destination atomic.Pointer[Node]

	mutex     sync.Mutex
	corrupted []net.Conn
}

// insertProxies gives each node its own network file, in which the addresses of the other nodes are
// proxies. Addresses are outside the network's digest.
func (n *Network) insertProxies(t testing.TB) error {
	for _, client := range n.ListNodes() {
		path := filepath.Join(client.Directory, "proxied-network.toml")
		err := rewriteTOML(n.GetNetworkFile(), path, func(document map[string]any) error {
			entries := listCollectorEntries(document)
			for index, collector := range append([]*Node{n.Tally}, n.Keepers...) {
				var addresses []string
				for _, server := range collector.Siblings {
					addresses = append(addresses, n.startProxy(t, client, server))
				}
				delete(entries[index], "address")
				entries[index]["addresses"] = addresses
			}
			return nil
		})
		if err != nil {
			return err
		}
		if err := client.SetConfigValue("network", path); err != nil {
			return err
		}
	}
	return nil
}

// startProxy returns the address at which client reaches server. That is the server's own if client never calls it.
func (n *Network) startProxy(t testing.TB, client, server *Node) string {
	if server == client || (client.Role == "relay" && server.Role == "keeper") {
		return server.ListenAddress
	}
	listener, err := n.addresses.listenOnPort(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	link := &proxy{client: client, server: server}
	link.destination.Store(server)
	client.proxies, server.proxies = append(client.proxies, link), append(server.proxies, link)
	go link.acceptConnections(listener)
	return listener.Addr().String()
}

func (p *proxy) acceptConnections(listener net.Listener) {
	for {
		downstream, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			upstream, err := net.Dial("tcp", p.destination.Load().ListenAddress)
			if err != nil {
				_ = downstream.Close()
				return
			}
			go p.forwardBytes(downstream, upstream, p.client, p.server)
			p.forwardBytes(upstream, downstream, p.server, p.client)
		}()
	}
}

func (p *proxy) forwardBytes(input, output net.Conn, sender, receiver *Node) {
	defer input.Close()
	defer output.Close()
	buffer := make([]byte, 16<<10)
	isCorrupt := false
	var corrupter recordCorrupter
	for isFirstRead := true; ; isFirstRead = false {
		byteCount, err := input.Read(buffer)
		if err != nil {
			return
		}
		if isFirstRead && buffer[0] == resumptionMarker {
			sender.resumptionCount.Add(1)
		}
		receiver.unansweredSize.Store(0)
		sender.recordSentBytes(int64(byteCount))
		isCorrupt = isCorrupt || p.markIfBlocked(input, sender, receiver)
		if isCorrupt {
			continue
		}
		flipCount := corrupter.corruptBytes(buffer[:byteCount], sender.getLinkMode(), receiver.getLinkMode())
		sender.flippedBitCount.Add(flipCount)
		receiver.flippedBitCount.Add(flipCount)
		if err := p.writeBytes(output, buffer[:byteCount], sender, receiver); err != nil {
			return
		}
	}
}

// writeBytes writes data at the rate of LinkSlow while either node has that mode, and at the rates of their shared links.
func (p *proxy) writeBytes(output net.Conn, data []byte, sender, receiver *Node) error {
	for len(data) > 0 {
		segmentSize := len(data)
		if sender.uplink.isLimited() || receiver.downlink.isLimited() {
			segmentSize = min(segmentSize, packetSize)
		}
		if p.client.getLinkMode() == LinkSlow || p.server.getLinkMode() == LinkSlow {
			segmentSize = min(segmentSize, slowSegmentSize)
			time.Sleep(slowSegmentInterval * time.Duration(segmentSize) / slowSegmentSize)
		}
		sender.uplink.waitForTransfer(segmentSize)
		receiver.downlink.waitForTransfer(segmentSize)
		if _, err := output.Write(data[:segmentSize]); err != nil {
			return err
		}
		data = data[segmentSize:]
	}
	return nil
}

func (p *proxy) markIfBlocked(connection net.Conn, sender, receiver *Node) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isForwarding(sender, receiver) {
		return false
	}
	p.corrupted = append(p.corrupted, connection)
	return true
}

func (p *proxy) closeCorruptedConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isForwarding(p.client, p.server) || !isForwarding(p.server, p.client) {
		return
	}
	for _, connection := range p.corrupted {
		_ = connection.Close()
	}
	p.corrupted = nil
}

func isForwarding(sender, receiver *Node) bool {
	if sender.Role != "relay" && receiver.Role != "relay" {
		modes := []LinkMode{sender.getLinkMode(), receiver.getLinkMode()}
		if slices.Contains(modes, LinkSiblingsDown) && slices.Contains(sender.Siblings, receiver) || slices.Contains(modes, LinkCollectorsDown) && modes[0] != modes[1] {
			return false
		}
	}
	return sender.getLinkMode() != LinkDown && sender.getLinkMode() != LinkInboundOnly &&
		receiver.getLinkMode() != LinkDown && receiver.getLinkMode() != LinkOutboundOnly
}

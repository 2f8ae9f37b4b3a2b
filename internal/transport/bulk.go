package transport

import (
	"reflect"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxBulkConnectionCount lets bulk requests to one node run in parallel. With a loss-based congestion control, one connection
// carries only about 120 KB/s at a round trip of 150 ms and 1% loss.
const maxBulkConnectionCount = 4

// bulkIdleTimeout closes a bulk connection without a call. Its TLS keys would decrypt a recording of all that it has carried, such as
// an audit record that has since been erased.
const bulkIdleTimeout = 10 * time.Minute

// scheduleIdleClose follows the end of a call. The caller holds the mutex.
func (c *clientConnection) scheduleIdleClose() {
	switch {
	case c.endpoint.connectionIndex == 0 || len(c.calls) > 0:
	case c.idleTimer == nil:
		c.idleTimer = time.AfterFunc(bulkIdleTimeout, func() { c.closeIfUnused() })
	default:
		c.idleTimer.Reset(bulkIdleTimeout)
	}
}

// listConnections returns the connections to peer by connectionIndex, with nil for those that are not open. The caller holds the mutex.
func (c *Client) listConnections(peer network.Collector) (connections [1 + maxBulkConnectionCount]*clientConnection) {
	for index := range connections {
		connections[index] = c.connections[endpoint{peer.PublicKey, peer.Address, index}]
	}
	return connections
}

// selectBulkIndex returns the index of the first bulk connection with the fewest pending calls. The caller holds the mutex.
func (c *Client) selectBulkIndex(peer network.Collector) int {
	var callCounts [1 + maxBulkConnectionCount]int
	for index, connection := range c.listConnections(peer) {
		if connection != nil {
			callCounts[index] = len(connection.calls)
		}
	}
	return 1 + slices.Index(callCounts[1:], slices.Min(callCounts[1:]))
}

// isBulkRequest reports whether request or its response can take long on a slow link. Between collectors such a request uses
// a connection of its own, because TCP would deliver no later frame before it.
func isBulkRequest(request protocol.Message) bool {
	switch request := request.(type) {
	case *protocol.FetchRequest:
		return true
	case *protocol.ApprovalRequest:
		return request.Digest != codec.Digest{}
	case *protocol.AuditRequest:
		return request.Sender != protocol.NodeRun{}
	case *protocol.ShardRequest:
		return request.Closes
	}
	return estimateSize(reflect.ValueOf(request), minUploadSize) >= minUploadSize
}

// estimateSize returns a lower bound of the encoded size of value in bytes. It stops counting at limit.
func estimateSize(value reflect.Value, limit int) (size int) {
	switch value.Kind() {
	case reflect.Pointer:
		return estimateSize(value.Elem(), limit)
	case reflect.Struct:
		for index := 0; index < value.NumField() && size < limit; index++ {
			size += estimateSize(value.Field(index), limit-size)
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Size() == 1 {
			return value.Len()
		}
		for index := 0; index < value.Len() && size < limit; index++ {
			size += max(estimateSize(value.Index(index), limit-size), 1)
		}
	default:
	}
	return size
}

package peerserver

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// The descriptors beyond these two limits are reserved for storage, whose failure ends the process.
func TestResumptionsStayWithinTheSocketLimits(t *testing.T) {
	const relayCount, maxRelayCount, maxHandshakeCount = 12, 3, 2
	server, peer, listener := startTrackedServer(t, transporttest.EchoUnlessStatus, func(l *limits) {
		l.maxRelayConnections = maxRelayCount
		l.maxHandshakes = maxHandshakeCount
		l.stallInterval = transporttest.Timeout
	})
	tokens := make([]wire.ResumptionToken, relayCount)
	for index := range tokens {
		tokens[index] = suspendStream(t, transporttest.FirstRelayIndex+index, peer)
		waitUntil(t, "the connection is suspended", func() bool { return listener.countOpenSockets() == 0 })
	}
	// Each relay receives its next offer, and closes its socket only after mayClose.
	mayClose := make(chan struct{})
	errs := make(chan error, relayCount)
	for index, token := range tokens {
		socket := resumeSocket(t, peer, token, false)
		go func() {
			_, err := socket.Read(make([]byte, 1))
			<-mayClose
			socket.Close()
			errs <- err
		}()
		// A resumption within the limit that overlaps the next one would wait too, and leave the server below its maximum.
		waitUntil(t, "the resumption has released its handshake slot", func() bool {
			_, resumedCount := countConnections(server)
			return index >= maxRelayCount || resumedCount == index+1 && len(server.handshakeSlots) == 0
		})
	}
	// Serve holds one accepted socket while it waits for a handshake slot.
	const maxSocketCount = maxRelayCount + maxHandshakeCount + 1
	waitUntil(t, "the limit is reached", func() bool { return listener.countOpenSockets() >= maxSocketCount })
	time.Sleep(100 * time.Millisecond)
	if count := listener.countOpenSockets(); count > maxSocketCount {
		t.Errorf("the server holds %d sockets, expected at most %d", count, maxSocketCount)
	}
	close(mayClose)
	for range relayCount {
		assert.RequireNoError(t, <-errs)
	}
}

func TestOfferDoesNotCutOffAResponseThatIsBeingWritten(t *testing.T) {
	const stallInterval = 20 * time.Millisecond
	// The response exceeds the socket buffers of both ends.
	response := transporttest.CreateReport(32 << 20)
	responders := make(chan func(protocol.Message), 1)
	handler := func(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) { responders <- respond }
	// No offer is made until the response is queued.
	server, peer, _ := startTrackedServer(t, handler, func(l *limits) { l.maxHeldConnections, l.stallInterval = 1, stallInterval })
	stream := dialStream(t, transporttest.FirstRelayIndex, peer)
	assert.RequireNoError(t, stream.WriteFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
	(<-responders)(response)
	changeLimits(server, func(l *limits) { l.maxHeldConnections = 0 })
	assert.RequireNoError(t, stream.WriteFrame(2, protocol.EncodeMessage(&protocol.StatusRequest{})))
	<-responders
	time.Sleep(10 * stallInterval)
	header, err := stream.ReadHeader()
	assert.RequireNoError(t, err)
	_, err = stream.ReadResponse(header, protocol.DecodeMessage)
	assert.RequireNoError(t, err)
}

// The tally responds while it holds its own mutex, so each wait for the server's would delay every other request.
func TestRequestIsAnsweredWhileTheServerMutexIsHeld(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus)
	client := startClient(t, transporttest.FirstRelayIndex, nil)
	sendReport := func() error {
		return (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(transporttest.ReportVectorSize), transporttest.Timeout)).Err
	}
	assert.RequireNoError(t, sendReport())
	server.mutex.Lock()
	defer server.mutex.Unlock()
	assert.RequireNoError(t, sendReport())
}

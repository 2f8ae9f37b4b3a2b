package peerserver

import (
	"testing"

	"golang.org/x/time/rate"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

func TestCopiesOfARelayDoNotEvictTheOneThatAwaitsAnAnswer(t *testing.T) {
	responders := make(chan func(protocol.Message), 1)
	server, peer := startServer(t, func(key identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
		if _, isEnrollment := request.(*protocol.EnrollRequest); isEnrollment {
			responders <- respond
		} else {
			transporttest.EchoUnlessStatus(key, request, respond)
		}
	}, func(l *limits) { l.keyTokenRate = rate.Inf })
	first := dialStream(t, transporttest.FirstRelayIndex, peer)
	assert.RequireNoError(t, first.WriteFrame(1, protocol.EncodeMessage(new(protocol.EnrollRequest))))
	respond := <-responders
	connectCopies := func() {
		for range 2 * maxConnectionsPerKey {
			checkEcho(t, dialStream(t, transporttest.FirstRelayIndex, peer))
		}
	}
	connectCopies()
	respond(new(protocol.Confirmation))
	readResponse(t, first)
	// The protection also covers the time between two requests.
	connectCopies()
	checkEcho(t, first)
	if _, count := countConnections(server); count > maxConnectionsPerKey {
		t.Errorf("the key has %d connections, expected at most %d", count, maxConnectionsPerKey)
	}
}

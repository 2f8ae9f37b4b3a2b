package peerserver

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const (
	calibrationCount = 8
	// maxDialBacklog is the number of dials that may arrive at once. The kernel drops those beyond its accept queue of 4,096.
	maxDialBacklog = 1024
)

// AnnounceAdmission is node.Environment.AnnounceAdmission. Connections do not add to relayCount, because they include
// those of relays that have turned to another node. Real handshakes are not timed, since anyone can make them slow.
func (s *Server) AnnounceAdmission(relayCount int) *protocol.Admission {
	isSuspending := relayCount > s.limits.maxHeldConnections || s.exceedsHeldLimit()
	excessCount := relayCount - min(maxDialBacklog, max(s.limits.maxQueuedConnections/2, 1))
	if excessCount <= 0 {
		return nil
	}
	acceptTime := s.calibrate() * time.Duration(excessCount)
	if isSuspending {
		return &protocol.Admission{Enrollment: acceptTime, Report: acceptTime, Reconnection: 2 * acceptTime}
	}
	return &protocol.Admission{Reconnection: acceptTime}
}

// Calibrate times a handshake for AnnounceAdmission. A tally calls it before Serve, because the relays that connect at its
// start keep every thread busy, and the time would include the wait for one.
func (s *Server) Calibrate() { s.calibrate() }

// setBusy counts the connection in busyCount, or stops counting it.
func (c *serverConnection) setBusy(isBusy bool) {
	switch {
	case !c.isRelay || c.isBusy.Swap(isBusy) == isBusy:
	case isBusy:
		c.server.busyCount.Add(1)
	default:
		c.server.busyCount.Add(-1)
	}
}

// measureHandshakeInterval returns the interval at which this process's threads can compute both ends of a handshake.
// That is about the work of one request on a new socket, with the kernel's part.
func measureHandshakeInterval(certificate tls.Certificate) time.Duration {
	config := wire.NewServerConfig(certificate, func(identity.PublicKey) error { return nil })
	var shortest time.Duration
	for index := range calibrationCount {
		clientSocket, serverSocket := net.Pipe()
		startTime := time.Now()
		var ends sync.WaitGroup
		// The duration is all that matters, and both ends have the same configuration.
		ends.Go(func() { _ = tls.Client(clientSocket, config).Handshake() })
		ends.Go(func() { _ = tls.Server(serverSocket, config).Handshake() })
		ends.Wait()
		if elapsed := time.Since(startTime); index == 0 || elapsed < shortest {
			shortest = elapsed
		}
	}
	return shortest / time.Duration(runtime.GOMAXPROCS(0))
}

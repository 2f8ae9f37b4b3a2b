package peerserver

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// workKind is a kind of request that all relays send at the same time.
type workKind uint8

const (
	enrollmentWork workKind = iota
	reportWork
	workKindCount
)

const (
	// maxCompletionGap keeps a pause or an outage from counting as work.
	maxCompletionGap = 50 * time.Millisecond
	// One completion from each relay moves an estimate by saturatedGain time constants towards the measured interval.
	// Without a backlog it moves by probingGain time constants towards zero, which finds a capacity that has grown.
	saturatedGain, probingGain = 4, 0.15
	calibrationCount           = 8
	// maxQueueTime is the wait that requests on held connections may add to the backlog. It is below the time after which
	// a relay probes a silent node.
	maxQueueTime = 500 * time.Millisecond
)

// capacityMeter estimates the interval at which the server completes each kind of work when it is saturated, whether
// processors, link or disk are the bottleneck. See journal/admission.md.
type capacityMeter struct {
	// With saturationBacklog requests in progress, completions come at the server's rate and not at the relays'.
	saturationBacklog int
	// busyCount is the number of relays' connections with a request in progress.
	busyCount atomic.Int64

	mutex sync.Mutex
	// intervals are in nanoseconds.
	intervals      [workKindCount]float64
	lastCompletion time.Time
	// isCalibrated is set once the intervals have been raised to that which the processors allow.
	isCalibrated bool
	// relayCount is that of the latest announcement.
	relayCount int
}

func (m *capacityMeter) recordCompletion(kind workKind, now time.Time, isSaturated bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sample, gain := 0.0, probingGain
	if isSaturated {
		sample, gain = float64(min(now.Sub(m.lastCompletion), maxCompletionGap)), saturatedGain
	}
	m.lastCompletion = now
	m.intervals[kind] += (sample - m.intervals[kind]) * gain / float64(max(m.relayCount, m.saturationBacklog))
}

func (m *capacityMeter) recordRequest(request protocol.Message) {
	switch isSaturated := m.busyCount.Load() >= int64(m.saturationBacklog); request.(type) {
	case *protocol.EnrollRequest:
		m.recordCompletion(enrollmentWork, time.Now(), isSaturated)
	case *protocol.Report:
		m.recordCompletion(reportWork, time.Now(), isSaturated)
	}
}

// announce returns the time that relayCount relays need, less those that can wait in the backlog. Requests that need a new
// socket cannot wait there, because the kernel drops connection attempts. Their estimates therefore start at the result of
// calibrate instead of zero. Handshakes are not measured, since anyone can make them slow.
func (m *capacityMeter) announce(relayCount int, isSuspending bool, calibrate func() time.Duration) *protocol.Admission {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.relayCount = relayCount
	if relayCount <= m.saturationBacklog {
		return nil
	}
	handshakeInterval := float64(calibrate())
	if isSuspending && !m.isCalibrated {
		for kind := range m.intervals {
			m.intervals[kind] = max(m.intervals[kind], handshakeInterval)
		}
		m.isCalibrated = true
	}
	scale := func(interval float64) time.Duration {
		return time.Duration(interval * float64(relayCount-m.saturationBacklog))
	}
	queueTime := maxQueueTime
	if isSuspending {
		queueTime = 0
	}
	return &protocol.Admission{
		Enrollment:   max(scale(m.intervals[enrollmentWork])-queueTime, 0),
		Report:       max(scale(m.intervals[reportWork])-queueTime, 0),
		Reconnection: scale(handshakeInterval + m.intervals[reportWork]),
	}
}

// AnnounceAdmission is node.Environment.AnnounceAdmission. Connections do not add to relayCount, because they include
// those of relays that have turned to another node.
func (s *Server) AnnounceAdmission(relayCount int) *protocol.Admission {
	s.mutex.Lock()
	isSuspending := relayCount > s.limits.maxHeldConnections || s.exceedsHeldLimit()
	s.mutex.Unlock()
	return s.meter.announce(relayCount, isSuspending, s.calibrate)
}

// Calibrate times a handshake for AnnounceAdmission. A tally calls it before Serve, because the relays that connect at its
// start keep every thread busy, and the time would include the wait for one.
func (s *Server) Calibrate() { s.calibrate() }

// setBusy counts the connection in the backlog, or stops counting it.
func (c *serverConnection) setBusy(isBusy bool) {
	switch {
	case !c.isRelay || c.isBusy.Swap(isBusy) == isBusy:
	case isBusy:
		c.server.meter.busyCount.Add(1)
	default:
		c.server.meter.busyCount.Add(-1)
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

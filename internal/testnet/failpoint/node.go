package failpoint

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

// Node wraps the runtime and the server of one node.
type Node struct {
	node.Runtime
	injector *Injector
	// relayIndex is -1 for a collector.
	relayIndex  int
	connectOnce sync.Once
	history     history
	// reports maps a round ID to a *reportProgress.
	reports sync.Map
	// shape holds the vector.Shape of the relay's latest layer.
	shape atomic.Value
}

type reportProgress struct {
	attemptCount atomic.Int64
	// confirmedAttempt is attemptCount at the latest confirmation.
	confirmedAttempt atomic.Int64
}

// NewNode returns the wrapper of the node with the given position in the process's NodeSpec.
func (i *Injector) NewNode(position int) *Node {
	n := &Node{injector: i, relayIndex: -1}
	if len(i.spec.RelayIndexes) > 0 {
		n.relayIndex = i.spec.RelayIndexes[position]
	}
	return n
}

// WrapRuntime makes n the runtime in front of inner. Call it once.
func (n *Node) WrapRuntime(inner node.Runtime) node.Runtime {
	n.Runtime = inner
	n.injector.mutex.Lock()
	defer n.injector.mutex.Unlock()
	n.injector.nodes = append(n.injector.nodes, n)
	return n
}

// Now implements node.Runtime with the clock offset of the conditions.
func (n *Node) Now() time.Time { return n.Runtime.Now().Add(n.injector.conditions.Load().ClockOffset) }

// Call implements node.Runtime with holds, and observes the tally's answers to a relay.
func (n *Node) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	report, isReport := request.(*protocol.Report)
	if isReport {
		report = n.addLies(report)
		request = report
		progress, _ := n.reports.LoadOrStore(report.Round, new(reportProgress))
		progress.(*reportProgress).attemptCount.Add(1)
	}
	if isReport && n.injector.conditions.Load().CorruptsMessages && rand.N(2) == 0 {
		// TLS rejects the bits that Link flips. This one reaches the tally's own checks.
		corrupted := *report
		corrupted.Vector = flipBit(report.Vector)
		request = &corrupted
	}
	proceed := func() {
		if n.injector.spec.KeepsRequests {
			n.history.addSent(request, func() { n.Runtime.Call(peer, request, timeout, func(protocol.Message, error) {}) })
		}
		sentAt := truetime.Now()
		n.Runtime.Call(peer, request, timeout, func(response protocol.Message, err error) {
			n.observeResponse(peer.PublicKey, request, response, sentAt)
			done(response, err)
		})
	}
	// A keeper is held when it receives parts. The tally is held when it receives enrollments.
	if _, isParts := request.(*protocol.PartsRequest); isParts {
		proceed()
	} else {
		n.injector.runAfterHolds(n, request, proceed)
	}
}

// ObserveDial records a relay's attempt to connect.
func (n *Node) ObserveDial() {
	if n.relayIndex >= 0 && !n.injector.spec.IsCopy {
		n.injector.events.SendObservations(record.Observations{Dials: []record.Dial{{Relay: n.relayIndex, Time: truetime.Now()}}})
	}
}

func (n *Node) observeResponse(peer identity.PublicKey, request, response protocol.Message, sentAt time.Time) {
	i := n.injector
	switch response := response.(type) {
	case *protocol.Status:
		n.connectOnce.Do(func() {
			if i.connectedCount.Add(1) == int64(len(i.spec.RelayIndexes)) {
				i.events.Send(control.Event{IsConnected: true})
			}
		})
		// A relay that has turned to another node may learn from a status that its report is included.
		for _, status := range response.Rounds {
			if status.Reported {
				n.observeConfirmedReport(status.Round)
			}
		}
	case *protocol.PartsResponse:
		i.observeTags(peer, request.(*protocol.PartsRequest), response, sentAt)
	case *protocol.AdvanceResponse:
		i.observeDecisions(peer, response)
	case *protocol.Confirmation:
		switch request := request.(type) {
		case *protocol.EnrollRequest:
			n.sendConfirmation(record.Confirmation{Round: request.Round})
		case *protocol.Report:
			n.observeConfirmedReport(request.Round)
		}
	}
}

// observeConfirmedReport records a confirmation, unless the relay has had one since it last sent the report.
func (n *Node) observeConfirmedReport(round protocol.RoundID) {
	if value, wasSent := n.reports.Load(round); wasSent {
		progress := value.(*reportProgress)
		if attemptCount := progress.attemptCount.Load(); progress.confirmedAttempt.Swap(attemptCount) != attemptCount {
			n.sendConfirmation(record.Confirmation{Round: round, IsReport: true, AttemptCount: int(attemptCount)})
		}
	}
}

func (n *Node) sendConfirmation(confirmation record.Confirmation) {
	if !n.injector.spec.IsCopy {
		confirmation.Relay = n.relayIndex
		confirmation.Time = truetime.Now()
		n.injector.events.SendObservations(record.Observations{Confirmations: []record.Confirmation{confirmation}})
	}
}

// WrapServer returns a server that applies holds to the requests of inner.
func (n *Node) WrapServer(inner node.Server) node.Server { return &server{inner, n} }

type server struct {
	node.Server
	owner *Node
}

func (s *server) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	// A report that may be held or replayed outlives this call, and its vector does not.
	injector := s.owner.injector
	if report, isReport := request.(*protocol.Report); isReport && (injector.spec.KeepsRequests || len(injector.conditions.Load().Holds) > 0) {
		retained := *report
		retained.Vector, request = bytes.Clone(report.Vector), &retained
	}
	s.owner.injector.runAfterHolds(s.owner, request, func() {
		if s.owner.injector.spec.KeepsRequests {
			s.owner.history.addReceived(request, func() { s.Server.Handle(peer, request, func(protocol.Message) {}) })
		}
		s.Server.Handle(peer, request, respond)
	})
}

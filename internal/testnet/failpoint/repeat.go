package failpoint

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// resubmissionCount is the number of concurrent copies of a relay's report.
	resubmissionCount = 50
	// historyLength is the number of requests that a collector retains in each direction.
	historyLength      = 256
	reportPollInterval = 10 * time.Millisecond
)

// history retains the latest requests of a node, as functions that send or handle them again.
type history struct {
	mutex    sync.Mutex
	sent     []func()
	received []func()
	reports  map[protocol.RoundID]func()
}

func appendBounded[Element any](elements []Element, element Element) []Element {
	return append(elements[max(len(elements)-historyLength+1, 0):], element)
}

func (h *history) addSent(request protocol.Message, send func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if report, isReport := request.(*protocol.Report); isReport {
		if h.reports == nil {
			h.reports = map[protocol.RoundID]func(){}
		}
		h.reports[report.Round] = send
	} else if !isPoll(request) {
		h.sent = appendBounded(h.sent, send)
	}
}

func (h *history) addReceived(request protocol.Message, handle func()) {
	if !isPoll(request) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.received = appendBounded(h.received, handle)
	}
}

// isPoll reports whether request is one of the frequent queries, which would displace all other requests.
func isPoll(request protocol.Message) bool {
	switch request := request.(type) {
	case *protocol.SyncRequest, *protocol.StatusRequest, *protocol.TimeRequest:
		return true
	case *protocol.ReplicaRequest:
		return request.Poll != nil
	}
	return false
}

func (h *history) waitForReport(round protocol.RoundID) func() {
	for {
		h.mutex.Lock()
		send := h.reports[round]
		h.mutex.Unlock()
		if send != nil {
			return send
		}
		time.Sleep(reportPollInterval)
	}
}

// Repeat makes each relay send its report of a round again, as soon as it has one. It makes a collector's node handle
// its latest requests again for Replay, and send its own again for Resubmit. It does not wait for them.
func (i *Injector) Repeat(repeat *control.Repeat) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, n := range i.nodes {
		go func() {
			n.repeatRequests(repeat)
			i.events.Send(control.Event{Repeated: &control.Repetition{FaultIndex: repeat.FaultIndex, Relay: n.relayIndex}})
		}()
	}
}

// repeatRequests returns once all requests are handled or sent.
func (n *Node) repeatRequests(repeat *control.Repeat) {
	n.history.mutex.Lock()
	requests := slices.Clone(n.history.sent)
	if repeat.Action == workload.Replay {
		requests = slices.Clone(n.history.received)
	}
	n.history.mutex.Unlock()
	if n.relayIndex >= 0 {
		requests = slices.Repeat([]func(){n.history.waitForReport(repeat.Round)}, resubmissionCount)
	}
	var group sync.WaitGroup
	for _, repeatRequest := range requests {
		group.Go(repeatRequest)
	}
	group.Wait()
}

package failpoint

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// resubmissionCount is the number of concurrent copies of a relay's report.
	resubmissionCount = 50
	// historyLength is the number of requests that a collector retains in each direction.
	historyLength      = 256
	reportPollInterval = 10 * time.Millisecond
)

// sender sends a retained request again.
type sender func(done func(protocol.Message, error))

// history retains the latest requests of a node.
type history struct {
	mutex    sync.Mutex
	sent     []sender
	received []func()
	reports  map[protocol.RoundID]sender
}

func appendBounded[Element any](elements []Element, element Element) []Element {
	return append(elements[max(len(elements)-historyLength+1, 0):], element)
}

func (h *history) addSent(request protocol.Message, send sender) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if report, isReport := request.(*protocol.Report); isReport {
		if h.reports == nil {
			h.reports = map[protocol.RoundID]sender{}
		}
		h.reports[report.Round] = send
	} else if _, isSync := request.(*protocol.SyncRequest); !isSync {
		h.sent = appendBounded(h.sent, send)
	}
}

func (h *history) addReceived(request protocol.Message, handle func()) {
	switch request.(type) {
	case *protocol.SyncRequest, *protocol.StatusRequest: // These frequent queries would displace all other requests.
	default:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.received = appendBounded(h.received, handle)
	}
}

func (h *history) waitForReport(round protocol.RoundID) sender {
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

// Repeat makes each relay send its report of round again, as soon as it has one. It makes a collector handle its
// latest requests again for Replay, and send its own again for Resubmit. It returns once all are answered.
func (i *Injector) Repeat(action workload.Action, round protocol.RoundID) {
	i.mutex.Lock()
	nodes := slices.Clone(i.nodes)
	i.mutex.Unlock()
	var group sync.WaitGroup
	for _, n := range nodes {
		n.history.mutex.Lock()
		senders, handlers := slices.Clone(n.history.sent), slices.Clone(n.history.received)
		n.history.mutex.Unlock()
		if action == workload.Replay {
			for _, handle := range handlers {
				group.Go(handle)
			}
			continue
		}
		group.Go(func() {
			if n.relayIndex >= 0 {
				senders = slices.Repeat([]sender{n.history.waitForReport(round)}, resubmissionCount)
			}
			group.Add(len(senders))
			for _, send := range senders {
				send(func(protocol.Message, error) { group.Done() })
			}
		})
	}
	group.Wait()
}

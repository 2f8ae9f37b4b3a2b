package register

import (
	"errors"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errValueSuperseded = errors.New("a later value has replaced this one before its transfer")

// valueRequest is a request of a commit to one peer.
type valueRequest struct {
	request protocol.RegisterRequest
	value   Value
	timeout time.Duration
	done    func(protocol.Message, error)
}

// sendValue sends next once peer has answered the previous value. A replica that is slower than the majority thereby skips
// values, instead of collecting a queue of them.
func (r *Register) sendValue(peer network.Collector, next *valueRequest) {
	r.mutex.Lock()
	superseded, isBusy := r.nextValues[peer.Address]
	r.nextValues[peer.Address] = nil
	if isBusy {
		r.nextValues[peer.Address] = next
	}
	r.mutex.Unlock()
	if !isBusy {
		r.transferValue(peer, next, false)
	} else if superseded != nil {
		superseded.done(nil, errValueSuperseded)
	}
}

// transferValue repeats the request once for a peer that lacks pages, and then continues with the peer's next value.
func (r *Register) transferValue(peer network.Collector, sent *valueRequest, isRepetition bool) {
	r.env.Call(peer, new(sent.request), sent.timeout, func(answer protocol.Message, err error) {
		response, isResponse := answer.(*protocol.RegisterResponse)
		if isResponse && response.LacksPages && !isRepetition {
			sent.request.Value = sent.value.encodeDelta(response.Pages)
			r.transferValue(peer, sent, true)
			return
		}
		if next := r.takeNextValue(peer); next != nil {
			hasSkippedValues := isResponse && next.request.Version.Sequence > sent.request.Version.Sequence+1
			if hasSkippedValues {
				next.request.Value = next.value.encodeChange(sent.value)
			}
			r.transferValue(peer, next, false)
		}
		sent.done(answer, err)
	})
}

func (r *Register) takeNextValue(peer network.Collector) *valueRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := r.nextValues[peer.Address]
	r.nextValues[peer.Address] = nil
	if next == nil {
		delete(r.nextValues, peer.Address)
	}
	return next
}

package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// ComputeMajority returns the least number of nodes that is more than half of nodeCount.
func ComputeMajority(nodeCount int) int { return nodeCount/2 + 1 }

// RequestQuorum sends request to each of peers, and calls done once: when neededCount have given a response that check
// accepts, or with an error once too many have failed. The responses are indexed like peers, and nil where none was
// accepted. check may be nil. It runs for every response, also after done, and may run concurrently with itself.
func RequestQuorum[Response any](runtime Runtime, peers []network.Collector, request protocol.Message, timeout time.Duration, neededCount int,
	check func(peerIndex int, response *Response) error, done func([]*Response, error),
) {
	var mutex sync.Mutex
	var errs []error
	responses := make([]*Response, len(peers))
	acceptedCount := 0
	isDone := neededCount <= 0 || neededCount > len(peers)
	if isDone {
		var err error
		if neededCount > 0 {
			err = fmt.Errorf("too few nodes are available: %d, of at least %d", len(peers), neededCount)
		}
		runtime.Go(func() {
			done(make([]*Response, len(peers)), err)
			runtime.Wake()
		})
	}
	// record returns the arguments of done if the outcome of peerIndex decides the call, and otherwise no responses.
	record := func(peerIndex int, response *Response, err error) ([]*Response, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			errs = append(errs, err)
		} else {
			responses[peerIndex] = response
			acceptedCount++
		}
		if isDone || acceptedCount < neededCount && len(peers)-len(errs) >= neededCount {
			return nil, nil
		}
		isDone = true
		if acceptedCount == neededCount {
			return slices.Clone(responses), nil
		}
		return slices.Clone(responses), errors.Join(errs...)
	}
	for peerIndex, peer := range peers {
		Request(runtime, peer, request, timeout, func(response *Response, err error) {
			if err == nil && check != nil {
				err = check(peerIndex, response)
			}
			if outcome, err := record(peerIndex, response, err); outcome != nil {
				done(outcome, err)
			}
		})
	}
}

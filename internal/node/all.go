package node

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// RequestFromAll sends request to each of peers, and calls done once all have answered or failed. Its arguments are
// indexed like peers.
func RequestFromAll[Response any](runtime Runtime, peers []network.Collector, request protocol.Message, timeout time.Duration, done func([]*Response, []error)) {
	if len(peers) == 0 {
		runtime.Go(func() { done(nil, nil) })
	}
	collect := CollectOutcomes(len(peers), done)
	for index, peer := range peers {
		Request(runtime, peer, request, timeout, collect(index))
	}
}

// CollectOutcomes returns a function that gives the callback for each of count requests. The last of those calls done.
func CollectOutcomes[Response any](count int, done func([]*Response, []error)) func(index int) func(*Response, error) {
	var mutex sync.Mutex
	responses := make([]*Response, count)
	errs := make([]error, count)
	return func(index int) func(*Response, error) {
		return func(response *Response, err error) {
			mutex.Lock()
			responses[index] = response
			errs[index] = err
			count--
			isLast := count == 0
			mutex.Unlock()
			if isLast {
				done(responses, errs)
			}
		}
	}
}

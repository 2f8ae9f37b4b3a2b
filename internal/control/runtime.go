package control

import (
	"context"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// SystemRuntime is the Runtime of a real process.
type SystemRuntime struct {
	// Context ends every wait.
	Context context.Context
	// Call is node.Runtime.Call.
	Call func(endpoint network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error))
}

// Now implements Runtime.
func (SystemRuntime) Now() time.Time { return time.Now() }

// Sleep implements Runtime.
func (r SystemRuntime) Sleep(duration time.Duration) { node.WaitForDelay(r.Context, duration) }

// CallAll implements Runtime.
func (r SystemRuntime) CallAll(endpoints []network.Collector, request protocol.Message, timeout time.Duration) []Reply {
	channels := make([]chan Reply, len(endpoints))
	for index, endpoint := range endpoints {
		channels[index] = make(chan Reply, 1)
		r.Call(endpoint, request, timeout, func(message protocol.Message, err error) { channels[index] <- Reply{message, err} })
	}
	replies := make([]Reply, len(endpoints))
	for index, channel := range channels {
		select {
		case replies[index] = <-channel:
		case <-r.Context.Done():
			replies[index].Err = r.Context.Err()
		}
	}
	return replies
}

package control

import (
	"context"
	"errors"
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

// NewOfflineRuntime returns a runtime in which no node answers.
func NewOfflineRuntime() SystemRuntime {
	return SystemRuntime{Context: context.Background(), Call: func(_ network.Collector, _ protocol.Message, _ time.Duration, done func(protocol.Message, error)) {
		done(nil, errors.New("the command is offline"))
	}}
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

package control

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// measureClockOffset returns the lower and the upper median of this machine's clock and of one clock of each other collector that
// answers, minus the former. They are in whole seconds, so that a right clock stays as it is.
func (n *Node) measureClockOffset(generations network.Generations) (lower, upper time.Duration) {
	before := n.Now()
	answers := askEndpoints[protocol.SyncResponse](n, n.listOtherEndpoints(generations), new(protocol.SyncRequest), probeTimeout)
	after := n.Now()
	offsets := map[identity.PublicKey]time.Duration{n.Key.Public(): 0}
	for _, a := range answers {
		if a.err == nil {
			// The node has read its clock between before and after.
			instant := time.UnixMilli(a.response.Time)
			offsets[a.node.PublicKey] = max(instant.Sub(after), 0) + min(instant.Sub(before), 0)
		}
	}
	sorted := slices.Sorted(maps.Values(offsets))
	return sorted[(len(sorted)-1)/2].Truncate(time.Second), sorted[len(sorted)/2].Truncate(time.Second)
}

// offsetRuntime is a Runtime whose clock is ahead by offset.
type offsetRuntime struct {
	Runtime
	offset time.Duration
}

func (r offsetRuntime) Now() time.Time { return r.Runtime.Now().Add(r.offset) }

// AdoptCollectorsClock precedes a command that signs addresses. The time selects the generation that they amend, and orders them.
func (n *Node) AdoptCollectorsClock(generations network.Generations) {
	lower, upper := n.measureClockOffset(generations)
	n.Runtime = offsetRuntime{n.Runtime, min(max(lower, 0), upper)}
}

package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// The time selects the addresses of a collector that a successor moves, and confirming that time can need its answer. So while the
// time is unconfirmed, a node tries the addresses of each generation in turn. The functions in this file require mutex.

// addressTrial is the generation whose addresses the node tries for another collector, since an uptime.
type addressTrial struct {
	generationStart int64
	since           time.Duration
}

// resolvePeer is resolveCollector with the addresses that are on trial.
func (l *Ledger) resolvePeer(key identity.PublicKey) network.Collector {
	if trial, isFound := l.addressTrials[key]; isFound {
		return l.GetGenerations().ResolveCollector(key, trial.generationStart, selectMemberships(l.memberships, key))
	}
	return l.resolveCollector(key)
}

// updateAddressTrials turns to other addresses for each collector of which no majority of the nodes may answer, at most once per SyncInterval.
func (l *Ledger) updateAddressTrials() {
	generations := l.GetGenerations()
	if l.clock.WasConfirmed() || len(generations) == 1 {
		l.arePeersCurrent = l.arePeersCurrent && len(l.addressTrials) == 0
		clear(l.addressTrials)
		return
	}
	uptime := l.env.GetUptime()
	for _, key := range l.peerKeys {
		trial, isFound := l.addressTrials[key]
		nodes := l.peersByCollector[key]
		mayVote := countPeers(nodes, func(p *peer) bool { return p.sync.LastError == nil }) >= node.ComputeMajority(len(nodes))
		if key == l.key || mayVote || isFound && uptime-trial.since < l.computeTiming().SyncInterval {
			continue
		}
		if !isFound {
			trial.generationStart = l.env.Now().Unix()
		}
		failed := l.resolvePeer(key).ListAddresses()
		index := slices.Index(generations, generations.FindByRoundStart(trial.generationStart))
		for _, generation := range slices.Concat(generations[index+1:], generations[:index]) {
			if !slices.Equal(generations.ResolveCollector(key, generation.Start, selectMemberships(l.memberships, key)).ListAddresses(), failed) {
				l.addressTrials[key], l.arePeersCurrent = addressTrial{generation.Start, uptime}, false
				break
			}
		}
	}
}

package control

import (
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// PollFileAddresses serves a node that reaches no other collector, because its backup's memberships override the later addresses in an
// installed network file. It sends its own membership to those addresses. A node there then polls it, and supplies the later records.
func (r *Replicator) PollFileAddresses() {
	key, generations := r.Key.Public(), r.Ledger.GetGenerations()
	var endpoints []network.Collector
	for _, entry := range generations.FindByRoundStart(r.Now().Unix()).ListCollectors() {
		if entry.PublicKey == key {
			continue
		} else if r.Ledger.IsReachable(entry.PublicKey) {
			return
		}
		polled := entry.WithMembership(r.Ledger.GetMembershipOf(entry.PublicKey)).ListAddresses()
		endpoints = append(endpoints, slices.DeleteFunc(entry.ListEndpoints(), func(e network.Collector) bool { return slices.Contains(polled, e.Address) })...)
	}
	if membership := r.Ledger.GetMembershipOf(key); membership != nil && len(endpoints) > 0 {
		r.CallAll(endpoints, &protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: key, Membership: membership}}, probeTimeout)
		r.Sleep(r.Ledger.GetTiming().SyncInterval)
	}
}

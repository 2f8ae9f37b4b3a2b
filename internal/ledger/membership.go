package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

const membershipsName = "memberships"

// findMembership returns the latest known record of the collector with the given key, or nil.
func (l *Ledger) findMembership(key identity.PublicKey) *network.Membership {
	if index := slices.IndexFunc(l.memberships, func(known protocol.CollectorMembership) bool { return known.Collector == key }); index >= 0 {
		return l.memberships[index].Membership
	}
	return nil
}

// adoptMemberships durably adopts the valid records of collectors that supersede the known ones. A record of version 0
// is kept in memory only, because its signer replaces it by editing a network file.
func (l *Ledger) adoptMemberships(offered ...protocol.CollectorMembership) {
	for _, record := range offered {
		if !record.Membership.Supersedes(l.findMembership(record.Collector)) || !l.isAdmitted(record.Collector) || record.Membership.Verify(record.Collector) != nil {
			continue
		}
		l.putMembership(record)
		if record.Membership.Version > 0 {
			l.env.SaveOrExit(membershipsName, slices.DeleteFunc(slices.Clone(l.memberships), func(known protocol.CollectorMembership) bool { return known.Membership.Version == 0 }))
			l.env.Logger.Info("adopted a membership", "collector", record.Collector, "version", record.Membership.Version, "addresses", record.Membership.Addresses)
		}
	}
}

// putMembership replaces the slice, which responses share.
func (l *Ledger) putMembership(record protocol.CollectorMembership) {
	isReplaced := func(known protocol.CollectorMembership) bool { return known.Collector == record.Collector }
	l.memberships = append(slices.DeleteFunc(slices.Clone(l.memberships), isReplaced), record)
	l.sequence++
	l.arePeersCurrent = false
	l.env.Wake()
}

// findCollector returns the entry of key, with the addresses that the network file gives it now, or the zero value.
func (l *Ledger) findCollector(key identity.PublicKey) network.Collector {
	return l.GetChain().FindCollector(key, l.env.Now().Unix())
}

// adoptInstalledMembership adopts the installed record or, without any record, the addresses of the network file.
func (l *Ledger) adoptInstalledMembership() {
	key := l.env.Key.Public()
	l.adoptMemberships(protocol.CollectorMembership{Collector: key, Membership: l.env.GetSettings().Membership})
	if l.hasProvisionalAddresses() {
		return
	}
	known := l.findMembership(key)
	if addresses := l.findCollector(key).ListAddresses(); len(addresses) > 1 && (known == nil || known.Version == 0 && len(known.Addresses) <= len(addresses) && !slices.Equal(known.Addresses, addresses)) {
		l.putMembership(protocol.CollectorMembership{Collector: key, Membership: network.SignMembership(l.env.Key, 0, addresses)})
	}
}

// hasProvisionalAddresses reports whether a successor without a round has added this collector or changed its addresses. That
// successor may still be withdrawn, and a record of its addresses would then override a shorter list at every collector.
// Addresses that this collector has not endorsed may be in no other collector's file, so a round may need their record. They
// are provisional only while no round is possible, because another collector lacks the successor.
func (l *Ledger) hasProvisionalAddresses() bool {
	chain, key := l.GetChain(), l.env.Key.Public()
	successor := chain.GetLatest()
	if len(chain) == 1 || len(l.entries) > 0 && int64(l.entries[len(l.entries)-1].ID) >= successor.Start {
		return false
	}
	if previous := chain[:len(chain)-1].FindCollector(key, l.env.Now().Unix()); slices.Equal(previous.ListAddresses(), l.findCollector(key).ListAddresses()) {
		return false
	}
	if index := chain[len(chain)-2].FindCollector(key); index >= 0 && index < len(successor.Endorsements) && slices.Equal(successor.Endorsements[index], successor.Endorse(l.env.Key)) {
		return true
	}
	return l.isMissingAtOtherCollector(successor)
}

// isMissingAtOtherCollector reports whether another collector of generation has not reported it. A keeper whose polls all
// fail does not count, because it may in turn be waiting to sign the addresses at which it answers.
func (l *Ledger) isMissingAtOtherCollector(generation *network.Generation) bool {
	digest := generation.ComputeDigest()
	return slices.ContainsFunc(generation.ListCollectors(), func(other network.Collector) bool {
		peers := l.peersByCollector[other.PublicKey]
		if other.PublicKey == l.env.Key.Public() || slices.ContainsFunc(peers, func(p *peer) bool { return slices.Contains(p.Keeper.Generations, digest) }) {
			return false
		}
		return other.PublicKey == generation.Tally.PublicKey || len(peers) == 0 || slices.ContainsFunc(peers, func(p *peer) bool { return p.sync.LastError == nil })
	})
}

// dropWithdrawnMemberships removes the records of version 0 of the collectors that only withdrawn generations list: those of
// previous that the chain lacks.
func (l *Ledger) dropWithdrawnMemberships(previous network.Chain) {
	retained := slices.DeleteFunc(slices.Clone(previous), func(generation *network.Generation) bool {
		return l.GetChain().At(generation.Start).ComputeDigest() != generation.ComputeDigest()
	})
	l.memberships = slices.DeleteFunc(slices.Clone(l.memberships), func(known protocol.CollectorMembership) bool {
		return known.Membership.Version == 0 && !hasCollector(retained, known.Collector)
	})
	// The next updatePeers signs this collector's addresses again.
	l.peerSettings = nil
}

// GetMembership returns this collector's latest record, or nil if it has never had more than one address.
func (l *Ledger) GetMembership() *network.Membership { return l.GetMembershipOf(l.env.Key.Public()) }

// GetMembershipOf returns the latest known record of the collector with the given key, or nil.
func (l *Ledger) GetMembershipOf(key identity.PublicKey) *network.Membership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findMembership(key)
}

// ListTallyMemberships returns the latest records of the tallies, from the first generation whose tally is this collector.
// A relay learns a successor's addresses from them, and so depends on no single node of it.
func (l *Ledger) ListTallyMemberships() (records []protocol.CollectorMembership) {
	chain := l.GetChain()
	chain = chain[max(slices.IndexFunc(chain, func(generation *network.Generation) bool { return generation.Tally.PublicKey == l.env.Key.Public() }), 0):]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range l.memberships {
		if slices.ContainsFunc(chain, func(generation *network.Generation) bool { return generation.Tally.PublicKey == record.Collector }) {
			records = append(records, record)
		}
	}
	return records
}

// ListOwnNodes returns this collector's nodes by slot, this one included, as the values for node.Runtime.Call.
func (l *Ledger) ListOwnNodes() []network.Collector {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.listEndpoints(l.env.Key.Public())
}

func (l *Ledger) listEndpoints(key identity.PublicKey) (endpoints []network.Collector) {
	collector := l.findCollector(key)
	for _, address := range collector.WithMembership(l.findMembership(key)).ListAddresses() {
		endpoints = append(endpoints, collector.At(address))
	}
	return endpoints
}

// IsReplaced reports whether a later record than the installed one gives this node's slot another address or none.
func (l *Ledger) IsReplaced() bool {
	latest, slot := l.GetMembership(), l.env.NodeIndex
	if latest == nil || latest.Version == 0 {
		return false
	}
	installed := l.findCollector(l.env.Key.Public()).WithMembership(l.env.GetSettings().Membership).ListAddresses()
	return slot >= len(latest.Addresses) || slot < len(installed) && installed[slot] != latest.Addresses[slot]
}

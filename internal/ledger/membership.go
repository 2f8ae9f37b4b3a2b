package ledger

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// MembershipsName is the file of the store that holds the learned memberships.
const MembershipsName = "memberships"

// findMembership returns the record in force of the collector with the given key, or nil.
func (l *Ledger) findMembership(key identity.PublicKey) *network.Membership {
	return l.GetGenerations().SelectMembership(key, l.env.Now().Unix(), selectMemberships(l.memberships, key)...)
}

func selectMemberships(records []protocol.CollectorMembership, key identity.PublicKey) (selected network.Memberships) {
	for _, record := range records {
		if record.Collector == key {
			selected = append(selected, record.Membership)
		}
	}
	return selected
}

// amendsGenerations reports whether membership names a listed generation. That bounds the records of one collector.
func (l *Ledger) amendsGenerations(membership *network.Membership) bool {
	return membership.Generation == codec.Digest{} || slices.ContainsFunc(l.GetGenerations(), func(generation *network.Generation) bool {
		return generation.ComputeDigest() == membership.Generation
	})
}

// adoptMemberships durably adopts the valid records of collectors that supersede the known ones. A record of version 0
// is kept in memory only, because its signer replaces it by editing a network file.
//
// isFromOwnNode is set for installed records and a sibling's answer. Only those change a keeper's own addresses, to which
// it sends shares, because whoever has one node's disk can sign a record.
func (l *Ledger) adoptMemberships(isFromOwnNode bool, received ...protocol.CollectorMembership) {
	for _, record := range received {
		if record.Collector == l.key && !isFromOwnNode && l.GetGenerations().HasKeeper(l.key) {
			if record.Membership != nil && l.amendsGenerations(record.Membership) {
				if l.findUnconfirmedAddresses() == nil {
					l.unconfirmedSince = l.env.Now()
				}
				l.reportedMemberships = l.reportedMemberships.Merge(l.key, record.Membership)
			}
			continue
		}
		isNew := selectMemberships(l.memberships, record.Collector).Accepts(record.Membership) && l.amendsGenerations(record.Membership)
		if !isNew || !l.isAuthorized(record.Collector) || record.Membership.Verify(record.Collector) != nil {
			continue
		}
		l.putMembership(record)
		if record.Membership.Version > 0 {
			l.env.SaveOrExit(MembershipsName, slices.DeleteFunc(slices.Clone(l.memberships), func(known protocol.CollectorMembership) bool { return known.Membership.Version == 0 }))
			l.env.Logger.Info("adopted a membership", "collector", record.Collector, "version", record.Membership.Version, "addresses", record.Membership.Addresses)
		}
	}
}

// findLatestOwnMembership includes the reported records, unless this collector is replicated and so learns changes from its siblings.
func (l *Ledger) findLatestOwnMembership() *network.Membership {
	if len(l.listReplicaSiblings()) > 0 {
		return l.findMembership(l.key)
	}
	return l.GetGenerations().SelectMembership(l.key, l.env.Now().Unix(), append(selectMemberships(l.memberships, l.key), l.reportedMemberships...)...)
}

// findUnconfirmedAddresses returns the addresses of findLatestOwnMembership if they differ from the adopted ones, and otherwise nil.
// The node then runs no round, because siblings that it does not know may run them.
func (l *Ledger) findUnconfirmedAddresses() []string {
	if len(l.reportedMemberships) == 0 {
		return nil
	}
	latest := l.GetGenerations().FindCollector(l.key, l.env.Now().Unix()).WithMembership(l.findLatestOwnMembership()).ListAddresses()
	if slices.Equal(latest, l.resolveCollector(l.key).ListAddresses()) {
		return nil
	}
	return latest
}

// hasInstalledReportedMembership reports whether the disk holds the latest reported record or a later one, which the next reload adopts.
func (l *Ledger) hasInstalledReportedMembership() bool {
	loadMemberships := l.env.GetSettings().LoadMemberships
	if loadMemberships == nil {
		return false
	}
	installed, _ := loadMemberships() // An invalid file confirms nothing.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	generations, now := l.GetGenerations(), l.env.Now().Unix()
	own := generations.SelectMembership(l.key, now, installed...)
	return own != nil && own.Verify(l.key) == nil && !generations.SelectMembership(l.key, now, l.reportedMemberships...).Supersedes(own)
}

// findReportedReplacement returns the addresses that other collectors list for this replicated keeper, if their record is later than
// the adopted one and omits this node. The node goes on with its rounds, because a thief of one disk can sign that record.
func (l *Ledger) findReportedReplacement() []string {
	reported := l.GetGenerations().SelectMembership(l.key, l.env.Now().Unix(), l.reportedMemberships...)
	own := l.resolveCollector(l.key).ListAddresses()
	if len(l.listReplicaSiblings()) == 0 || !reported.Supersedes(l.findMembership(l.key)) || reported.Version == 0 ||
		l.env.NodeIndex >= len(own) || slices.Contains(reported.Addresses, own[l.env.NodeIndex]) {
		return nil
	}
	return reported.Addresses
}

// IsReportedAsReplaced reports whether other collectors have a later record of this replicated keeper, which omits this node.
func (l *Ledger) IsReportedAsReplaced() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findReportedReplacement() != nil
}

// putMembership replaces the slice, which responses share.
func (l *Ledger) putMembership(record protocol.CollectorMembership) {
	isReplaced := func(known protocol.CollectorMembership) bool {
		return known.Collector == record.Collector && known.Membership.Generation == record.Membership.Generation
	}
	l.memberships = append(slices.DeleteFunc(slices.Clone(l.memberships), isReplaced), record)
	l.sequence++
	l.arePeersCurrent = false
	l.env.Wake()
}

// resolveCollector returns the entry of key with the addresses in force, or the zero value.
func (l *Ledger) resolveCollector(key identity.PublicKey) network.Collector {
	return l.GetGenerations().ResolveCollector(key, l.env.Now().Unix(), selectMemberships(l.memberships, key))
}

// adoptInstalledMembership adopts the installed records or, without one in force, the addresses of the network file.
func (l *Ledger) adoptInstalledMembership() {
	for _, installed := range l.env.GetSettings().Memberships {
		l.adoptMemberships(true, protocol.CollectorMembership{Collector: l.key, Membership: installed})
	}
	addresses := l.GetGenerations().FindCollector(l.key, l.env.Now().Unix()).ListAddresses()
	known := cmp.Or(l.findMembership(l.key), &network.Membership{Addresses: addresses[:1]})
	if known.Version == 0 && len(known.Addresses) <= len(addresses) && !slices.Equal(known.Addresses, addresses) {
		generation := l.GetGenerations().FindEntryGeneration(l.key, l.env.Now().Unix())
		l.putMembership(protocol.CollectorMembership{Collector: l.key, Membership: generation.SignMembership(l.env.Key, 0, addresses)})
	}
}

// ListMembershipsOf returns every known record of the collector with the given key.
func (l *Ledger) ListMembershipsOf(key identity.PublicKey) network.Memberships {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return selectMemberships(l.memberships, key)
}

// GetMembershipOf returns the record in force of the collector with the given key, or nil.
func (l *Ledger) GetMembershipOf(key identity.PublicKey) *network.Membership {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findMembership(key)
}

// ListTallyMemberships returns the latest records of the tallies, from the first generation whose tally is this collector.
// A relay learns a successor's addresses from them, and so depends on no single node of it.
func (l *Ledger) ListTallyMemberships() (records []protocol.CollectorMembership) {
	generations := l.GetGenerations()
	generations = generations[max(slices.IndexFunc(generations, func(generation *network.Generation) bool { return generation.Tally.PublicKey == l.key }), 0):]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range l.memberships {
		isTally := func(generation *network.Generation) bool { return generation.Tally.PublicKey == record.Collector }
		if slices.ContainsFunc(generations, isTally) && record.Membership == l.findMembership(record.Collector) {
			records = append(records, record)
		}
	}
	return records
}

// ListOwnNodes returns this collector's nodes by slot, this one included, as the values for node.Runtime.Call.
func (l *Ledger) ListOwnNodes() []network.Collector {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.resolveCollector(l.key).ListEndpoints()
}

// IsReplaced reports whether a later record than the installed one gives this node's slot another address or none.
func (l *Ledger) IsReplaced() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latest := l.findLatestOwnMembership()
	slot := l.env.NodeIndex
	if latest == nil || latest.Version == 0 {
		return false
	}
	installed := l.GetGenerations().ResolveCollector(l.key, l.env.Now().Unix(), l.env.GetSettings().Memberships).ListAddresses()
	return slot >= len(latest.Addresses) || slot < len(installed) && installed[slot] != latest.Addresses[slot]
}

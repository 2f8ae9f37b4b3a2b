package relay

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// NetworkBackup keeps the successors and the tallies' nodes outside the state directory, because a relay that has lost
// them may have no address of the tally in use.
type NetworkBackup interface {
	// ReadLearnedNetwork returns the zero value if nothing is stored.
	ReadLearnedNetwork() (protocol.NetworkUpdate, error)
	WriteLearnedNetwork(protocol.NetworkUpdate) error
}

// adoptNetworkUpdate takes the parts of update that verify and are new.
func (r *Relay) adoptNetworkUpdate(update protocol.NetworkUpdate) (isChanged bool) {
	isChanged = r.adoptSuccessors(update.Successors)
	for _, record := range update.Memberships {
		isTally := slices.ContainsFunc(r.generations, func(generation *network.Generation) bool { return generation.Tally.PublicKey == record.Collector })
		known := r.memberships[record.Collector]
		// The tally sends only the record in force, which after a withdrawal is an earlier one.
		inForce := r.generations.SelectMembership(record.Collector, r.env.Now().Unix(), known, record.Membership)
		isNew := inForce != nil && inForce != known || record.Membership.Supersedes(known)
		if isTally && isNew && record.Membership.Verify(record.Collector) == nil {
			r.memberships[record.Collector] = record.Membership
			isChanged = true
		}
	}
	return isChanged
}

// handleUnlistedRefusal adopts the update in a tally's refusal of this relay's key, and returns the cause of err.
func (r *Relay) handleUnlistedRefusal(err error) error {
	refusal, isRefusal := errors.AsType[*protocol.Refusal](err)
	if !isRefusal || refusal.Network == nil {
		return err
	}
	if r.adoptNetworkUpdate(*refusal.Network) {
		r.saveSchedule()
	}
	return node.ErrKeyNotListed
}

// restoreNetworkBackup adds the backup to what the schedule has given.
func (r *Relay) restoreNetworkBackup() {
	if r.options.NetworkBackup == nil {
		return
	}
	update, err := r.options.NetworkBackup.ReadLearnedNetwork()
	if err != nil {
		r.env.Logger.Warn("cannot read the copy of the collectors' addresses", "error", err)
	}
	r.updateGenerations()
	r.adoptNetworkUpdate(update)
	r.publishedRound = update.PublishedRound
	r.schedule.backupDigest = codec.HashValue(update)
	r.saveNetworkBackup(r.buildLearnedNetwork())
}

// recordPublication stores the first result of each successor, so that kalcount network install refuses to drop it.
func (r *Relay) recordPublication(round *roundState) {
	if int64(r.publishedRound) < round.Network.Start && round.BelongsTo(r.generations) {
		r.publishedRound = round.ID
		r.saveSchedule()
	}
}

func (r *Relay) buildLearnedNetwork() protocol.NetworkUpdate {
	update := protocol.NetworkUpdate{Successors: slices.Clone(r.successors), PublishedRound: r.publishedRound}
	for _, key := range slices.SortedFunc(maps.Keys(r.memberships), func(a, b identity.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		update.Memberships = append(update.Memberships, protocol.CollectorMembership{Collector: key, Membership: r.memberships[key]})
	}
	return update
}

// saveNetworkBackup writes the backup if it has changed. The relay counts without it, so a failure is only logged, and the
// next schedule repeats the write.
func (r *Relay) saveNetworkBackup(update protocol.NetworkUpdate) {
	if digest := codec.HashValue(update); r.options.NetworkBackup != nil && digest != r.schedule.backupDigest {
		if err := r.options.NetworkBackup.WriteLearnedNetwork(update); err != nil {
			r.env.Logger.Warn("cannot copy the collectors' addresses for backups: let the relay write to the directory of its configuration", "error", err)
		} else {
			r.schedule.backupDigest = digest
		}
	}
}

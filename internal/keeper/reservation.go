package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A share in escrow counts as that of a member which is offline. Its node must therefore behave like one before it has
// even heard of the key: it has an incarnation that the creator knows, and forgets no successor that it has recorded.

// reservation is what a node stores of a round for that purpose.
type reservation struct {
	Times     protocol.Times     `cbor:"times"`
	Placement protocol.Placement `cbor:"placement"`
	// UsedKeys holds the digests of the keys whose shares the node has stored or has asked its siblings to refresh, and
	// zero once it has joined without one. It opens no escrow of those keys, and with any of them no later run has Placement.
	UsedKeys []codec.Digest `cbor:"used_keys"`
}

func (k *Keeper) findReservation(id protocol.RoundID) *reservation {
	reservations := k.escrow.state.Reservations
	if index := slices.IndexFunc(reservations, func(stored reservation) bool { return stored.Times.ID == id }); index >= 0 {
		return &reservations[index]
	}
	return nil
}

// initializePlacement gives a new replica the placement of its reservation, or a new incarnation if that is used.
func (k *Keeper) initializePlacement(r *replica) {
	switch stored := k.findReservation(r.times.ID); {
	case stored != nil && len(stored.UsedKeys) == 0:
		r.placement = stored.Placement
	case stored == nil && r.times.ID >= k.escrow.state.FirstReservedRound && k.splitsKeys():
		r.placement.Incarnations[k.env.NodeIndex] = k.escrow.ownKeys.Load().Incarnation
	default:
		k.chooseIncarnation(r, 0)
	}
}

func (k *Keeper) updateReservation(r *replica, usedKeys ...codec.Digest) {
	if k.findReservation(r.times.ID) == nil {
		k.escrow.state.Reservations = append(k.escrow.state.Reservations, reservation{Times: r.times})
	}
	stored := k.findReservation(r.times.ID)
	stored.Times.Expiry = max(stored.Times.Expiry, r.times.Expiry)
	stored.Placement = r.placement
	stored.UsedKeys = append(stored.UsedKeys, usedKeys...)
	k.escrow.isModified = true
}

// saveReservedPlacement stores the placement of a node whose next run would continue under its incarnation.
func (k *Keeper) saveReservedPlacement(r *replica) {
	if stored := k.findReservation(r.times.ID); stored == nil || len(stored.UsedKeys) == 0 {
		k.updateReservation(r)
	}
}

func (k *Keeper) hasUsedKey(id protocol.RoundID, digest codec.Digest) bool {
	stored := k.findReservation(id)
	return stored != nil && slices.Contains(stored.UsedKeys, digest)
}

// useReservation precedes any message that shows the node as a member, or asks for a refresh. See reservation.UsedKeys.
func (k *Keeper) useReservation(r *replica, digest codec.Digest) {
	if !k.hasUsedKey(r.times.ID, digest) {
		k.updateReservation(r, digest)
	}
}

package protocol

import "github.com/kalvane/kalcount/internal/keyshare"

// Placement says which node of a keeper has stored a share or ballot, and whom it knows in each slot.
type Placement struct {
	_    struct{} `cbor:",toarray"`
	Slot int
	// Incarnations holds the greatest known incarnation per slot, the node's own included. A node that has lost its
	// share or ballot of a round continues under a greater one, and the others then refuse the earlier ones.
	Incarnations [keyshare.NodeCount]uint64
}

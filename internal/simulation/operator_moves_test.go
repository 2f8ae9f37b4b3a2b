package simulation

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/network"
)

// addressMove is a proposed change of one node's address. The new address leads to the node from the successor's start, and only
// if that successor is committed or installed. The former one refuses connections once the successor has a result.
type addressMove struct {
	successor              *network.Generation
	collector              *collector
	slot                   int
	formerAddress, address string
	isComplete             bool
}

// planMove gives one node of entry, which belongs to successor, a new address.
func (o *operators) planMove(successor *network.Generation, entry *network.Collector) {
	addresses := entry.ListAddresses()
	move := &addressMove{successor: successor, collector: o.findCollector(entry.PublicKey), slot: o.random.IntN(len(addresses))}
	move.formerAddress = addresses[move.slot]
	move.address = fmt.Sprintf("moved-%d.invalid:7000", len(o.moves))
	addresses[move.slot] = move.address
	entry.Address = addresses[0]
	entry.OtherAddresses = addresses[1:]
	o.moves = append(o.moves, move)
	o.writeLog(entry.Name, "may move from %s to %s", move.formerAddress, move.address)
}

// completeMoves runs at each result of generation.
func (o *operators) completeMoves(generation *network.Generation) {
	for _, move := range o.moves {
		if !move.isComplete && generation.IsSameProposal(move.successor) {
			move.isComplete = true
			o.statistics["addresses moved"]++
		}
	}
}

// resolveMovedAddress returns the host at an address that a move concerns, which is a stopped one if none listens, or else nil.
func (o *operators) resolveMovedAddress(address string) (found *host) {
	for _, move := range o.moves {
		isFormerAddress := address == move.formerAddress && move.isComplete
		if address != move.address && !isFormerAddress {
			continue
		}
		isAgreed := o.isCommitted(move.successor) || o.installations[decisionKey{move.collector, move.successor.ComputeDigest()}]
		found = move.collector.nodes[move.slot]
		if isFormerAddress || !isAgreed || o.now < convertTick(move.successor.Start)-2*maxClockSkew {
			return &host{simulator: o.simulator, name: address, collector: move.collector, unresponsiveUntil: -never}
		}
	}
	return found
}

package main

import "github.com/kalvane/kalcount/internal/mask"

// roundSize holds what the cost of a round depends on.
type roundSize struct {
	relayCount, keeperCount, vectorBytes, coreCount float64
	// sentFraction is the mean share of the whole vector that a relay's segments have.
	sentFraction float64
}

// phaseCosts holds one role's CPU seconds per relay.
type phaseCosts struct{ describe, enroll, report float64 }

func (p phaseCosts) getTotal() float64 { return p.describe + p.enroll + p.report }

// roleCosts counts only the operations that the protocol requires: no encoding, scheduling or process creation.
type roleCosts struct{ relay, tally, keeper phaseCosts }

// computeTransferCost returns the cost of a vector for one end of a TLS connection.
func (c *costs) computeTransferCost() float64 { return c.encrypt + c.copyLoopback/2 }

func (c *costs) computeRoleCosts(size roundSize) roleCosts {
	keeperCount, transfer := size.keeperCount, c.computeTransferCost()
	// partFraction is the size of one encapsulation, in vectors.
	partFraction, sent := mask.EncapsulationSize/size.vectorBytes, size.sentFraction
	addMask := sent * (c.expandMask + c.addVector)
	return roleCosts{
		relay: phaseCosts{
			describe: (1 + keeperCount) * c.verify,
			enroll:   sent*c.drawNoise + c.sign + keeperCount*(c.encapsulate+addMask+partFraction*(c.hash+transfer)),
			report:   c.sign + sent*(c.hash+transfer),
		},
		tally: phaseCosts{
			enroll: c.verify + keeperCount*partFraction*(c.hash+2*transfer),
			report: c.verify + sent*(transfer+c.hash+c.addVector),
		},
		keeper: phaseCosts{enroll: partFraction*(transfer+c.hash) + c.verifyBatch/signatureBatchLength + c.decapsulate + sent*c.addMask},
	}
}

// turnaroundRoofline holds the seconds of each phase for a whole network on one machine.
type turnaroundRoofline struct{ enroll, report, finalize float64 }

// finalizeWriteCount is the number of durable writes that must follow one another: the proposal, the vote of
// keeper 0, the other votes, all votes before a release, and the result with its receipts.
const finalizeWriteCount = 5

// computeTurnaround spreads enrollment and reports over all cores. Finalizing is a sequence of steps.
func (p *primitiveFigures) computeTurnaround(size roundSize) turnaroundRoofline {
	roles := p.allCores.computeRoleCosts(size)
	relaysPerCore := size.relayCount / size.coreCount
	single := &p.oneCore
	// Each keeper receives the proposal, sends its mask sum, and receives a result that has all of those vectors.
	vectorCount := 2 + (1 + size.keeperCount)
	return turnaroundRoofline{
		enroll: relaysPerCore * (roles.relay.enroll + roles.tally.enroll + size.keeperCount*roles.keeper.enroll),
		report: relaysPerCore * (roles.relay.report + roles.tally.report),
		finalize: finalizeWriteCount*single.writeDurably + 2*vectorCount*(single.hash+single.computeTransferCost()) +
			3*size.keeperCount*single.verify,
	}
}

func (t turnaroundRoofline) getTotal() float64 { return t.enroll + t.report + t.finalize }

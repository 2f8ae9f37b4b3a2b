package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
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

// runProcedure runs procedure in a network of a tally and two keepers of one node each.
func runProcedure(t *testing.T, seed uint64, procedure func(*operator)) {
	plan := func(s *simulator) { s.createOperators().startProcedure(time.Second, procedure) }
	options := runOptions{seed: seed, isLogged: *isLogged, profile: &profile{name: "procedure", layout: newSmallLayout(1, 1, 1), plan: plan}}
	if s := runSchedule(t, options); s.violation != "" {
		t.Errorf("seed %d: %s", seed, s.violation)
	}
}

// The tally returns with an exported file, whose edited address voids the successor's endorsements. Its first polls for them fail.
func TestRestoredTallyDescribesNoRoundWithoutTheEndorsements(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		tally := o.collectors[0].nodes[0]
		backup, files := tally.takeBackup(), tally.files
		o.moveBySuccessor(o.collectors[2])
		o.waitForPublication()
		o.hasFaults = true
		exported := slices.Clone(o.certifiedGenerations)
		exported[1] = new(*exported[1])
		exported[1].Endorsements = nil
		files.network.Generations = exported
		downtime := 2 * o.schedule.RoundDuration
		o.revertNodes(backup, files, downtime, tally)
		o.successorPollsFailUntil = o.now + downtime + o.schedule.RoundDuration
		for end := o.now + downtime + 3*o.schedule.RoundDuration; o.now < end; o.Sleep(time.Second) {
			for _, entry := range o.collectors[1].nodes[0].process.ledger.ListOpen() {
				if len(protocol.FollowSuccessors(exported[:1], entry.Round.Signed.Body)) < len(exported) {
					o.reportViolation("endorsement", "a reader with the first network file cannot verify round %s", entry.ID)
				}
			}
		}
		if !o.waitForPublication() {
			t.Error("no round is published after the restore")
		}
	})
}

func TestEveryCollectorNamesAnIncomingKeeperThatApprovesNothing(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		generations := o.proposeSuccessor(o.collectors[0], false, func(successor *network.Generation) {
			successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
		})
		for _, c := range slices.Backward(o.collectors[:3]) {
			generations, _ = o.endorseSuccessor(c, generations) // The problems show the outcome.
		}
		incoming := o.collectors[3]
		o.setUpCollector(incoming, generations, nil)
		incoming.nodes[0].downUntil = o.now
		incoming.nodes[0].start()
		o.Sleep(o.schedule.RoundDuration)
		for _, c := range o.collectors {
			health := c.nodes[0].process.ledger.GetHealth(func(*ledger.Entry, *node.RoundProgress) {})
			assert.ExpectText(t, fmt.Sprint(health.Problems), "lacks the approval of "+incoming.name)
		}
	})
}

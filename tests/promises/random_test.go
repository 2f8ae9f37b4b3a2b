package promises

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// generator draws the faults of one random scenario.
type generator struct {
	scenario
	random        *rand.Rand
	faultRate     float64
	replacesNodes bool
}

// generateScenario draws faults for every node. The seed also selects the network and the rarer faults:
//
//	seed mod 2 = 1  three nodes per collector, which fail one at a time, or at seed mod 6 = 5 independently
//	seed mod 3 = 1  damaged frames, overlapping runs and reverted daemons
//	seed mod 4 = 2  suspended connections
//	seed mod 5 = 3  corrupt files
//	seed mod 5 = 4  corrupt links
//	seed mod 7 > 4  wrong clocks at the relays and at one collector's node
//	seed mod 11 > 7  daemons that use `kalcount send --continuous`, or at 6 and 7 `kalcount send --follow`
//	seed mod 12 = 3  nodes that are replaced, and so no faults of links
//	seed mod 13 > 9  full disks
func generateScenario(seed uint64, roundCount int, faultRate float64) scenario {
	return drawFaults(scenario{name: fmt.Sprint("seed_", seed)}, seed, roundCount, faultRate)
}

func drawFaults(base scenario, seed uint64, roundCount int, faultRate float64) scenario {
	base.roundCount = roundCount
	base.isSuspended = seed%4 == 2
	g := generator{scenario: base, random: rand.New(rand.NewPCG(seed, 0)), faultRate: faultRate}
	setup := record.Setup{KeeperCount: keeperCount}
	if seed%2 == 1 {
		g.tallyNodeCount = replicaCount
		g.keeperNodeCount = replicaCount
		setup.TallyNodeCount = replicaCount
		setup.KeeperNodeCount = replicaCount
	}
	recoverable := []record.Action{record.Kill, record.Stop, record.Pause, record.Partition, record.DropInbound, record.DropOutbound}
	diskLoss := []record.Action{record.Wipe, record.OldState}
	switch seed % 5 {
	case 3:
		diskLoss = append(diskLoss, corruptSome, corruptSome)
	case 4:
		recoverable = append(recoverable, linkCorruptions...)
	}
	g.replacesNodes = seed%12 == 3 && g.change != rekeying
	if g.replacesNodes || g.change == rekeying {
		recoverable = []record.Action{record.Kill, record.Stop, record.Pause}
	}
	if seed%11 > 7 {
		g.forwarding = throughPipe
	} else if seed%11 > 5 {
		g.forwarding = throughLog
	}
	if seed%13 > 9 {
		recoverable = append(recoverable, record.DiskFull)
	}
	g.addCollectorFaults(setup, seed%6 == 5, recoverable, diskLoss)

	clockActions := slices.Sorted(maps.Keys(clockOffsets))
	if nodes := setup.ListNodes(collectorNames...); seed%7 > 4 {
		g.addFaults([]string{nodes[g.random.IntN(len(nodes))]}, 40, 8, 1, clockActions)
	}
	for index := range g.getRelayCount() {
		relay := []string{record.FormatRelayName(index)}
		g.faults = append(g.faults, fault{-1, relay[0], saveSnapshot, 0})
		plan := g.getDaemonPlan(index)
		actions := slices.Concat(recoverable, diskLoss, []record.Action{record.Stop, record.Stop, record.Stop})
		// A batch of `kalcount send` does not share its relay's wrong clock.
		if seed%7 > 4 && !plan.sendsBatches {
			g.addFaults(relay, 100, 8, 1, clockActions)
		}
		g.addFaults(relay, 60, 5, 1, actions)
		// A source fails independently of its relay, so it can also start and die while that is down.
		if plan.count > 0 {
			g.addFaults(relay, 70, 6, 1, []record.Action{record.SourceStop, record.SourceStop, record.WrongSocket, record.WrongSocket, record.SourceCrash, record.Replay, record.Replay})
		}
	}
	// These draws come last, so that they change no other fault of a seed.
	for index := range g.getRelayCount() {
		if seed%3 == 1 && g.forwarding != throughPipe && g.getDaemonPlan(index).count > 0 {
			g.addFaults([]string{record.FormatRelayName(index)}, 150, 3, 1, chainActions)
		}
	}
	return g.scenario
}

func (g *generator) addCollectorFaults(setup record.Setup, areNodesIndependent bool, recoverable, diskLoss []record.Action) {
	// Disk loss at a majority of keepers is outside the threat model, and any costs a round.
	diskLossKeeper := 1 + g.random.IntN(2*keeperCount)
	for collectorIndex, collector := range collectorNames {
		nodes := setup.ListNodes(collector)
		for _, node := range nodes {
			g.faults = append(g.faults, fault{-1, node, saveSnapshot, 0})
		}
		if g.replacesNodes {
			g.addFaults(nodes, 8, 12, settleSeconds+1, slices.Concat(recoverable, diskLoss, []record.Action{replace, replace, replace, loseState, loseRoundKeys}))
			continue
		}
		if len(nodes) > 1 && !areNodesIndependent {
			g.addFaults(nodes, 8, 12, settleSeconds+1, slices.Concat(recoverable, diskLoss))
			continue
		}
		meanGap := 50.0
		actions := recoverable
		if collector == "tally" {
			meanGap = 25
			actions = slices.Concat(recoverable, diskLoss)
		} else if collectorIndex == diskLossKeeper {
			actions = slices.Concat(recoverable, diskLoss, []record.Action{record.Rollback})
		}
		for _, node := range nodes {
			g.addFaults([]string{node}, meanGap, 5, 1, actions)
		}
	}
}

// addFaults adds a sequence of faults, each on one of nodes and at least minGap after the previous. Their
// times are uniform, or just after the opening of an enroll window, a round boundary or a report deadline.
func (g *generator) addFaults(nodes []string, meanGap, maxDuration, minGap float64, actions []record.Action) {
	for offset := 0.0; ; {
		offset += g.random.ExpFloat64() * meanGap / g.faultRate
		if g.random.IntN(3) == 0 {
			offset = float64(int(offset)/graceSeconds+1)*graceSeconds + g.random.Float64()*0.15
		}
		if offset > float64(g.roundCount*roundSeconds+graceSeconds+1) {
			return
		}
		planned := fault{offset, nodes[g.random.IntN(len(nodes))], actions[g.random.IntN(len(actions))], g.random.Float64() * maxDuration}
		// Only node 0 moves, so that a relay without a disk finds two current addresses in its network file.
		if planned.action == replace && slices.Contains(collectorNames, planned.node) {
			planned.action = replaceElsewhere
		}
		g.faults = append(g.faults, planned)
		offset += planned.duration + minGap
	}
}

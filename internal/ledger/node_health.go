package ledger

import (
	"fmt"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// maxClockOffset is the offset between two wall clocks that is a problem under any schedule.
const maxClockOffset = 30 * time.Second

// addNodeHealth adds the state of the active collectors' nodes to health.
func (l *Ledger) addNodeHealth(now time.Time, health *node.Health) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updatePeers(now)
	generations := l.listUnexpiredGenerations(now)
	for _, key := range l.peerKeys {
		if key != l.key && !hasCollector(generations, key) {
			continue
		}
		collector := l.resolveCollector(key)
		failing, isDown := l.listFailingNodes(key, time.Time{})
		nodes := node.CollectorNodes{
			Name: collector.Name, PublicKey: key, Addresses: collector.ListAddresses(), Unreachable: []string{},
			IsOwn: key == l.key, IsDown: isDown, IsIncoming: l.GetGenerations().IsIncoming(key, now, l.getRoundDuration()),
		}
		for _, p := range failing {
			nodes.Unreachable = append(nodes.Unreachable, p.Address)
		}
		health.Nodes = append(health.Nodes, nodes)
		if problem := l.findNodeProblem(collector, nodes, failing, now); problem.Action != "" {
			health.Problems = append(health.Problems, problem)
		}
		for _, p := range l.peersByCollector[key] {
			if p.sync.LastError == nil && p.ClockOffset.Abs() > min(l.computeTiming().SyncTimeout, maxClockOffset) {
				name := p.formatName(len(nodes.Addresses))
				health.Problems = append(health.Problems, node.Problem{
					Kind:        node.ClockSkew,
					Description: fmt.Sprintf("The clock of %s differs from this one by %s.", name, p.ClockOffset.Round(time.Second)),
					Action:      "Check time synchronization on both machines.",
				})
			}
		}
	}
}

// findNodeProblem returns the most severe problem of a collector's nodes, which has no Action if there is none. Its lost
// redundancy is a problem for its own operator and for the tally's.
func (l *Ledger) findNodeProblem(collector network.Collector, nodes node.CollectorNodes, failing []*peer, now time.Time) node.Problem {
	nodeCount := len(nodes.Addresses)
	var failures []string
	for _, p := range failing {
		failures = append(failures, fmt.Sprintf("%s does not answer: %v", p.formatName(nodeCount), p.sync.LastError))
	}
	problem := node.Problem{Kind: node.CollectorUnreachable, Description: strings.Join(failures, "; ") + "."}
	stalled, isStalled := l.findStalledRound(collector, now)
	isOwnOrTally := nodes.IsOwn || l.GetGenerations().FindByRoundStart(now.Unix()).Tally.PublicKey == l.key
	switch {
	case nodes.IsIncoming && nodes.IsDown:
		problem.Kind = node.ApprovalMissing
		problem.Description += " A later generation adds it, and no round needs it yet."
		problem.Action = "Its operator installs the network file, approves the measurement and the roster, " +
			"and starts it two rounds before that generation."
	case nodes.IsDown:
		problem.Action = node.SuggestAction(failing[0].sync.LastError,
			"Check the network path and tell its operator: no round is described or published without it.")
	case l.isPartitioned(collector) && !nodes.IsIncoming:
		problem.Description = fmt.Sprintf("No two nodes of %s reach each other.", nodes.Name)
		problem.Action = "Its operator checks its nodes and the network paths between them: no round is described or published without it."
	case len(failing) > 0 && isStalled:
		problem.Description += fmt.Sprintf(" The other nodes of %s cannot finish round %s.", nodes.Name, stalled.ID)
		problem.Action = fmt.Sprintf("Its operator starts it with its disk before %s. "+
			"Only if that disk is lost, its operator runs kalcount node replace.", stalled.GetExpiryTime().Format(time.RFC3339))
	case l.lacksAnnouncement(collector, failing, now):
		problem.Description += fmt.Sprintf(" The other nodes of %s create no round key until they have reached it once.", nodes.Name)
		problem.Action = "Its operator starts it, or runs kalcount node replace if it is gone."
	case len(failing) > 0 && nodeCount >= network.ReplicaCount && isOwnOrTally:
		margin := "another node"
		if spareCount := nodeCount - len(failing) - node.ComputeMajority(nodeCount); spareCount > 0 {
			margin = fmt.Sprintf("%d more nodes", spareCount+1)
		}
		problem.Kind = node.RedundancyLost
		problem.Action = fmt.Sprintf("Rounds go on, but would not survive the loss of %s of %s. "+
			"Its operator restarts this one, or runs kalcount node replace.", margin, nodes.Name)
	}
	return problem
}

// getRoundDuration returns that of the latest open round, or 0.
func (l *Ledger) getRoundDuration() time.Duration {
	if len(l.open) == 0 {
		return 0
	}
	latest := l.open[len(l.open)-1]
	return latest.Times.GetEndTime().Sub(latest.ID.Time())
}

func (p *peer) formatName(nodeCount int) string {
	if nodeCount == 1 {
		return fmt.Sprintf("%s at %s", p.Name, p.Address)
	}
	return fmt.Sprintf("%s node %d at %s", p.Name, p.Slot, p.Address)
}

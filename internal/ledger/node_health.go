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

// describeNodes adds the state of the active collectors' nodes to health. A collector's lost redundancy is a problem
// for its own operator and for the tally's.
func (l *Ledger) describeNodes(now time.Time, health *node.Health) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updatePeers(now)
	ownKey := l.env.Key.Public()
	isTally := l.GetChain().At(now.Unix()).Tally.PublicKey == ownKey
	generations := l.listUnexpiredGenerations(now)
	for _, key := range l.peerKeys {
		if key != ownKey && !hasCollector(generations, key) {
			continue
		}
		endpoints := l.listEndpoints(key)
		failing, isDown := l.listFailingNodes(key, time.Time{})
		nodes := node.CollectorNodes{Name: endpoints[0].Name, PublicKey: key, IsOwn: key == ownKey, Unreachable: []string{}, IsDown: isDown}
		nodes.IsIncoming = l.GetChain().IsIncoming(key, now, l.getRoundDuration())
		for _, endpoint := range endpoints {
			nodes.Addresses = append(nodes.Addresses, endpoint.Address)
		}
		var failures []string
		for _, p := range failing {
			nodes.Unreachable = append(nodes.Unreachable, p.Address)
			failures = append(failures, fmt.Sprintf("%s does not answer: %v", p.describe(len(endpoints)), p.sync.LastError))
		}
		health.Nodes = append(health.Nodes, nodes)
		description := strings.Join(failures, "; ") + "."
		stalled, isStalled := l.findStalledRound(endpoints[0], now)
		switch {
		case nodes.IsIncoming && isDown:
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.ApprovalMissing, Description: description + " A later generation adds it, and no round needs it yet.",
				Action: "Its operator installs the network file, approves the measurement and the roster, and starts it two rounds before that generation.",
			})
		case isDown:
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.CollectorUnreachable, Description: description,
				Action: node.SuggestAction(failing[0].sync.LastError, "Check the network path and tell its operator: no round is described or published without it."),
			})
		case l.isPartitioned(endpoints[0]) && !nodes.IsIncoming:
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.CollectorUnreachable, Description: fmt.Sprintf("No two nodes of %s reach each other.", nodes.Name),
				Action: "Its operator checks its nodes and the network paths between them: no round is described or published without it.",
			})
		case len(failing) > 0 && isStalled:
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.CollectorUnreachable, Description: fmt.Sprintf("%s The other nodes of %s cannot finish round %s.", description, nodes.Name, stalled.ID),
				Action: fmt.Sprintf("Its operator starts it with its disk before %s. Only if that disk is lost, its operator runs kalcount node replace.", stalled.GetExpiryTime().Format(time.RFC3339)),
			})
		case l.lacksAnnouncement(endpoints[0], failing, now):
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.CollectorUnreachable, Description: fmt.Sprintf("%s The other nodes of %s create no round key until they have reached it once.", description, nodes.Name),
				Action: "Its operator starts it, or runs kalcount node replace if it is gone.",
			})
		case len(failing) > 0 && len(endpoints) >= network.ReplicaCount && (nodes.IsOwn || isTally):
			margin := "another node"
			if spareCount := len(endpoints) - len(failing) - node.ComputeMajority(len(endpoints)); spareCount > 0 {
				margin = fmt.Sprintf("%d more nodes", spareCount+1)
			}
			health.Problems = append(health.Problems, node.Problem{
				Kind: node.RedundancyLost, Description: description,
				Action: fmt.Sprintf("Rounds go on, but would not survive the loss of %s of %s. Its operator restarts this one, or runs kalcount node replace.", margin, nodes.Name),
			})
		}
		for _, p := range l.peersByCollector[key] {
			if p.sync.LastError == nil && p.ClockOffset.Abs() > min(l.computeTiming().SyncTimeout, maxClockOffset) {
				health.Problems = append(health.Problems, node.Problem{
					Kind:        node.ClockSkew,
					Description: fmt.Sprintf("The clock of %s differs from this one by %s.", p.describe(len(endpoints)), p.ClockOffset.Round(time.Second)),
					Action:      "Check time synchronization on both machines.",
				})
			}
		}
	}
}

// getRoundDuration returns that of the latest open round, or 0.
func (l *Ledger) getRoundDuration() time.Duration {
	if len(l.open) == 0 {
		return 0
	}
	latest := l.open[len(l.open)-1]
	return latest.Times.GetEndTime().Sub(latest.ID.Time())
}

func (p *peer) describe(nodeCount int) string {
	if nodeCount == 1 {
		return fmt.Sprintf("%s at %s", p.Name, p.Address)
	}
	return fmt.Sprintf("%s node %d at %s", p.Name, p.Slot, p.Address)
}

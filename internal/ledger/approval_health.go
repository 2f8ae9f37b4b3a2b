package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// DescribeApprovals returns the part of a collector's status that lists its approved files.
func (l *Ledger) DescribeApprovals() protocol.KeeperStatus {
	approvals := l.GetApprovals()
	return protocol.KeeperStatus{Measurements: node.ListDigests(approvals.Measurements), Rosters: node.ListDigests(approvals.Rosters)}
}

// collectorApprovals holds the digests of one kind that a collector approves, oldest first.
type collectorApprovals struct {
	name    string
	digests []codec.Digest
}

// listMissingApprovals names the collectors that lack another's newest measurement or roster.
func (l *Ledger) listMissingApprovals(now time.Time) []node.Problem {
	generation, ownKey := l.GetChain().At(now.Unix()), l.env.Key.Public()
	if !generation.HasCollector(ownKey) {
		return nil
	}
	var measurements, rosters []collectorApprovals
	for _, collector := range generation.ListCollectors() {
		status := l.DescribeApprovals()
		if collector.PublicKey != ownKey {
			peer := l.GetPeerStatus(collector.PublicKey)
			// What an unreachable collector approves is unknown, and a problem of its own names it.
			if status = peer.Keeper; !peer.IsReachable {
				continue
			}
		}
		measurements = append(measurements, collectorApprovals{collector.Name, status.Measurements})
		rosters = append(rosters, collectorApprovals{collector.Name, status.Rosters})
	}
	return slices.Concat(compareApprovals("measurement", measurements), compareApprovals("roster", rosters))
}

func compareApprovals(fileKind string, collectors []collectorApprovals) (problems []node.Problem) {
	var compared []codec.Digest
	for _, proposer := range collectors {
		// A collector's only file is the one in use. If another lacks that, no round can be described.
		if len(proposer.digests) < 2 || slices.Contains(compared, proposer.digests[len(proposer.digests)-1]) {
			continue
		}
		newest := proposer.digests[len(proposer.digests)-1]
		compared = append(compared, newest)
		var names []string
		for _, collector := range collectors {
			if len(collector.digests) > 0 && !slices.Contains(collector.digests, newest) {
				names = append(names, collector.name)
			}
		}
		if len(names) > 0 {
			problems = append(problems, node.Problem{
				Kind:        node.ApprovalMissing,
				Description: fmt.Sprintf("A newer %s, %.16s, lacks the approval of %s.", fileKind, newest, strings.Join(names, ", ")),
				Action:      fmt.Sprintf("Their operators review the file and run kalcount approve on it. Until then, rounds use the newest %s that all approve.", fileKind),
			})
		}
	}
	return problems
}

package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// DescribeApprovals returns the part of a collector's status that lists its approved files.
func (l *Ledger) DescribeApprovals() protocol.KeeperStatus {
	approvals := l.GetApprovals()
	status := protocol.KeeperStatus{Measurements: node.ListDigests(approvals.Measurements), Rosters: node.ListDigests(approvals.Rosters)}
	for _, generation := range approvals.Chain {
		status.Generations = append(status.Generations, generation.ComputeDigest())
	}
	if pending := approvals.PendingSuccessor; pending != nil && pending.Start > l.env.Now().Unix() {
		status.Generations = append(status.Generations, pending.ComputeDigest())
	}
	status.Endorsements = hashEndorsements(l.GetEndorsedChain())
	return status
}

// collectorApprovals holds the digests of one kind that a collector approves, oldest first.
type collectorApprovals struct {
	name string
	// isIncoming is set if only a generation that has not started lists the collector.
	isIncoming bool
	// isNew is set if only generations after that of the latest round list the collector, so that it has no file in use.
	isNew   bool
	digests []codec.Digest
}

// listMissingApprovals names the present and incoming collectors that lack another's newest generation, measurement or roster.
func (l *Ledger) listMissingApprovals(now time.Time) []node.Problem {
	chain, ownKey := l.GetChain(), l.env.Key.Public()
	present, described := chain.At(now.Unix()), chain.At(int64(l.GetLatestID()))
	var keys []identity.PublicKey
	var generations, measurements, rosters []collectorApprovals
	for _, generation := range chain[slices.Index(chain, present):] {
		for _, collector := range generation.ListCollectors() {
			if slices.Contains(keys, collector.PublicKey) {
				continue
			}
			keys = append(keys, collector.PublicKey)
			status := l.DescribeApprovals()
			if collector.PublicKey != ownKey {
				peer := l.GetPeerStatus(collector.PublicKey)
				// What an unreachable collector approves is unknown, and a problem of its own names it.
				if !peer.IsReachable {
					continue
				}
				status.Generations, status.Measurements, status.Rosters = peer.Generations, peer.Measurements, peer.Rosters
			}
			isNew := generation.Start > described.Start && !described.HasCollector(collector.PublicKey)
			generations = append(generations, collectorApprovals{collector.Name, generation != present, isNew, status.Generations})
			measurements = append(measurements, collectorApprovals{collector.Name, generation != present, isNew, status.Measurements})
			rosters = append(rosters, collectorApprovals{collector.Name, generation != present, isNew, status.Rosters})
		}
	}
	if !slices.Contains(keys, ownKey) {
		return nil
	}
	return slices.Concat(compareApprovals("generation", generationAction, generations),
		compareApprovals("measurement", formatApprovalAction("measurement"), measurements), compareApprovals("roster", formatApprovalAction("roster"), rosters),
		listIncomingProblems("measurement", measurements), listIncomingProblems("roster", rosters))
}

// listIncomingProblems names the new collectors that lack the file in use, which is any other collector's first.
func listIncomingProblems(fileKind string, collectors []collectorApprovals) []node.Problem {
	index := slices.IndexFunc(collectors, func(collector collectorApprovals) bool { return !collector.isNew && len(collector.digests) > 0 })
	if index < 0 {
		return nil
	}
	inUse := collectors[index].digests[0]
	var names []string
	for _, collector := range collectors {
		if collector.isNew && len(collector.digests) > 0 && !slices.Contains(collector.digests, inUse) {
			names = append(names, collector.name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []node.Problem{{
		Kind:        node.ApprovalMissing,
		Description: fmt.Sprintf("The %s in use, %.16s, lacks the approval of %s, which a new generation adds.", fileKind, inUse, strings.Join(names, ", ")),
		Action:      "Their operators review the file and run kalcount approve on it. Otherwise no round of that generation is described.",
	}}
}

const generationAction = "Their operators review the network file and run kalcount network endorse on it, the tally's last. " +
	"If a collector has installed it instead, no round is described from its start until all have."

func formatApprovalAction(fileKind string) string {
	return fmt.Sprintf("Their operators review the file and run kalcount approve on it. Until then, rounds use the newest %s that all approve.", fileKind)
}

func compareApprovals(fileKind, action string, collectors []collectorApprovals) (problems []node.Problem) {
	var compared []codec.Digest
	for _, proposer := range collectors {
		// A collector's only file is the one in use. If another lacks that, no round can be described.
		if proposer.isIncoming || len(proposer.digests) < 2 || slices.Contains(compared, proposer.digests[len(proposer.digests)-1]) {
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
				Action:      action,
			})
		}
	}
	return problems
}

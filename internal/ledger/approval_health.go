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

// BuildApprovalStatus returns the part of a collector's status that lists its approved files.
func (l *Ledger) BuildApprovalStatus() protocol.KeeperStatus {
	approvals := l.GetApprovals()
	status := protocol.KeeperStatus{Measurements: node.ListDigests(approvals.Measurements), Rosters: node.ListDigests(approvals.Rosters)}
	for _, generation := range approvals.Generations {
		status.Generations = append(status.Generations, generation.ComputeDigest())
	}
	// The tally's endorsement commits the successor, so a pending one is unfinished.
	isTally := approvals.Generations.GetLatest().Tally.PublicKey == l.key
	if pending := approvals.PendingSuccessor; pending != nil && pending.Start > l.env.Now().Unix() && !isTally {
		status.Generations = append(status.Generations, pending.ComputeDigest())
	}
	status.Endorsements = hashEndorsements(l.GetEndorsedGenerations())
	return status
}

// collectorApprovals is what a collector approves. Each list of digests is ordered oldest first.
type collectorApprovals struct {
	name string
	// isIncoming is set if only a generation that has not started lists the collector.
	isIncoming bool
	// isNew is set if only generations after that of the latest round list the collector, so that it has no file in use.
	isNew bool
	// digests is indexed by the kind of file.
	digests map[string][]codec.Digest
}

// listMissingApprovals names the present and incoming collectors that lack another's newest generation, measurement or roster.
func (l *Ledger) listMissingApprovals(now time.Time) []node.Problem {
	generations := l.GetGenerations()
	present := generations.FindByRoundStart(now.Unix())
	described := generations.FindByRoundStart(l.GetProgress().Descriptor)
	var keys []identity.PublicKey
	var collectors []collectorApprovals
	for _, generation := range generations[slices.Index(generations, present):] {
		for _, collector := range generation.ListCollectors() {
			if slices.Contains(keys, collector.PublicKey) {
				continue
			}
			keys = append(keys, collector.PublicKey)
			status := l.GetPeerStatus(collector.PublicKey)
			if collector.PublicKey == l.key {
				own := l.BuildApprovalStatus()
				status = CollectorStatus{IsReachable: true, Generations: own.Generations, Measurements: own.Measurements, Rosters: own.Rosters}
			}
			// What an unreachable collector approves is unknown, and a problem of its own names it.
			if status.IsReachable {
				isNew := generation.Start > described.Start && !described.HasCollector(collector.PublicKey)
				digests := map[string][]codec.Digest{"generation": status.Generations, "measurement": status.Measurements, "roster": status.Rosters}
				collectors = append(collectors, collectorApprovals{collector.Name, generation != present, isNew, digests})
			}
		}
	}
	if !slices.Contains(keys, l.key) {
		return nil
	}
	return slices.Concat(l.listUnfinishedEndorsement(), compareApprovals("generation", collectors), compareApprovals("measurement", collectors),
		compareApprovals("roster", collectors), listIncomingProblems("measurement", collectors), listIncomingProblems("roster", collectors))
}

// listUnfinishedEndorsement reports the tally's network endorse from its first write until it commits the successor.
func (l *Ledger) listUnfinishedEndorsement() []node.Problem {
	approvals := l.GetApprovals()
	if approvals.PendingSuccessor == nil || approvals.Generations.GetLatest().Tally.PublicKey != l.key {
		return nil
	}
	return []node.Problem{{
		Kind: node.ApprovalMissing,
		Description: fmt.Sprintf("The tally's endorsement of the successor at %s is unfinished, so no round is described from then on.",
			approvals.PendingSuccessor.FormatStart()),
		Action: "Unless kalcount network endorse is still running, repeat it, or run kalcount network install on the previous file.",
	}}
}

// formatMissingApprovers names the collectors that lack the file with the given digest. Without a generation, a collector's
// approvals are unknown, as when too few of its nodes answer.
func formatMissingApprovers(fileKind string, digest codec.Digest, collectors []collectorApprovals) string {
	var names []string
	for _, collector := range collectors {
		if len(collector.digests["generation"]) > 0 && !slices.Contains(collector.digests[fileKind], digest) {
			names = append(names, collector.name)
		}
	}
	return strings.Join(names, ", ")
}

// listIncomingProblems names the new collectors that lack the file in use, which is any other collector's first.
func listIncomingProblems(fileKind string, collectors []collectorApprovals) []node.Problem {
	index := slices.IndexFunc(collectors, func(c collectorApprovals) bool { return !c.isNew && len(c.digests[fileKind]) > 0 })
	if index < 0 {
		return nil
	}
	inUse := collectors[index].digests[fileKind][0]
	names := formatMissingApprovers(fileKind, inUse, slices.DeleteFunc(slices.Clone(collectors), func(c collectorApprovals) bool { return !c.isNew }))
	if names == "" {
		return nil
	}
	return []node.Problem{{
		Kind:        node.ApprovalMissing,
		Description: fmt.Sprintf("The %s in use, %.16s, lacks the approval of %s, which a new generation adds.", fileKind, inUse, names),
		Action:      "Their operators review the file and run kalcount approve on it. Otherwise no round of that generation is described.",
	}}
}

func formatApprovalAction(fileKind string) string {
	if fileKind == "generation" {
		return "Their operators review the network file and run kalcount network endorse on it, the tally's last. " +
			"If a collector has installed it instead, no round is described from its start until all have."
	}
	return fmt.Sprintf("Their operators review the file and run kalcount approve on it. Until then, rounds use the newest %s that all approve.", fileKind)
}

func compareApprovals(fileKind string, collectors []collectorApprovals) (problems []node.Problem) {
	var compared []codec.Digest
	for _, proposer := range collectors {
		digests := proposer.digests[fileKind]
		// A collector's only file is the one in use. If another lacks that, no round can be described.
		if proposer.isIncoming || len(digests) < 2 || slices.Contains(compared, digests[len(digests)-1]) {
			continue
		}
		newest := digests[len(digests)-1]
		compared = append(compared, newest)
		if names := formatMissingApprovers(fileKind, newest, collectors); names != "" {
			problems = append(problems, node.Problem{
				Kind:        node.ApprovalMissing,
				Description: fmt.Sprintf("A newer %s, %.16s, lacks the approval of %s.", fileKind, newest, names),
				Action:      formatApprovalAction(fileKind),
			})
		}
	}
	return problems
}

package control

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A descriptor has only the digest of a large address table, so a restored or new node needs the measurement's text. The descriptor
// identifies that text, so any collector may supply it, and the transfer approves nothing.

// PollTables fetches the texts of Approvals.OpenRoundDigests that this node lacks. ListProblems reports those that remain missing.
func (r *Replicator) PollTables() {
	approvals, _ := r.LoadApprovals(approval.Measurement) // RecordUsage reports a corrupt record.
	for _, digest := range approvals.OpenRoundDigests {
		if r.HasText(approval.Measurement, digest) {
			continue
		}
		request := &protocol.ApprovalRequest{Kind: approval.Measurement}
		for _, a := range askEndpoints[protocol.ApprovalResponse](r.Node, r.listPresentEndpoints(r.Ledger.GetGenerations()), request, probeTimeout) {
			if a.err == nil && slices.Contains(a.response.Stored, digest) && r.fetchText(approval.Measurement, digest, a.node) == nil {
				break
			}
		}
	}
}

// listMissingTables names the measurements whose address tables the node needs and has not loaded.
func (r *Replicator) listMissingTables() (problems []node.Problem) {
	settings := r.Ledger.GetEnvironment().GetSettings()
	isMissing := func(table *measurement.Table) bool { return settings.FindTable(table.Digest) == nil }
	for _, round := range r.Ledger.ListRoundsWithTables() {
		if slices.ContainsFunc(round.Measurement.ListDetachedTables(measurement.AllRoles), isMissing) {
			problems = append(problems, node.Problem{
				Kind:        node.CatchingUp,
				Description: fmt.Sprintf("This node lacks an address table of measurement %.16s, which round %s uses.", round.MeasurementDigest, round.ID),
				Action:      "The node fetches it from any collector. If none has it, run kalcount approve on the measurement in use.",
			})
		}
	}
	return problems
}

package tally

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// A relay can send each node another vector, so the audit takes only the share of the vector that a shard has committed.

// recordShareOnCommit returns respond for the submitRecord of a valid report.
func (t *Tally) recordShareOnCommit(s *shard, relayIndex int, record relayRecord, masked vector.Vector, respond func(protocol.Message)) func(protocol.Message) {
	words := t.audits.ProjectReport(s.c.round, masked)
	return func(answer protocol.Message) {
		if _, isConfirmed := answer.(*protocol.Confirmation); isConfirmed && s.records[relayIndex].vector == record.vector {
			t.audits.AddShare(s.c.round, protocol.AuditShare{RelayIndex: relayIndex, Enrollment: record.enrollment, Words: words})
		}
		respond(answer)
	}
}

// recordRepeatedShare recovers the share of a report whose first confirmation was lost with its commit's answer or its node.
func (t *Tally) recordRepeatedShare(s *shard, relayIndex int, report *protocol.Report) {
	if !t.audits.IsRecording(s.c.round) {
		return
	}
	var digest codec.Digest
	confine.Run(func() { digest = codec.HashBytes(report.Vector) })
	known, _ := s.getRecord(relayIndex)
	if known.vector != report.ComputeFingerprint(digest) {
		return
	}
	if masked, err := vector.FromBytes(s.c.round.GetShape(s.c.roster.Relays[relayIndex].Roles), report.Vector); err == nil {
		t.audits.AddShare(s.c.round, protocol.AuditShare{RelayIndex: relayIndex, Enrollment: known.enrollment, Words: t.audits.ProjectReport(s.c.round, masked)})
	}
}

// checkAuditRetention reports that this node computes no shares of the reports that it takes, although a sibling keeps audit records.
func (t *Tally) checkAuditRetention() []node.Problem {
	isAudited := func(c *collection) bool { return c.round.Measurement.Audit != nil }
	if t.env.AuditRetainedRounds > 0 || !slices.ContainsFunc(*t.collections.Load(), isAudited) {
		return nil
	}
	for _, sibling := range t.listSiblings() {
		if sibling.IsReachable && sibling.Audits.RetainedRounds > 0 {
			return []node.Problem{{
				Kind: node.NodesDiffer,
				Description: fmt.Sprintf("audit_retained_rounds is 0 at this node and %d at node %d, so audits omit every group with a report that this node has taken.",
					sibling.Audits.RetainedRounds, sibling.Slot),
				Action: "Put the same audit_retained_rounds in the config.toml of every node, and restart those that change.",
			}}
		}
	}
	return nil
}

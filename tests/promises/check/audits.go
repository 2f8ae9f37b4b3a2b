package check

import (
	"slices"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// maxHonestNamedCount follows from the verdict's chance of at most 0.01.
const maxHonestNamedCount = 2

// checkAudits checks each audit's names. If no collector's node failed from the enroll window until the audit, it must
// omit no group and name an included liar. Other nodes' exports of the same groups must name the same relays.
func (c *checker) checkAudits() {
	completeAudits := map[string]record.Audit{}
	for _, audit := range c.Audits {
		totals, r := c.totals[audit.Round], c.parseRound(audit.Round)
		hasLiar := totals != nil && slices.Contains(totals.Included, c.Setup.Liar)
		honestNames := slices.DeleteFunc(slices.Clone(audit.Named), func(relay string) bool { return hasLiar && relay == c.Setup.Liar })
		if len(honestNames) > maxHonestNamedCount || (!hasLiar && len(honestNames) > 0) {
			c.addViolation("audit", "the audit of round %s at %q names the honest relays %q", audit.Round, audit.Nodes, honestNames)
		}
		if audit.Error != "" || audit.OmittedCount > 0 {
			c.report.Counts["incomplete_audits"]++
			if c.isAuditRequired(audit, r) {
				c.addViolation("audit", "the audit of round %s at %q omits %d groups: %s", audit.Round, audit.Nodes, audit.OmittedCount, audit.Error)
			}
			continue
		}
		c.report.Counts["complete_audits"]++
		if totals == nil || audit.RelayCount != len(totals.Included) || hasLiar != slices.Contains(audit.Named, c.Setup.Liar) {
			c.addViolation("audit", "the audit of round %s at %q covers %d relays and names %q; the liar is included: %t", audit.Round, audit.Nodes, audit.RelayCount, audit.Named, hasLiar)
		}
		if other, isKnown := completeAudits[audit.Round]; isKnown && !slices.Equal(other.Named, audit.Named) {
			c.addViolation("audit", "the audits of round %s name %q at %q, and %q at %q", audit.Round, audit.Named, audit.Nodes, other.Named, other.Nodes)
		}
		completeAudits[audit.Round] = audit
	}
}

// isAuditRequired reports whether no failure can have cost the audit a share. Of three nodes, one may fail except within
// the settle time after the round's end, when the reports arrive.
func (c *checker) isAuditRequired(audit record.Audit, r round) bool {
	return c.partyFaults.isFaultFree(r.enrollStart, audit.Time, c.collectors...) &&
		c.nodeFaults.isFaultFree(r.end, r.end.Add(c.settle), c.Setup.ListNodes("tally")...) &&
		c.nodeFaults.isFaultFree(audit.Time.Add(-2*c.settle), audit.Time, audit.Nodes...)
}

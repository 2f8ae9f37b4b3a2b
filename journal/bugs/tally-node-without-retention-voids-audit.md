# One tally node with `audit_retained_rounds = 0` voided every audit unnoticed

**Found by** an independent model, testing the core.

**Symptom.** With 0 at one of three nodes, an audit omitted all 32 groups, and no `status` had a problem. The manual said that this takes 0 at all nodes.

**Cause.** Each node of the tally computes the shares of the reports that it takes, and with 0 it computes none.

**Fix.** While audits are enabled, such a node reports `nodes_differ` if a sibling has a higher value. The manual states the rule.

**Not chosen.** Computing the shares for the siblings anyway. With 0, the operator has said that this machine is to hold none.

**Test.** `TestNodeWithoutAuditRetentionReportsThatItVoidsAudits` fails without the fix.

# A restore removed an installed successor from the healthy siblings

**Found by** an independent model, testing [the rule that a restore drops pending decisions](restore-revives-withdrawn-approval.md).

**Symptom.** A keeper of three nodes endorsed a successor, was backed up, and then installed the successor. After one node's restore, all three lost it, and no round was described from its start on.

**Cause.** The restore advanced the backup's version, as a command does, and kept the backup's generations. That version was equal to or concurrent with the installation's, so `Decision.Merge` kept only the common generations.

**Fix.** The restore removes the endorsement and keeps the version. A sibling that has the same version, and so may have missed a withdrawal, merges to a withdrawal. Every later command prevails, with its generations and addresses.

**Rejected option** (by reading). A restored decision without generations, which takes those of the first sibling. If that sibling has missed the installation, the result is again concurrent with it.

**Cost.** An endorsement that was repeated after the backup now survives at a sibling, as does [any other that followed the backup](replaced-majority-forgets-withdrawal.md). That matters only if the sibling has then missed its withdrawal, and every node that stored the withdrawal is lost.

**Tests.** `TestRestoreKeepsTheSuccessorThatASiblingHasInstalled`, `TestRestoreDropsThePendingEndorsementOfASiblingToo`.

[One rule](../reset-after-lost-nodes.md) has since replaced this fix. A restore now keeps the successor because it reads the healthy siblings: `TestLossOfOneNodeKeepsTheLatestDecision`.

# After a restore, the limits of a followed roster counted from a retired one

**Found by** an independent model, testing the operator's tools.

**Symptom.** A person removed three relays after the backup. The restored keeper followed a signed roster with all three, although `max_added_fraction` allowed one.

**Cause.** The baseline came from the backup's log, which lacked the person's approval.

**Fix.** From a [reset](../reset-after-lost-nodes.md) until a person approves a roster, the roster in use is the only trace of such an approval. So a signed roster must be within the limits from that one too, and may undo no removal of a baseline's relay, and no change of its operator or roles. The second condition stops a signer from returning to the old baseline step by step.

**Not chosen.** Following nothing until a person approves is simpler and exact. But it stops the roster's updates for the whole network after every restore, and after every replacement beside a stopped node.

**Cost.** In a network whose relays leave and return, a person is soon asked once. The limits are not exact: relays that a person had removed, and that the collector had followed back in before the restore, no longer count as added. A backup after each approval avoids that.

**Later.** [The simpler rule](reset-widens-roster-limits.md) has replaced this fix.

**Test.** `TestRestoredCollectorFollowsNoReturnToItsOldBaseline`.

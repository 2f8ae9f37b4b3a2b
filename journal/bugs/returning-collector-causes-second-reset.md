# The return of another collector dropped what was approved after a restore

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A collector did not answer a restore. When it returned, the restored node reset again, and dropped the approvals since. `status` reported them as missing.

**Cause.** Only that collector had the ID of some lost command, so the first reset could not take it over.

**Fix.** A reset has an ID of its own, whose count is 1,024 above every known one, and it stands in for all lower IDs. Later commands count on from there, so an image still misses them. The other collectors store a reset's ID too, so an image from before it resets again.

**Wrong guess.** That covering the IDs below the highest known one would be the most that a reset can do. That fails if no collector answers.

**Cost.** The count allows 8,191 resets. A node still resets twice if its backup precedes an earlier reset of which no answering collector knows. It then has one of two branches from that backup, and only clocks could tell whether it is the later one or an image of the earlier one.

**Tests.** `TestApprovalAfterARestoreOutlivesTheReturnOfAnotherCollector`, and `TestResetStandsInForNoLaterWithdrawal` for the other direction.

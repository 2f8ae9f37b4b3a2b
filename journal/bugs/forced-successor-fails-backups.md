# Open: after a successor with `--force`, `backup` exits with 1 for seven rounds

**Found by** an independent model, testing the operator's tools.

**Symptom.** Two of three collectors were lost and replaced. For seven rounds every backup exited with 1, and said to repeat it once the node answers `/v1/rounds`, which it did all along.

**Cause.** The lost collectors could have run a successor of their own, so their time is unknown, and the node reports `catching_up` while they may return. The command had one message for every kind of catch-up.

**Change.** The message quotes the node's problem, says to keep the file, and names the condition that ends the failure.

**Not changed.** The status stays 1, so the finder's script still fails. The archive may lack rounds, and [status 0 has hidden that before](new-collector-backup-hides-catch-up.md). The node cannot tell a former collector that is gone from one that is slow.

**Not tried.** `backup` could succeed once every present collector has answered. A former collector that is only stopped can hold the sole copy of a round, which the archive would then lack without a sign.

**Tests.** `TestBackupOfANewCollectorFailsDuringItsCatchUp` shows that `catching_up` fails the command. `TestSurvivorOfAForcedSuccessorEndsItsCatchUp` is expected to fail.

# An upgraded node misjudges the share of an interrupted join

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. v0.2.0 has stored the same bytes in both executions, and a sibling knows only that it sent a share. A holder must wait for its volume: after a new join, the share on that volume would outlive the vote. An added node must start, or growth would add no redundancy.

**Found by** a model, reviewing [the wait for keys after an upgrade](upgrade-after-node-add.md).

**How it showed.** In a test with the state that v0.2.0 leaves in the middle of a join. With only the log's marker, the node waits for a share that it never had, until the round expires. With only the share, it starts although the share's volume is not mounted. Either costs a round only if a sibling fails too.

**Cause.** v0.2.0 records neither its keys nor their directory. A joining node writes the marker when it has merged its siblings' logs, and the share when both have sent theirs, in either order.

**Two executions.** Each state directory equals one that needs the opposite answer: that of a holder whose volume is not mounted, and that of an added node without a share. Keys of earlier rounds do not identify the volume, since a mount point or the default directory can hold such keys. Never waiting for a share loses the open rounds if two nodes start without their volumes. Always waiting stops every added node.

**Workaround.** Upgrade a node while `status` shows no problem, with its volume mounted. A node that waits names the directory to delete.

**Cost.** None, since nothing has changed.

**Test.** `TestOnlyTheMarkerOfAnInterruptedJoinMakesANodeAwaitItsShare`.

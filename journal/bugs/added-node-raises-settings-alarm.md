# Adding a keeper's node could raise `settings_invalid` for a moment

**Found by** the extended promise check, once, in `runbook_add_nodes_while_the_first_restarts`.

**Symptom.** The second node of a keeper answered `/metrics` with `settings_invalid`, 6 ms before it adopted the membership of three nodes. It logged no error.

**Cause.** A keeper adopts its own addresses only from its files or a sibling. Other collectors can report the new record first, and the node called those addresses unconfirmed at once. The check records only the problem's kind, so this cause is inferred from the times. The test gives the same alarm by that order.

**Fix.** A node with a sibling reports unconfirmed addresses after one sync timeout. It still runs no round from the record's arrival until the sibling confirms it.

**Test.** `TestUnconfirmedAddressesAreAProblemOnlyAfterTheSyncTimeout`.

## The second node

**Found by** the same check, in `runbook_add_nodes_in_the_reports_and_the_vote`.

**Symptom.** A keeper's only node reported `settings_invalid` for 0.3 to 0.6 s after `node add`.

**Cause.** The new node announced the record to the other collectors before the first node had reloaded it from its own disk. That node had no sibling yet, so the sync timeout did not apply.

**Fix.** Reported addresses are no problem if the disk has their record, or a later one. The sync timeout for every node would have shown a keeper from an old backup as healthy for that long.

**Cost.** None. The node reads the file only while it has unconfirmed addresses.

**Test.** `TestReportedAddressesAreNoProblemOnceTheyAreOnTheDisk`.

# Adding a keeper's third node could raise `settings_invalid` for a moment

**Found by** the extended promise check, once, in `runbook_add_nodes_while_the_first_restarts`.

**Symptom.** The second node of a keeper answered `/metrics` with `settings_invalid`, 6 ms before it adopted the membership of three nodes. It logged no error.

**Cause.** A keeper adopts its own addresses only from its files or a sibling. Other collectors can report the new record first, and the node called those addresses unconfirmed at once. The check records only the problem's kind, so this cause is inferred from the times. The test gives the same alarm by that order.

**Fix.** A node with a sibling reports unconfirmed addresses after one sync timeout. It still runs no round from the record's arrival until the sibling confirms it.

**Test.** `TestUnconfirmedAddressesAreAProblemOnlyAfterTheSyncTimeout`.

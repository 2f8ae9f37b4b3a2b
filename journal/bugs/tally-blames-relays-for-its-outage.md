# `roster prune` removed healthy relays after a fault of the tally

Found by three independent models, testing the tools.

**How it showed.** Just after a restore, with a shard's majority down, or behind a cut link, the tally listed running relays as absent.

**Cause.** The list took a missing request for a missing relay.

**Fix.** There is no list while a shard lacks its majority, nor until relays can have reconnected. Nor is there one at a node that cannot poll a sibling which another still reaches. While no sibling reaches a node, there is a list only after the report deadline, since that node may be running. `too_few_relays` can then still count its relays as gone. A failed node's word that a relay polls lasts for that relay's heartbeat interval (`TestRelaysThatPolledADeadNodeDoNotCountAsRunningForEver`).

**Failed attempts.** The first version ended the process if a status request came between a result and its receipts (`TestAbsenceSkipsARoundThatAwaitsItsReceipts`). The second took a dead node for a cut link, and hid every shortage (`TestNodeThatIsDownHidesNoAbsentRelay`).

**Cost.** `too_few_relays` says less at such a node. Protocol: `ProgressResponse.ReachableSlots`.

**Test.** `TestNoRelayIsAbsentUntilItCanHaveReconnected`, `TestRelaysOfAShardWithoutMajorityAreNotBlamed`, `TestRelaysOfANodeBehindACutLinkAreNotAbsent`.

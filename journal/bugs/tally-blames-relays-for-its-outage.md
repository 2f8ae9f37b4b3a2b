# `roster prune` removed healthy relays after a fault of the tally

Found by three independent models, testing the tools.

**How it showed.** Just after a restore, with a shard's majority down, or behind a cut link, the tally listed running relays as absent.

**Cause.** The list took a missing request for a missing relay.

**Fix.** There is no list while a shard lacks its majority, nor until relays can have reconnected. While a node is unreachable, only relays that never enrolled are listed.

**Failed attempts.** The first version ended the process if a status request came between a result and its receipts (`TestAbsenceSkipsARoundThatAwaitsItsReceipts`).

**Cost.** `too_few_relays` says less while a node is down.

**Test.** `TestNoRelayIsAbsentUntilItCanHaveReconnected`, `TestRelaysOfAShardWithoutMajorityAreNotBlamed`, `TestRelaysOfANodeBehindACutLinkAreNotAbsent`.

# A keeper that could store nothing passed for healthy

Found by an independent model, testing the core.

**How it showed.** A keeper's disk stalled, or no two of its nodes reached each other. The tally raised `too_few_relays`, and `roster prune` removed healthy relays. One such node of three also kept listing a key that the other two lacked, so the tally made no revision and the round was lost.

**Cause.** An answer to a poll stood for a working node. Only the tally measured its writes, and a keeper's keys were the union over all nodes that answered.

**Fix.** Keepers share the tally's monitor, for both directories, and refuse polls while a write is overdue. A replicated collector whose answering nodes are all cut off from their siblings counts as down, and such a node does not speak for the keys.

**Cost.** A keeper whose write takes longer than a poll interval, at least 5 s, is reported as unreachable meanwhile.

**Test.** `TestKeeperWithStalledDiskFailsItsPolls`, `TestKeeperWhoseNodesReachNoSiblingCountsAsDown`, `TestCutOffNodeDoesNotSpeakForItsKeepersKeys`.

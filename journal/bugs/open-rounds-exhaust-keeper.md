# Rounds that awaited their expiry used up a keeper's file descriptors

Found by an independent model, testing the core.

**How it showed.** With 2 s rounds, the default `publish_timeout` and a limit of 256 open files, most relays were down for 58 rounds. The keepers could then start no worker, and 13 of the next 20 healthy rounds were lost. A restart did not help.

**Cause.** Each open round kept a worker process with three descriptors, and its part log, until its vote or expiry.

**Fix.** A node renews [the leases](cut-off-node-keeps-key-in-memory.md) of only its latest 16 rounds, and after a start rebuilds only their keys. An earlier round gets a worker when a request needs it, as after a worker's crash. At most 32 part logs have an open file. One that has changed when it is opened again stops the node, whose next start treats it as damaged.

**Tried or rejected.** Evicting the least recently used worker would let the rebuilding of many shares, or many late votes, evict each other without progress. Limiting `publish_timeout` would refuse approved measurements.

**Cost.** The vote in such an earlier round first recovers its seeds, and at a keeper of three nodes takes one retry. Many of those votes at once still need a worker each.

**Test.** `TestRoundsThatAwaitTheirExpiryKeepNoKeyLoadedAndStillVote`, `TestListLeavesOnlyTheLatestKeysLoaded`, `TestPartLogsShareABoundedNumberOfFiles`.

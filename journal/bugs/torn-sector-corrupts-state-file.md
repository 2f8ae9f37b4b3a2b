# Open: a power loss that tears a sector makes a relay's state file corrupt

**Found by** an independent model, reviewing the tests that were loosened after a failure.

**Symptom.** The relay is excluded from its started rounds, also from one whose report it had saved. No total is wrong. A file that was replaced by renaming, as until v0.3.0, survived that.

**Cause.** [State files are updated in place](../relay-state-files.md), and an invalid sector counts as corruption, because the other slot may then be older than what the relay has confirmed.

**Rule that would fix it** (not built). Write each version to both slots in turn, so that one valid slot always has the latest confirmed version. That costs a second fsync per update.

**Test.** `TestUpdateThatTearsASectorLeavesThePreviousVersion`, expected to fail.

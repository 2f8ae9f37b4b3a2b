# A keeper's old state and one lost tally node cost the round

Found by an independent model, checking a history of faults.

**How it showed.** After all reports were confirmed, a relay and a tally node died, and a keeper restarted with an old `state/`. The round expired.

**Cause.** The keeper had its key but not the relay's part, of which only the dead tally node and the dead relay had a copy.

**Fix.** The parts are [stored beside the key](keepers-forget-chain.md).

**Tried or rejected.** Replicating each enrollment at the tally would send 44 MB more per round at 6,500 relays. It would also cover a corrupt part log, which now counts as damage to the key volume, like a corrupt key.

**Cost.** None beyond that entry's.

**Test.** `TestKeeperWithEmptyStateNeedsNoPartAgain`.

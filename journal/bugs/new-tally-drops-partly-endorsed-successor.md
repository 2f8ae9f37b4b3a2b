# Open: a proposal of a new tally drops an installed successor that the proposer had endorsed

**Found by** an independent model, testing the fix for [installed successors](new-tally-forks-installed-successor.md).

**How it showed.** One keeper endorsed a successor that replaced both. The other ran and did not, so the first, the tally and every relay installed the file. The tally stopped before its start. The first keeper proposed a new tally, and both keepers and 4 of 11 relays installed that. The tally returned, and rounds had two results.

**Cause.** `isSuccessorAbandoned` takes the proposer's signature for proof that the successor depends on endorsements. An installed one runs without them.

**Fix.** None, and none was built. It remains to try refusing every proposal while a successor is pending, which delays the recovery until that successor's start, or storing that a successor was installed.

**Cost.** None.

**Test.** `TestNewTallyDropsNoSuccessorThatWasInstalledAfterAnEndorsement` is expected to fail.

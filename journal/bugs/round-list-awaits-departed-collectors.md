# The list of rounds waits for collectors that never return

**Found by** an independent model, testing recent fixes.

**How it showed.** Every collector was re-keyed, and the previous ones stopped for good. The new ones were then restored from backups of before their first start. Rounds were published, but `/v1/rounds` answered 503 and `kalcount results` failed, while `kalcount status` showed no problem.

**Cause.** The nodes [wait for a previous collector](history-is-lacking-for-good.md), since only those have the earlier rounds. The health report did not know that state.

**What does not work.** A timeout denies published rounds if a previous collector returns after it. Listing only the present generation's rounds was the earlier behaviour, and gave readers an incomplete list as if it were complete.

**Fix.** The list [marks the unknown period](../complete-ranges.md). The wait is a `catching_up` problem for 7 rounds; a permanent one would have no remedy.

**Test.** `TestWaitForThePreviousGenerationIsAProblem`, `TestRoundsAreListedAfterThePreviousGenerationHasStoppedPermanently`.

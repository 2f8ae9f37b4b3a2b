# The list of rounds waits for collectors that never return

**Found by** an independent model, testing recent fixes.

**How it showed.** Every collector was re-keyed, and the previous ones stopped for good. The new ones were then restored from backups of before their first start. Rounds were published, but `/v1/rounds` answered 503 and `kalcount results` failed, while `kalcount status` showed no problem.

**Cause.** The nodes [wait for a previous collector](history-is-lacking-for-good.md), since only those have the earlier rounds. The health report did not know that state.

**Fix.** The wait is a `catching_up` problem with an action.

**Why the rest is open.** Two executions give the new collectors the same disks and messages up to any time T. In one, the previous collectors are gone. In the other, one is down until T, and then returns with published rounds. A rule that lists the rounds by T in the first, such as a timeout, denies published ones in the second. The two tests below are those executions. Listing only the present generation's rounds was the earlier behaviour, and gave readers a list without published rounds as if it were complete. Ending the wait needs a command by which operators give up the history, or a list that states where it begins.

**Cost.** None.

**Test.** `TestWaitForThePreviousGenerationIsAProblem`. `TestRoundsAreListedAfterThePreviousGenerationHasStoppedPermanently` is expected to fail.

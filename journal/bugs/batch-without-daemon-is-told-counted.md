# A batch was told that it counted on a relay whose daemon had stopped permanently

**Found by** an independent model, testing the fix for [a false "not counted"](counted-batch-reported-uncounted.md), which caused it.

**How it showed.** A batch ended 1 s after the only daemon's last stop, or at the next round's start. It exited with 0, the relay was excluded, and none of its events were published.

**Cause.** `buildBye` assumed that a daemon of this round or the previous one was restarting.

**Fix.** That fix is undone: a batch is uncounted whenever its round needs a daemon that is not connected. No shorter period is safe, because a restart and a last stop are identical until the daemon returns.

**Cost.** The false "not counted" during a restart needed [another fix](counted-batch-reported-uncounted.md).

**Test.** `TestBatchIsUncountedIfNoDaemonIsRestarting`.

# Open: two kinds of clean stop pass for a revert

**Found by** an independent model, testing [the fix for reverts](memory-snapshot-with-advancing-clocks.md). Both are regressions of it, and it stays because a wrong total is worse.

| Stop | Why the relay is excluded | Next step |
|---|---|---|
| A daemon and then the relay stop, the log's follower does not, and the machine is suspended for over 5 s | The relay lacks the last heartbeat, so its daemon seems to have run on. | Judge the suspension once the source's next heartbeats have arrived. |
| The stop of a relay without sources waits over 5 s for a stalled disk | Its Steps end at the signal, so the wait looks like a stall of the machine. | Observe the clock until the checkpoint. |

Neither step was built.

**Tests.** `TestSuspensionAfterAStopWithoutTheFollower` and `TestSlowStopOfARelayWithoutSources`, expected to fail.

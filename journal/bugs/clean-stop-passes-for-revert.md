# Two kinds of clean stop passed for a revert

**Found by** an independent model, testing [the fix for reverts](memory-snapshot-with-advancing-clocks.md). Both were regressions of it.

| Stop | Why the relay was excluded | Fix |
|---|---|---|
| A daemon and then the relay stop, the log's follower does not, and the machine is suspended for over 5 s | The relay lacked the last heartbeat, so its daemon seemed to have run on. | The suspension is [judged by the heartbeats](revert-before-a-reboot.md), whenever they arrive. |
| The stop of a relay without sources waits over 5 s for a stalled disk | Its Steps end at the signal, so the wait looked like a stall of the machine. | The daemon observes the clock until `Shutdown`, which takes the time of the stop before it writes. |

**Tests.** The first case of `TestRestartThatCannotHideARevertKeepsTheRound`, `TestSlowStopKeepsTheRoundOfARelayWithoutSources` and the daemon's `TestStoppingRelayObservesItsClock` fail without the fixes.

The two expected failures stopped the relay without its last reading, and paused it without any observation. Both of those still cost the round, so the new tests stop it as a signal does.

# A relay's short pause was charged to a source of v0.1.0

**Fixed** by [event protocol 2](../event-streams.md). No arrival time is used. Test: `TestDowntimeCountsAgainstTheAllowance`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the [fix for late hellos](late-hello-hides-gap.md).

**How it shows.** A daemon without `start_ms` restarts with a gap of 4.5 s, at a limit of 5 s. If its relay is paused for about a second at the hello, it is excluded. Before that fix, only a pause that ended within the hello's tick did that.

**Cause.** `admitSource` dates such a source by the arrival of its hello, and a pause below `pauseThreshold` is no interruption.

**Remedies.** None has been tried. Undoing the fix would include relays whose gaps exceed the limit, which is worse.

**Cost.** None, since no fix is in place.

**Test.** `TestDaemonWithoutStartTimeThatStartsInAShortPauseOfTheRelay`, expected to fail.

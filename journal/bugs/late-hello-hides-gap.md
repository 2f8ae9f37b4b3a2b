# A late hello without a start time hid up to a second of a gap

**Fixed** by [event protocol 2](../event-streams.md). Downtime follows from the uptimes of heartbeats, and from no arrival time. Test: `TestDowntimeCountsAgainstTheAllowance`. The rest of this entry describes event protocol 1.

**Found by** the random promise check, with seed 7 and `-rounds 6 -fault-rate 2`.

**How it showed.** A source that states no times, as in v0.1.0, started at second 34.85, 4.7 s after its predecessor's goodbye. The relay was included, with `max_source_gap = "4s"`.

**Cause.** A hello that arrived inside its first tick covered the time from its arrival. One that arrived later covered the whole tick, which makes that gap 3.85 s. The record has no arrival times, so this is inferred from a unit test that gives the same inclusion.

**Fix.** If the relay has run without an interruption since before that tick, such a hello covers the time from its arrival or from the tick's end, whichever is earlier.

**Cost.** A source of v0.1.0 that is slow to connect is charged up to a second that it has covered. So is one whose [relay pauses briefly](late-hello-charges-relay-pause.md).

**Still open.** Such a source covers its whole first tick if the relay has been down or paused since, and its whole last tick if its goodbye is late. Two executions: the daemon starts at 32.0, or at 32.85, while the relay is down. The relay gets the same hello at the same time, and only the first gap is within the limit. [Rounding the other way](../coverage.md#measuring-a-gap) excludes a reboot that is promised to count.

Two more violations, with seeds 1 and 7, were [the check's own error](promise-check-charges-earlier-round.md).

**Test.** `TestLateHelloWithoutStartTimeHidesNoGap`, two cases of `TestVerifyRecordFindsEachBrokenPromise`; expected to fail: `TestDaemonWithoutStartTimeThatStartsWhileTheRelayIsDown`.

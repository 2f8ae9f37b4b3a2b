# On overloaded cores, a reopening of a followed log is a gap

**Fixed** by [event streams](../event-streams.md). The follower infers nothing from a writer's opening or closing. Tests: `TestHealthyLogCountsExactly`, `TestRotationBySizeAtAMillionLinesASecond`. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the fixes of `send --follow`.

**How it shows.** A daemon reopens its log every second. On saturated cores 3 of 6 relays were excluded for gaps. v0.2.0 included them.

**Cause.** File events have no times, so [a reopening differs from a restart](follow-daemon-crash-uncharged.md) only if the follower reads them within 10 ms.

**Two executions.** While the follower is not scheduled, one daemon reopens its log, and another is killed with a full buffer and restarted. The follower then reads the same events and lines.
Sparing both would let repeated crashes lose more than `max_source_gap`.

**Fix for other logs.** With [numbered heartbeats](follow-unflushed-buffer.md) a close means nothing (`TestOnlyTheLastHeartbeatEndsANumberedRun`).

**Cost of a remedy.** Wrong totals after such crashes.

**Test.** `TestReopeningThatIsReadLateIsNoExit`, expected to fail.

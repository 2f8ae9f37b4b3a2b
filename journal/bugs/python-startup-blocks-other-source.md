# The Python source's early run file excluded a healthy relay

**Found by** an independent model, testing the fixes to the relay's sources.

**How it showed.** Two daemons fed a relay. The Python one restarted, and worked for 4 s between `Source()` and its first `await`. The relay gave up the round.

**Cause.** A regression of [the fix for a crash in that time](unseen-run-passes-for-downtime.md). The relay took the run file for a disconnected source, and the other daemon's acknowledgment could wait only so long for it.

**Fix.** `Source()` connects and sends its hello without blocking, and the relay ignores the run file of a connected ID. At first it created the file only if the connection failed, which [hid a crash](unaccepted-connection-hides-crash.md).

**Cost.** None. If the relay is down at `Source()` and returns before the first `await`, the source counts as disconnected until then, like one that stalls in an outage.

**Test.** `TestSourceSendsItsHelloAndLeavesARunFileBeforeItsFirstAwait`.

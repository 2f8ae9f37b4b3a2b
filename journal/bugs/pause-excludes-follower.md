# A pause of a daemon and its forwarder across a boundary costs both rounds

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. A pause of both processes and a stall of `send` alone give the same bytes at the same time. Including the relay would move events by the whole pause in one of them, and exactness ranks above inclusion. A larger bound only trades this limit for [moved events](forwarder-stall-moves-events.md). The outcome is asserted by `TestPauseOfAPipeEndsInAHeartbeatThatIsNoCut` and `TestPlainPipeMustBeReadAtABoundary`.

**Narrowed** by [event streams](../event-streams.md). It now affects only `send --continuous`: a line in the pipe after the pause may be from either side of the boundary. A paused follower costs nothing. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing recent fixes.

**How it showed.** Daemon, follower and relay were paused from 0.5 s before a boundary until 0.7 s after it. 6 of 6 relays were excluded from both rounds, although no event had moved.

**Cause.** The daemon's heartbeat is late, and [a late heartbeat dates no stall](one-heartbeat-dates-whole-stall.md).

**Failed attempt.** A second was dated if the backlog had no event before its heartbeat, however late that was. The 2 relays without an unread event at the pause were then exact, and the 2 with one were still excluded. So inclusion published whether a relay had had an event in that time, without noise, and the rule was dropped.

**Two executions.** The backlog is an event and a heartbeat of 0.7 s after the boundary. In one, the daemon wrote the event just before its pause. In the other it ran on, wrote the event after the boundary, and its heartbeat was late. A rule that includes the first gives a wrong total in the second. Only a time in each event would separate them.

**Cost.** None, since nothing has changed.

**Test.** `TestPauseThatIncludesTheDaemonIsDated`, expected to fail.

# A pipe's heartbeats closed a round's last tick before its stall was declared

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** `send --continuous` was stopped across a round's boundary, and its numbered heartbeats did not begin each second. The relay was included with 204 to 240 of 200 events. [Dating a pipe's lines](continuous-ignores-numbered-heartbeats.md) had introduced this.

**Cause.** Each heartbeat of the backlog released the ticks before it. The mark that declares the stall came 100 ms later, when the relay had the whole round.

**Fix.** Both forwarders hold the tick of the last mark until the next mark has declared its stall (`holdUntilMark`), also at `last` and at the pipe's end.

**Cost.** A heartbeat closes a tick up to one poll interval later.

**Test.** `TestHeartbeatClosesNoTickBeforeItsStallIsDeclared`. The follower's shorter window has no test of its own.

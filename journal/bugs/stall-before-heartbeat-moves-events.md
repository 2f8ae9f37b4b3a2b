# A stall between `send`'s read and its heartbeat moved events into the next round

**Found by** an independent model, testing the clients.

**Symptom.** `send --continuous` was stopped from 5 s before a round's end until 1.2 s after it, beginning just after a read. Both rounds included the relay, with 105 and 175 of 140 events.

**Cause.** The heartbeat had the wall clock of the read, and the uptime of the stall's end. The relay took the difference for a clock that is behind, and corrected the date to after the boundary. The stall's whole backlog then followed that cut.

**Fix.** A heartbeat has both clocks of the read, for which the Go client has the option `ReadUptime`. The uptime is read first, so a stall between the two readings makes `send` read again. The stall now shows in the next heartbeat, and [costs both rounds](forwarder-stall-moves-events.md).

**Cost.** None.

**Test.** `TestStallAfterAReadChangesNeitherClockOfItsHeartbeat`.

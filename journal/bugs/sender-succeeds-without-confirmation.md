# A sender succeeds for events that no acknowledgment covers

**Found by** two independent models, testing the sources and following up earlier fixes.

**Symptom.** `send --follow` exited with 0 after 100 events without heartbeats, of which none counted. `Close` returned nil after a round whose negative acknowledgments the relay had withheld, and then lost in a clean restart.

**Cause.** Both took the absence of a complaint for success. The follower looked only for an uncounted `ack`, and the client applied an `ack` to every earlier frame.

**Fix.** The follower needs an `ack` unless its input is empty, and fails if a pipe ends with events after its last heartbeat. A counted `ack` names its round's first heartbeat of the run. `Close` fails if
an earlier connection has received a frame before that one, and has not acknowledged it.

**Not chosen.** Taking every frame of an earlier connection for uncounted would fail after any clean restart of a relay that withholds its acknowledgments.

**Cost.** One optional field. `Close` also fails if such a round did count, and its message says "perhaps".

**Tests.** `TestFollowerFailsForEventsThatNoHeartbeatCloses`, `TestAcknowledgmentDoesNotConfirmAnEarlierRoundThatItsRelayHasSkipped`.

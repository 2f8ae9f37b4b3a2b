# `send` and `Close` succeeded after the round of their events was lost

Found by an independent model, testing the clients.

**How it showed.** A source sent 10 events, the relay crashed, and the source ended normally with exit status 0. None of the events was published.

**Cause.** Only an uncounted acknowledgment that itself covered an event was an error. A declared loss without a buffered event was none. `--follow` ignored these errors.

**Fix.** `Close` fails after any declared loss, and if any tick since the first event is uncounted. All forms of `send` end through the same function. A round that is lost after its last acknowledgment makes the `bye` uncounted.

**Cost.** The source does not know the rounds' boundaries, so it also fails if a later round without any of its events is lost. A follower that has seen a lost round exits 1 when it is stopped.

**Tests.** `TestCloseFailsIfTheRoundOfCountedEventsIsLostLater`, `TestFollowFailsIfItsEventsAreNotCounted`, `TestByeRevokesARoundThatIsLostAfterItsLastAcknowledgment`.

**Second find,** from an independent model's lead. A follower without heartbeats ignored every uncounted `bye`, because its `bye` is uncounted whenever the daemon is down, and so exited 0 after a revocation.
The `bye` now says `revoked` (`TestForwarderWithoutHeartbeatsFailsOnlyForAByeThatRevokesARound`).

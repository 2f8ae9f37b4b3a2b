# A tally that became a collector again kept a relay's limits

Found by an independent model, following the runbooks. The [fix for removed keys](removed-collector-key.md) had caused it.

**How it showed.** After a withdrawal, or a return to an earlier tally, a keeper refused every draft as "no kind that a relay may send", until a restart.

**Cause.** The handshake fixed a connection's class, and a key's role now changes in both directions.

**Fix.** A request on a connection whose class no longer matches closes it, and the peer connects again.

**Cost.** One failed call.

**Test.** `TestReadmittedCollectorIsNoLongerTreatedAsARelay`.

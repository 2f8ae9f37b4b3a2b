# One stalled stream at a relay's proxy cost it the round

**Found by** an independent model, testing from operators' likely reports.

**Symptom.** A proxy stopped delivering on its open stream to a tally of one node, a second before the round's end. New streams worked. The relay gave up 6 ms after the deadline, and was `no_report`.

**Cause.** The proxy answers TCP's keepalive, so only a call's timeout closed the connection, and that is the grace period. With one node the relay sent no probe. With several, stalled streams to all of them had the same effect.

**Fix.** A relay probes its only node too, once a request has waited for a sixth of the grace period. Whatever the number of nodes, it closes a connection on which nothing has arrived for a third of the grace period, or 5 s, while a probe was waiting. The next probe dials.

**Not chosen.** A shorter timeout for probes needs no new function. But the shortest pending timeout sets the keepalive period and TCP's backoff, so each probe would have tripled their traffic on a full link. And the transport does not close a connection behind a large upload.

**Cost.** A paused tally of one node gets a handshake from each waiting relay after half a grace period. With a grace period below 8 s, the new connection can come too late.

**Tests.** `TestSilentConnectionIsReplacedWithinTheGracePeriod`, `TestOnlyASilentEstablishedConnectionIsClosed`.

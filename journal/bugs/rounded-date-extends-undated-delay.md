# `send --continuous` moved events by up to 0.6 s, where 0.5 s was promised

**Found by** an independent model, testing the clients.

**Symptom.** A stall of `send` until 0.57 s after a round's end counted the events of that time in the round, and the relay was included.

**Cause.** The relay rounds a heartbeat's date down to 0.1 s, which hides whether an event has triggered it. It then accepted a rounded delay of 0.5 s.

**Fix.** It accepts a rounded delay of 0.4 s. The bound lies between the two, because a frame's duration by the uptime can differ from that by the dates by a millisecond.

**Cost.** A stall that ends 0.5 to 0.6 s after a boundary now costs both rounds, as the manual says.

**Test.** `TestPlainPipeMustBeReadAtABoundary`, whose heartbeats are 0.45 s and 0.55 s late.

# An event of the type `heartbeat` ends the stream of `send --continuous`

**Found by** an independent model, testing the clients.

**Symptom.** After one `{"type":"heartbeat","sequence":1}`, every round excluded the relay until the daemon's restart.

**Cause.** `send` refused what looked like a numbered heartbeat of event protocol 1, although the manual reserves no type.

**Fix.** The check is deleted. The last release already refused such daemons, so none still relies on those numbers. Heartbeats of protocol 2 are still refused, and the message now says that no round counts.

**Test.** `TestPipeRefusesHeartbeatsThatItWouldNotCheck`.

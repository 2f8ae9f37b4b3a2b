# A daemon's restart cost the round while the relay awaited a table

**Found by** an independent model, testing the sources.

**Symptom.** The relay received both runs whole, and said that one was missing.

**Cause.** The new run's heartbeat 0 overtook the frames of the waiting session.

**Fix.** It waits for as long as a session of its predecessor does, and 1 s more.

**Cost.** None.

**Tests.** `TestDaemonRestartsWhileTheRelayAwaitsATable`.

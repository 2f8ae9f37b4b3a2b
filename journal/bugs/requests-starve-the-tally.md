# The relays' requests starved the tally's own work

**Found by** runs of 100,000 relays, on one machine and on several. No total was wrong.

**Symptom.** With 9,000 relays and their collectors on two cores, a round had no result. On separate machines, probes waited 1 to 2 s while two or three cores were idle, and a node forwarded enrollments only once per second.

**Causes.** Each status took the mutexes of the grant queue and of the server while it held the tally's, and each of those had its own queue of waiters. `Step` waited behind thousands of requests. Relays answered the delay with further requests, probes and handshakes.

**Fix.** A response takes only its connection's mutex. Relays queue on an outer mutex, so `Step` waits for one of them. A relay whose answers are late waits longer. [Scale](../scale.md#with-upload-grants-on-separate-machines) has the figures.

**Tests.** `TestRequestIsAnsweredWhileTheServerMutexIsHeld` and `TestLateAnswerLengthensTheWaitsUntilTheRelayIsIdle`. The simulation has one goroutine and no CPU time, so only `swarm` shows the outer mutex's effect.

# A saturated tally got handshakes until it served nobody

**Found by** a model, [saturating the CPU](../scale.md#a-saturated-cpu) with the load generator.

**Symptom.** With all processes on one core, enrollments that need 8 s of CPU time took up to 35 s. With 3,000 light relays, a grace period of 20 s and three nodes that ran for 7% of the time on a core each, the throughput fell to nearly zero, and the round expired.

**Cause.** A relay whose probe is late dials the other nodes, which are as busy. A node ran up to 1,024 handshakes at once, so its answers to probes came later still.
After a third of the grace period the relay closed each silent connection, and dialed again: 28,000 times in that run.

**Fix.**

- A node yields the processor after each accepted connection. Handshakes then begin only as fast as it gets to run them, and the others wait in the kernel, without a timeout or a slot. Established connections keep their turn. An idle node loses no time.
- A relay closes a silent connection no sooner than four times the duration of a recent probe. So the timeout backs off, and a dead proxy is still replaced as early.

| Code | Share of a core | Confirmed reports | Result |
|---|---|---|---|
| Before | 7% | 1,749 | None |
| The backoff alone | 7% | 3,000, after 5,779 uploads | None |
| Both | 7% | 3,000, after 3,118 uploads | Every relay, 15 s after the deadline |
| Before | 4% | 1,135 | None |
| The yield alone | 4% | 997 | None |
STARVE

These are single runs on shared cores, which paused the nodes with signals.

**What remains.** A relay still dials each other node once. It cannot tell a saturated node from a paused one, which it must leave within seconds. Waiting relays also repeat their requests six times per grace period, and in the runs at 4% those outnumbered the uploads by nine to one.

| Option | Why it is not built |
|---|---|
| A longer first timeout in every schedule | Most of a short grace period would pass before a failover. |
| Defer handshakes while requests are queued, with a reserved share | They would hold their slots, which the node takes for a flood. The scheduler's own order needs no threshold. |

**Cost.** While a node is saturated, new connections wait longer, also those of collectors. After a slow probe, a relay keeps a dead connection for longer, at most for the call's timeout.

**Tests.** `TestSaturatedTallyGetsNoRepeatedHandshakes`, `TestServerAcceptsNoConnectionThatItHasNoCPUTimeFor` and `TestTallyThatAnnouncesItsDelayGetsNoFurtherHandshakes`. The former expected failure demanded no dial at all, which contradicts `TestReportFailsOver`.

# A saturated tally got handshakes until it served nobody

**Found by** a model, [saturating the CPU](../scale.md#a-saturated-cpu) with the load generator.

**Symptom.** With all processes on one core, enrollments that need 8 s of CPU time took up to 35 s. With 3,000 light relays, a grace period of 20 s and three nodes that ran for 7% of the time on a core each, the throughput fell to nearly zero, and the round expired.

**Cause.** A relay whose probe is late dials the other nodes, which are as busy. A node ran up to 1,024 handshakes at once, so its answers to probes came later still.
After a third of the grace period the relay closed each silent connection, and dialed again: 28,000 times in that run.

**Fix.**

- A node yields the processor after each accepted connection. Handshakes then begin only as fast as it gets to run them, and the others wait in the kernel, without a timeout or a slot. Established connections keep their turn. An idle node loses no time.
- A relay closes a silent connection no sooner than four times the shorter of its latest two probes, until it awaits nothing. So the timeout backs off, and two dead streams of a proxy are still replaced as early.

| Code | Share of a core | Confirmed reports | Result |
|---|---|---|---|
| Before | 7% | 1,749 | None |
| The backoff alone | 7% | 3,000, after 5,779 uploads | None |
| Both | 7% | 3,000, after 3,118 uploads | Every relay, 15 s after the deadline |
| Before | 4% | 1,135 | None |
| The yield alone | 4% | 997 | None |
| The final code, which also uploads seals, on cores that other tests saturated | At most 10% | 2,971, after 3,841 uploads | None |

These are single runs on shared cores, which paused the nodes with signals. All but the last had an earlier backoff, which one slow probe set and only further probes lowered.
An independent model showed that one pause of the tally then kept a relay on a stalled stream, and excluded it.

**What remains.** A relay still dials each other node once. It cannot tell a saturated node from a paused one, which it must leave within seconds. Waiting relays also repeat their requests six times per grace period, and in the runs at 4% those outnumbered the uploads by nine to one.
So the throughput no longer falls to zero, but a round can still be lost that the bare work would fit. That is part of [an open bug](slow-links-delay-results.md).

| Option | Why it is not built |
|---|---|
| A longer first timeout in every schedule | Most of a short grace period would pass before a failover. |
| Close only one connection before the backoff, instead of two | Until its second timeout, a relay cannot tell a saturated node from two dead streams of a proxy, and those would then cost it the round. |
| Defer handshakes while requests are queued, with a reserved share | They would hold their slots, which the node takes for a flood. The scheduler's own order needs no threshold. |

**Cost.** While a node is saturated, new connections wait longer, also those of collectors. After a slow probe, a relay keeps a dead connection for longer, at most for the call's timeout.

**Tests.** `TestSaturatedTallyGetsNoRepeatedHandshakes`, `TestEarlierSlowProbesDoNotDelayTheReplacementOfAConnection`, `TestServerAcceptsNoConnectionThatItHasNoCPUTimeFor` and `TestTallyThatAnnouncesItsDelayGetsNoFurtherHandshakes`.
The first allows a dial of each node and two closed connections. Its strict forms are expected to fail: `TestSaturatedTallyGetsNoFurtherHandshakes`, which contradicts `TestReportFailsOver` unless the node announces its delay, and `TestSaturatedTallyLosesAtMostOneConnectionPerRelay`.
Another model planted a silence timeout without a backoff, which the first and the last test catch, and a probe timeout of 0.1 s, which the strict test of dials and two others catch.

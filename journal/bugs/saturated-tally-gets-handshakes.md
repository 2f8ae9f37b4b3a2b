# A saturated tally got handshakes until it served nobody

Found by a model, [saturating the CPU](../scale.md#a-saturated-cpu) with the load generator.

**How it shows.** With all processes on one core, enrollments that need 8 s of CPU time took up to 35 s. A burst that outlasts its window excludes healthy relays, and can cost the round. No total is wrong.

**Cause.** A relay whose first probe is unanswered for a second leaves its node and dials the others. They are as busy, and each handshake costs about as much as an enrollment. Only after a late answer does the relay wait longer.

**What is fixed.** A node now [announces](../admission.md#times-from-the-required-rate) the CPU time that it has measured for a handshake from each relay, or the time of the slowest sufficient link if that is longer. Relays wait that much longer.
With 6,500 relays and the shipped schedule that is 85 s, which exceeds the 35 s above (derived). A delayed handshake is also no longer repeated after 10 s, unless the schedule is short.

**What remains.** The node measures its CPU once, at its start. In a short schedule, the link's time is below a second, so a relay still leaves if other processes slow the node down later. The announcement therefore fails in the very case above. That case was not measured again, for lack of quiet cores.

| Option | Why it is not built |
|---|---|
| A longer first timeout in every schedule | Most of a short grace period would pass before a failover. |
| A node delays handshakes while established connections have requests queued | Not tried. The handshakes would keep their slots, which the node takes for a flood after a second, and evicts. |

**Tests.** `TestTallyThatAnnouncesItsDelayGetsNoFurtherHandshakes`, and `TestSaturatedTallyGetsNoFurtherHandshakes`, which is expected to fail. Both count a relay's dials, and do not measure the throughput.

# Open: a tally without spare CPU time gets further handshakes

Found by a model, [saturating the CPU](../scale.md#a-saturated-cpu) with the load generator.

**How it shows.** With all processes on one core, enrollments that need 8 s of CPU time took up to 35 s. A burst that outlasts its window excludes healthy relays, and can cost the round. No total is wrong.

**Cause.** A relay whose first probe is unanswered for a second leaves its node and dials the others. They are as busy, and each handshake costs about as much as an enrollment. Only after a late answer does the relay wait longer.

| Option | Why it is not built |
|---|---|
| A longer first timeout | It delays every failover, whose target is 3 s at 6,500 relays. |
| A node serves established connections before handshakes | Not tried. It bounds the cost, and needs a measure of the node's own saturation. |
| A node announces its CPU's queue before the burst | Not tried. The announcement now follows only the link. |

**Test.** `TestSaturatedTallyGetsNoFurtherHandshakes`, expected to fail. It counts a relay's dials, and does not measure the throughput.

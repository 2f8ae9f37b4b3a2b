# Open: after a long outage, a relay's exclusion can show its event rate

**Verdict: open**, by a model that checked the argument for a limit. The counting argument shows that some rate overflows any buffer, but not that an ordinary rate must. This is a limit by cost.

**Rule that would fix it** (not built). State a highest supported rate, and discard by age alone, with a buffer of that rate times `Retention`. Only a source above that rate then shows its load.

Found by an independent model, measuring side channels.

**How it showed.** After 840 s without its relay, a source at 3,000 events a second was included, and one at 4,000 had overflowed and was excluded. So it is in a pause just beyond `Retention`, or when a source exits in a pause with more than its socket holds.

**Cause.** A finite buffer loses events at some rate. The relay must then be excluded, and the brief requires that to be published.

**Tried.** Empty ticks now expire too, which removed the difference at realistic rates for a stopped relay. [Three other options](../load-side-channels.md#inclusion-after-an-outage) were rejected.

**Two executions.** Take an outage that an idle relay survives, and a buffer of B bytes. A source does not know the measurement, so it must keep whatever any statistic could count. There are more event streams than states of the buffer, so two streams with different counts leave the same state. No later step can tell them apart, so the relay must be excluded in them, while the idle one is included.

**Cost of the remedy.** The outcome is independent of the rate only if every outage excludes, also a clean restart.

A source could instead keep counters in the outage, whose size does not depend on the rate. Unmasked, those are per-relay counts, and masking them would make every source a relay. Spilling to disk stores raw events.

**Fixed for a pause beyond `Retention`**, which leaked at 7 events a second: a paused relay's socket holds 278 frames of an idle source, and 5 of a busy one. The Go client and `send --continuous` now state their retention in `hello`, and the relay drops a frame that it reads at that age. Idle relays then lose the rounds that busy ones lose. Test: `TestPauseBeyondTheRetentionExcludesAnIdleSourceToo`.

**Still open** are the overflow, and a source that exits during a pause. For the second, writing `last` only after a receipt was [built](../experiments/last-heartbeat-after-receipt.patch). A daemon that restarted cleanly while its relay waited for an address table then lost the round at 3 of 3 relays, against 0 without it. It would also leave the leak for the earlier round of a pause across a boundary.

**Test.** `TestLossInAnOutageAtTwoEventRates` in `client`, expected to fail.

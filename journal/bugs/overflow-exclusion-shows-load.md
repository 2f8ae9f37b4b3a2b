# Open: after a long outage, a relay's exclusion can show its event rate

Found by an independent model, measuring side channels.

**How it showed.** After 840 s without its relay, a source at 3,000 events a second was included, and one at 4,000 had overflowed and was excluded. So it is in a pause just beyond `Retention`, or when a source exits in a pause with more than its socket holds.

**Cause, and why it stays.** A finite buffer loses events at some rate. The relay must then be excluded, and the brief requires that to be published. The outcome is independent of the rate only if every outage excludes. [Four options](../load-side-channels.md#inclusion-after-an-outage) were weighed.

A source could instead keep counters in the outage, whose size does not depend on the rate. Unmasked, those are per-relay counts, and masking them would make every source a relay. Spilling to disk stores raw events.

**Test.** `TestLossInAnOutageAtTwoEventRates` in `client`, expected to fail.

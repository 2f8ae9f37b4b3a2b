# A source without `now_ms` whose clock alone is behind moves events (open)

Found by an independent model, testing the clients. It is the rest of [a fixed bug](source-clock-behind.md).

**How it shows.** A source of v0.1.0 or v0.2.0 has another clock than its relay, as in a virtual machine that shares the socket. Its events count in the previous round, and the relay is included.

**Why no rule helps.** A source that is 12 s behind writes the same lines at the same times as a correct one whose lines are all delayed by 12 s, which the protocol allows until the report deadline.
Charging lateness would exclude that healthy source. The lateness of a busy source also depends on its load, which the exclusion would publish.

**What an operator can do.** Update the source, or run it on the relay's clock.

**Test.** `TestLagOfASourceThatStatesNoTimeIsNoticed`, expected to fail.

# Catch-up and an inbound partition did not move the deadline

Found by two independent models, testing the tally.

**How it showed.** The tally refused or never received reports, and then closed the round without those relays.

**Cause.** Only the answers to its own polls counted as evidence that it worked.

**Fix.** Catch-up is an outage, and so is a time without any request of a relay or another collector that exceeds the intervals of their polls.

**Cost.** A shorter inbound outage, up to about 0.6 grace periods, still goes unnoticed.

**Test.** `TestCatchUpMovesTheDeadline`, `TestInboundOutageMovesTheDeadline`.

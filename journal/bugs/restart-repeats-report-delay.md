# Each restart in the grace period repeated the report's delay

**Found by** an independent model, comparing two builds under random restarts: with a grace period of 6 s, 16 of 78 relays were excluded, against 4 with v0.4.0.

**Cause.** After a start, a relay waits for undeclared daemons to connect: a quarter of the grace period, at most 5 s. Its share of the [spread of the reports](../admission.md) followed that wait. v0.4.0 announced no spread for so few relays, so a run of 1.5 s had sufficed there, and now 1.8 s did not.

**Fix.** Both times run at once.

**Wrong guess.** I suspected the seal's further enrollment. The logs showed runs that had ended before their seal.

**Measured.** 42 relay-rounds per build had the same random restarts. The longest run that was still excluded lasted 1.89 s before the fix, 1.51 s after it, and 1.53 s with v0.4.0. The numbers of exclusions, 16, 20 and 30, say little: in 3, 2 and 0 of the 6 rounds the tally waited for all relays.

**What remains.** A relay needs one run of that wait after the round's end and before the deadline, as in v0.4.0.

**Test.** `TestReportDelayOverlapsTheWaitAfterAnInterruption`, which fails without the fix.

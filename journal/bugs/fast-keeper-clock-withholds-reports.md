# One keeper's fast clock kept the relays from reporting

**Found by** an independent model, testing the core.

**Symptom.** The clock of the most distant keeper gained 8.3%, as in a slew by chrony. A tally of one node refused nearly every request for the time, so relays could not seal their reports. The round was aborted, and its reason blamed the relays.

**Cause.** A peer's clock that jumps ahead may show a pause of this machine, so the tally tells no time until newer samples outvote that peer. That keeper jumped by over 0.5 s at each poll, and answered last. The others' samples were thus older than its jump for all but 40 ms of each interval.

**Fix.** While the time is withheld, a node at once polls each peer whose sample precedes the jump.

**Cost.** One further poll of the other peers per jump. The time is still withheld for that round trip.

**Test.** `TestJumpOfTheLastAnswerWithholdsTheTimeOnlyForARoundTrip` fails without the fix.

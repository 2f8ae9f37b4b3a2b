# Open: two sets with only colluding relays in common can both be proposed

**Found by** a model, with the model of [the consent](second-proposal-from-concurrent-tally.md).

**How it shows.** All keepers are dishonest, and 2m - n relays collude: 20% as shipped. The tally runs twice or loses its disks, and the honest relays are divided between the runs, 40% and 40%. Each run includes 60%, all of which consent.
Each sum has its own slices and top-up. The counters keep their guarantee, because a user's bound is divided between the sums. An identifier that both sets see is in two sketches, so it has twice the `epsilon`.

**Cause.** A set below the quorum is signed with the consent of all its relays.

**Two executions.** Each run sees the same as a single tally whose other 40% of relays are missing, for which the manual promises a result.

**Cost of the remedy.** Requiring more than (n + c) / 2 consents of every set closes it, and loses each round in which 37.5% of the relays do not run. So does a `min_included_fraction` above (1 + `max_colluding_fraction`) / 2, such as the default of 0.85.

**Test.** `TestRelaysThatConsentTwiceGetNoSumsOfDisjointSets`, expected to fail.

# Two sets with only colluding relays in common can both be proposed

**Found by** a model, with the model of [the consent](second-proposal-from-concurrent-tally.md).

**How it shows.** All keepers are dishonest, and 2m - n relays collude: 20% as shipped. The tally runs twice or loses its disks, and the honest relays are divided between the runs, 40% and 40%. Each run includes 60%, all of which consent.
Each sum has its own slices and top-up. The counters keep their guarantee, because a user's bound is divided between the sums. An identifier that both sets see is in two sketches, so it has twice the `epsilon`.

**Cause.** A set below the quorum is signed with the consent of all its relays.

**Two executions.** Each run sees the same as a single tally whose other 40% of relays are missing. So no rule both publishes that round and prevents the second sum.

**Fix.** From format 4, a result includes more than (n + c) / 2 relays, whatever `min_included_fraction` says. Any two sets then share an honest relay. The shipped value is 0.63, and the consent's quorum falls from 66 to 63 of 100.

**Not chosen.** Only shipping 0.63, with a warning for lower values, leaves small rosters and large operators open: c is rounded up, and is at least the largest operator.

**Cost.** 37% of the relays may be missing instead of 40%.

**Test.** `TestRelaysThatConsentTwiceGetNoSumsOfDisjointSets`, `TestConsentModelIsolatesNoRelay`, `TestEarlierFormatsKeepTheirThresholds`.

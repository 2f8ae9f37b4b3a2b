# A total above 2^64 wraps to a small number

**Open.**

**Found by** an independent model, reproducing earlier findings.

**Symptom.** Four relays each counted 16,384 valid values of 2^48, and another 1,000,000. The result verified, showed 1,000,002 and was not flagged.

**Cause.** Counters and their checksum are modulo 2^64. The true totals x and x + 2^64 give identical messages, so no party can tell them apart in this format.

**Not chosen.** A relay's running total is an unmasked per-relay counter, which the brief forbids. A limit per tick that no network can wrap is 1.6e10 for 6,500 relays,
which rejects a day's bytes in one batch. Limbs in separate 64-bit counters would publish the distribution of the values, not only their sum.

**Design, not built.** Each segment gets one masked 128-bit word that holds the sum of its noisy counters over the integers. Without a wrap it equals the sum of the published values, so it reveals nothing.
True counts are not negative, so wraps cannot cancel. On a mismatch, the segment's statistics with `sum` have no valid value. The residue must cover that word, or a corrupt report
would no longer be excluded, and the keepers' part logs store residues. So this needs result format 3, new test vectors and a migration of open rounds.

**Test.** `TestTotalAboveTheCounterRangeIsExactOrFlagged`, expected to fail.

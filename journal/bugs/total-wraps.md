# A total above 2^64 wraps to a small number

**Found by** an independent model, reproducing earlier findings.

**Symptom.** Four relays each counted 16,384 valid values of 2^48, and another 1,000,000. The result verified, showed 1,000,002 and was not flagged.

**Cause.** Counters and their checksum are modulo 2^64. The true totals x and x + 2^64 gave identical messages, so no party could tell them apart in format 2.

**Fix.** In format 3 each statistic with `sum` has one masked overflow word: the sum of its noisy counters modulo 2^64 - 1. In that ring 2^64 is 1, so the total's word
exceeds the sum of the published values by the number of wraps. Counts are not negative, so wraps cannot cancel, and a round has far fewer than 2^64 - 1 of them.
The word is a function of the noisy integer totals, and without a wrap one of the published values. `Vector.SetChecksums` sets it, so every tick, slice and top-up has it.
It has a checksum and a third field in the residue, so a corrupt report is still excluded. The signed totals list the statistics that overflowed, and every output flags those and gives no estimate for them.
A statistic without `sum` would need 2^63 events.

**Not chosen.**

- A relay's running total is an unmasked per-relay counter, which the brief forbids.
- A limit per tick that no network can wrap is 1.6e10 for 6,500 relays, which rejects a day's bytes in one batch.
- Limbs in separate 64-bit counters would publish the distribution of the values, not only their sum.
- One word per segment would let one statistic's overflow spoil the segment's other sums.
- 128-bit counters would give the exact total, but double those counters and break readers, to whom values are documented as 64-bit integers.

**Cost.** Result format 3, which `kalcount verify` of v0.2.0 refuses. A vector grows by 8 bytes per statistic with `sum`, plus 8, and a tag by 9 bytes. A key stream word has two
encodings of zero, so a mask of an overflow word is 2^-64 from uniform. All bins of an overflowed statistic are lost, and their `value` stays an integer, the total modulo 2^64, so that readers' programs still parse it.
Rounds that v0.2.0 has described finish in format 2, without the check: their reports and checkpoints lack the word.

Keepers [sign no new draft of format 2](new-draft-of-format-2.md).

**Tests.** `TestTotalAboveTheCounterRangeIsExactOrFlagged`, `TestEveryOutputMarksAnOverflow`, `TestFindOverflowsAgreesWithIntegerArithmetic`, `TestResidueDetectsEveryBitFlip`, and `overflow.result` of the test vectors.

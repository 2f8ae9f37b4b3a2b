# A distinct count's sample rate quadrupled

Found by an independent model, testing keepers.

**How it showed.** One saturated round gave the rates 1, 0.25, 1, 1, 0.5, 1.

**Cause.** The growth was bounded by the rate of the latest published round, which is three rounds older.

**Fix.** The latest estimate sets the target, and the preceding descriptor bounds the growth. The lag remains, because a descriptor precedes those results.

**Cost.** None.

**Test.** `TestSampleRateAtMostDoublesFromThePrecedingRound`.

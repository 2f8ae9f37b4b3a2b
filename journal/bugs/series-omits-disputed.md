# Series and relay pages omitted the disputed flag

**Found by** an independent model, testing the operator's tools.

**How it showed.** For a round with a disputed relay, the table of several rounds and the site's trends showed the values without a mark, and the relay's history said "included".

**Cause.** Only the outputs of a single round read the flag.

**Fix.** Every value of such a round is marked, and the relay's outcome is "included, but disputed".

**Cost.** None.

**Test.** `TestEveryOutputMarksADisputedRelay`, `TestSeriesAndRelayPagesMarkADisputedRound`.

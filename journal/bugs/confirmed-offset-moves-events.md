# A relay filed events in the wrong round although its readings proved its offset

**Found by** an independent model, checking the documents' limits.

**Symptom.** With a clock 1.6 s ahead, 100 events from 1.3 s before a round's end were in the next round. In daily rounds, up to 14 minutes moved.

**Cause.** The raw date selected a cut and a batch's round. The readings only decided whether to exclude.

**Fix.** The [time rule](../relay-time.md) corrects each date by the whole seconds that the readings prove, up to `max_source_gap`.

**Failed attempts and wrong guesses.** The finder's first version corrected unconfirmed leads too, and moved events after a suspension in an outage. The second dropped the whole correction after any further gain of the wall clock. Now only that gain stays uncorrected.

**Cost.** A stored reading has a fourth field. A lying tally can move a cut by up to `max_source_gap`.

**Tests.** `TestConfirmedClockOffsetMovesNoEvent`, `TestClockMattersOnlyAtTheBoundaries`.

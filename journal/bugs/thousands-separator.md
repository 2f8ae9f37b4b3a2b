# A weight with a thousands separator was read as a thousandth

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `1,250,` before an ignored column gave 1, and `1.250` in a tab-separated file gave 1.25.

**Cause.** Surplus empty cells were allowed although an ignored column hid the shift. Only a semicolon counted as a sign of a decimal comma.

**Fix.** With an ignored column, a row may have no more cells than the header. Only a comma as the delimiter makes `1.250` unambiguous.

**Cost.** Such files of v0.2.0 are refused until corrected.

**Test.** `TestThousandsSeparatorsAreRefused`.

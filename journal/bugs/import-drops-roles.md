# `roster import` dropped a role next to a brace

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `{Exit,Fast,Guard}` gave no role.

**Cause.** Flags were split at a fixed list of characters, and every other token was discarded.

**Fix.** Brackets, `/` and `+` separate flags too. A role next to any other punctuation, as in `exit=false`, is refused.

**Not chosen, or failed.** Splitting at all punctuation would read `!Exit` as the role. The first fix still read `{"exit": false}` as one, as an independent model showed.

**Cost.** A listing with a flag such as `bad_exit` is refused until that is respelled.

**Test.** `TestImportReadsOrRefusesEveryRole`.

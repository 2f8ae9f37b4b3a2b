# `roster add` failed after weights that are shares of 1

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** "total weight exceeds the limit", for weights that the maintainer never wrote.

**Cause.** Scaling to integers filled the limit, and `add` did not scale again.

**Fix.** `Roster.FitWeights` scales after `add` as after `weights`.

**Cost.** That edit shows every weight as changed.

**Test.** `TestRosterAddScalesWeightsThatFillTheLimit`.

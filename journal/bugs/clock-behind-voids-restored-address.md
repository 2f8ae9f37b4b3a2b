# `restore --address` with a clock before a past move had no effect

**Found by** an independent model, testing the operator's tools.

**Symptom.** The command exited with 0, but the other collectors kept dialing the address that a successor had given the keeper.

**Cause.** The machine's clock selected the generation that the new record amends. The move had ended that one.

**Fix.** Commands that sign addresses use the median of their clock and of the other collectors'. That also keeps [a clock that is ahead](clock-ahead-undoes-later-move.md) out of a record's version.

**Cost.** Up to 3 s beside a silent collector. If none answers, the machine's clock is all that the command has.

**Test.** `TestRestoreWithAClockBeforeAPastMoveAmendsThatMove`.

# A late withdrawal made nodes disagree on the file in use

Found by independent models, testing the operator's tools and the core.

**How it showed.** A node that had missed a change and its late withdrawal never signed again. Without any fault, a withdrawal while the previous round was open retired the new file, and stopped all rounds.

**Cause.** The file in use advanced by its position in the list, on every change of any round.

**Fix.** It is that of the latest round that this collector has signed, unless that file is retired.

**Failed attempts.** The first version let a revision of an earlier round advance the file too. Once the simulation had withdrawals, seed 5001495 showed that this brought the bug back for any round with a revision.

**Rejected designs.** Taking the latest round alone lets a withheld descriptor bring back a retired file, which an existing test forbids.

**Cost.** `files-in-use` has two more fields.

**Test.** `TestFileInUseIsThatOfTheLatestRound`, `TestEarlierRevisedRoundDoesNotCompleteALateWithdrawal`.

# An interrupted `init relay --count` could not be repeated

Found by an independent model, testing the operator's tools.

**How it showed.** Ctrl-C left 3 of 20 relays and printed no roster line. The same command then failed with "file exists".

**Cause.** Each directory [appears whole](interrupted-command-leaves-partial-output.md), but no rename covers several.

**Fix.** While the last directory is missing, the command keeps each earlier one that has the same options and has never run, and prints its line with the others.

**Failed attempt.** The first version held no lock. An independent model ran two at once: one kept directories that the other removed after its error, and printed their keys. The command now locks the parent directory.

**Cost.** None.

**Test.** `TestKilledCommandLeavesWholeOutputOrNone`, `TestRelaysAreCompletedOnlyWithTheSameOptions`, `TestNoOtherCommandCanKeepARelayThatMayYetBeRemoved`.

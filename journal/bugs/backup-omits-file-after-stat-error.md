# `backup` exited with 0 without a file whose `lstat` had failed

**Found by** an independent model, testing the operator's tools.

**Cause.** Each error of an optional file's `lstat` counted as its absence.

**Fix.** Only a missing file or a link is omitted.

**Test.** `TestOptionalFileThatCannotBeInspectedIsAnError`.

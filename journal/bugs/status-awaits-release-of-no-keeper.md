# `status` waited for the release of no keeper

**Found by** a model that read the output of `kalcount status` at a tally.

**How it showed.** An overdue round was described as `waiting for the release of .`

**Cause.** `formatClosing` assumed that a certified round without a result lacks a release. The node also has no result while it assembles and writes it, which is three writes, or while it lacks the roster.

**Fix.** Those two states have their own descriptions.

**Cost.** None.

**Test.** `TestHealthNamesNoKeeperWhileTheResultIsStored`.

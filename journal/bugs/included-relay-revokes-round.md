# An included relay told its source that the round was lost

**Found by** an independent model, testing the closing of rounds under disk faults.

**How it showed.** The tally lost its disk after the proposal. A relay repeated its confirmed report, and the round got its result first. The result had the relay's events, but its `send --continuous` later exited with 1 and named that round.

**Cause.** A round with a result rejects every report and enrollment, whether or not it includes the relay. The relay took any rejection for an exclusion, and revoked its acknowledgments.

**Fix.** After a rejection in a round whose report may have been confirmed, the relay asks for the status. If the round has closed, it ends as if that status had come first. Otherwise the relay gives it up.
Never revoking a confirmed report would hide the true exclusion by a restored tally that has fixed another set.

**Cost.** One request. A relay that such a tally has excluded, and that finds the round closed, revoked nothing until [a later fix](excluded-relay-revokes-nothing.md).

**Test.** `TestRejectionOfARepeatedReportRevokesOnlyAnOpenRound`.

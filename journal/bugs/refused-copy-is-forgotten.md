# A refused copy acknowledged its events away before the tally had stored the conflict

Found by an independent model, following up leads.

**How it showed.** The keepers refused a copy in the enroll window. The tally restarted over the round's start, the copy was stopped, and the original was included with 1,000,000 of 6,000,000.

**Cause.** The copy acknowledged as soon as it was refused, and sent its notice only once it had a tick in the round.

**Fix.** Acknowledgments wait for the confirmed conflict. A copy with a running daemon sends its notice at once, and the tally's node stores one that precedes the start.

**Cost.** A copy that has a daemon in the enroll window costs that round, even if it stops before the start.

**Test.** `TestRefusedCopyAcknowledgesOnlyAStoredConflict`, `TestRefusedCopyWithADaemonSendsItsNoticeBeforeTheStart`.

# `send --follow` dropped a last line without a newline

Found by an independent model, testing clocks.

**How it showed.** The follower exited 0, and 141 of 142 events were published.

**Cause.** `Follower.Close` discarded the incomplete line. That of a rotated file was sent a minute or more late.

**Fix.** A last line that is a whole JSON object is sent at once, without its newline. Any other rest is a loss when the writer exits or the follower stops.

**Cost.** None.

**Tests.** `TestWholeObjectNeedsNoNewline`, `TestFollowerOfAnIdleLogStopsCleanlyAndNoticesLaterLines`.

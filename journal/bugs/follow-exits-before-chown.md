# The follower exited if its log's new directory got its group just after `mkdir`

Found by an independent model, testing the fixes of `send --follow`.

**How it showed.** After `mkdir -m 750 DIR && chgrp GROUP DIR`, 8 of 16 followers exited with "permission denied". It had been 1 of 16 before the follower [woke at a new directory](follow-takes-job-for-copy.md).

**Cause.** A denied access ended the follower at once.

**Fix.** A poll repeats a denied lookup for up to 1 s. That is a stall like any other, so no event is misfiled unnoticed.

**Cost.** A lasting denial is reported 1 s later.

**Test.** `TestPollWaitsForAccessToANewDirectory`.

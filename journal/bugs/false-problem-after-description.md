# A node can report a false problem just after a round is described

**Found by** the wide promise check, in 2 of 468 scenarios. All their rounds were published exactly.

**How it showed.** In `nodes_wiped_in_vote`, before any fault, a keeper's node reported `redundancy_lost` 0.2 s after a description. In `nodes_killed_in_enrollment`, a tally's node reported `round_key_lost` 0.4 s after one, while one node of each keeper was returning. Each showed in one sample.

**Cause.** Not established. The keeper's node may have counted a slow sibling as joining. The tally's node may have had a current status only from a returning node that had not joined yet.

**Why it is open.** The keeper's harness did not show it in 300 orders of tasks without a fault, and its draft fails at once with a paused or isolated node. No fix was tried.

**Cost.** None, since nothing has changed.

**Test.** None shows it reliably. The two scenarios fail when they sample it.

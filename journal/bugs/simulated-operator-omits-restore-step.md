# The simulated operator did not repeat an approval that a reset had dropped

**Found by** the simulation's profile `commands` (seed 1011316), as "no round is published after the last command and fault".

**Cause.** The test was wrong. A new network's only descriptors belonged to a forced successor, and used a followed roster. A keeper returned to a disk from before them, and its reset dropped the successor and the pending roster. No remaining generation had a descriptor, so no file was in use, and the keeper shared no roster with the tally. `status` reported `approval_missing`, and the runbook says to approve the file, but the simulated operator did not.

**Fix.** It now approves the last described file at a collector that has lost a disk, has no file in use, lacks that file and reports `approval_missing`. The product is unchanged.

**Test.** That seed of `TestSchedules`.

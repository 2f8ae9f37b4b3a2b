# The simulated operator omitted two steps that the product asks for

**Found by** the simulation's profile `commands`, as "no round is published after the last command and fault". The test was wrong in each case, and the product is unchanged.

| Seed | What happened | What the operator now does |
|---|---|---|
| 1011316, 1024223 | No remaining generation had a descriptor, so no file was in use. A collector returned to an old disk, and its reset dropped a file that the others needed. `status` reported `approval_missing`, and the runbook says to approve it. | It approves the last described file, or else the first, at a collector that has lost a disk, has no file in use, lacks that file and reports `approval_missing`. |
| 1023953 | Two nodes of a keeper returned to images from before the third one's replacement, so they [did not poll it](restored-node-adopts-foreign-sibling.md). The recovery's `network install` at the third exited with 1, and said to repeat it at another node. | It repeats the command after that error. |

In seed 1121440 the tally is restored before any round, and loses both approvals. The operator now [acts on its `no_descriptor`](tally-without-measurement-reports-nothing.md), and the seed passes. No other model has checked that change.

A script of random runbooks on real processes made a like omission in 1 of 7 seeds. After a restore, a signed roster waited for a person. The script skipped the runbook's `approve` of the roster in use, and passes with it.

**Lead.** In seed 1023953 the two nodes ignore the third until an operator acts. Whether `status` gives the right action there was not checked.

**Test.** Those seeds of `TestSchedules`. Another model planted a restored node that cannot sign the file in use, and `TestRunbooksWorkWithABackupThatPrecedesAChange` still failed.
